#include "tool/forecast_program.h"

#include <neap/value.h>

#include <algorithm>
#include <utility>

#include "module/submission_format.h"
#include "tool/description.h"
#include "tool/error.h"
#include "tool/patch_data.h"

namespace flood {

neap::Submission make_submission(const std::filesystem::path& module_path, const std::string& program_name,
                                 const Scenario& scenario) {
  std::vector<neap::SubmissionInput> inputs = {
      {std::string(kForecastInputKey), neap::encode_value(ForecastInput{scenario.forecast, scenario.tiling})},
      {std::string(kDescriptionKey), encode_description(scenario)}};
  for (int index = 0; index < scenario.forecast.rain_member_count; ++index) {
    inputs.push_back({.key = get_rain_input_key(index),
                      .produce_value = [&, index] { return neap::encode_value(scenario.rain[index]); }});
  }
  for (TileIndex tile = 0; tile < scenario.tiling.get_tile_count(); ++tile) {
    inputs.push_back({.key = get_tile_input_key(tile), .produce_value = [&, tile] {
                        return neap::encode_value(PatchData(scenario, scenario.tiling.get_cells(tile)).get_input());
                      }});
  }
  return {.module_path = module_path, .name = program_name, .inputs = std::move(inputs), .deadline = scenario.deadline};
}

neap::ProgramInfo wait_for_success(neap::Client& client, const std::string& program_id,
                                   const ProgressCallback& on_progress) {
  double reported_fraction = 0;
  neap::ProgramInfo program = client.wait_for_program(program_id, [&](const neap::ProgramInfo& running) {
    const double fraction =
        static_cast<double>(running.completed_units) / static_cast<double>(std::max<uint64_t>(running.total_units, 1));
    on_progress(fraction - std::exchange(reported_fraction, fraction));
  });
  if (program.state != neap::ProgramInfo::State::kSucceeded) {
    throw_error("program {} {}{}{}", program_id, neap::get_state_name(program.state), program.error.empty() ? "" : ": ",
                program.error);
  }
  return program;
}

void read_result(neap::Client& client, const std::string& program_id, const ScenarioProvider& get_scenario,
                 ForecastResult& result) {
  const Scenario* scenario = nullptr;
  client.read_output(program_id, [&](std::string_view key, std::string_view value) {
    if (key == kDescriptionKey) {
      scenario = &get_scenario(value);
      result.layers.assign(get_layer_count(scenario->forecast), {scenario->forecast.grid.get_raster_box()});
    } else if (scenario == nullptr) {
      throw_error("program {} is not a flood forecast", program_id);
    } else if (key.starts_with(kMemberOutputPrefix)) {
      result.members.push_back(neap::decode_value<MemberTotals>(value));
    } else {
      auto output = neap::decode_value<LayerOutput>(value);
      result.layers.at(output.layer_index)
          .parts.push_back({scenario->tiling.get_cells(output.tile), std::move(output.packed_values)});
    }
  });
  if (scenario == nullptr || std::ssize(result.members) != scenario->forecast.member_count) {
    throw_error("program {} returned an incomplete forecast, with {} members", program_id, result.members.size());
  }
}

void discard_program(neap::Client& client, const std::string& program_id) {
  try {
    client.cancel_program(program_id);
    client.remove_program(program_id);
  } catch (const neap::ClientError& error) {
    fmt::print(stderr, "neap-flood: warning: program {} may remain on the cluster: {}\n", program_id, error.what());
  }
}

}  // namespace flood
