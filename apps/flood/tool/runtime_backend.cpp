#include <neap/value.h>

#include <algorithm>
#include <utility>

#include "module/submission_format.h"
#include "tool/backend.h"
#include "tool/error.h"

namespace flood {
namespace {

/// The result refers to `scenario`.
std::vector<neap::SubmissionInput> list_inputs(const Scenario& scenario) {
  std::vector<neap::SubmissionInput> inputs = {
      {std::string(kForecastInputKey), neap::encode_value(ForecastInput{scenario.forecast, scenario.tiling})},
      {std::string(kRainInputKey), neap::encode_value(scenario.rain)}};
  for (TileIndex tile = 0; tile < scenario.tiling.get_tile_count(); ++tile) {
    const Box box = get_bed_box(scenario.tiling.get_cells(tile), scenario.tiling.halo_width);
    const auto encode_bed = [&scenario, box] {
      return neap::encode_value(pack_raster(extract_bed(scenario.terrain, box)));
    };
    inputs.push_back({.key = get_bed_input_key(tile), .produce_value = encode_bed});
  }
  return inputs;
}

/// Does nothing if `result` already has its layers.
void allocate_layers(const Forecast& forecast, ForecastResult& result) {
  result.layers.resize(get_layer_count(forecast));
  for (Layer& layer : result.layers) {
    layer.resize(forecast.grid.get_raster_box().get_cell_count());
  }
}

void copy_layer_output(const Scenario& scenario, const LayerOutput& output, std::vector<Layer>& layers) {
  const Box raster = scenario.forecast.grid.get_raster_box();
  const Box cells = scenario.tiling.get_cells(output.tile);
  Layer values(cells.get_cell_count());
  unpack_raster(output.packed_values, values);
  const auto [columns, rows] = intersect(cells, raster);
  for (int row = rows.begin; row < rows.end && !columns.is_empty(); ++row) {
    std::copy_n(&values.at(cells.get_offset(columns.begin, row)), columns.get_length(),
                &layers.at(output.layer_index)[raster.get_offset(columns.begin, row)]);
  }
}

class RuntimeBackend : public Backend {
 public:
  RuntimeBackend(neap::Client client, std::filesystem::path module_path)
      : client_(std::move(client)), module_path_(std::move(module_path)) {}

  ForecastRun run_forecast(const std::string& name, const Scenario& scenario,
                           const ProgressCallback& on_progress) override {
    const std::string program_id =
        client_.submit_program({.module_path = module_path_, .name = name, .inputs = list_inputs(scenario)});
    try {
      // The page faults of a large result take seconds, so they overlap the end of the computation.
      constexpr double kAllocationFraction = 0.9;
      ForecastRun run;
      double completed_fraction = 0;
      const neap::ProgramInfo program = wait_for_success(program_id, [&](double fraction) {
        on_progress(fraction);
        completed_fraction += fraction;
        if (completed_fraction > kAllocationFraction) {
          allocate_layers(scenario.forecast, run.result);
        }
      });
      read_result(program_id, scenario, run.result);
      run.cpu_s = static_cast<double>(program.run_time_ns) / 1e9;
      run.task_count = program.task_count;
      discard_program(program_id);
      return run;
    } catch (...) {
      discard_program(program_id);
      throw;
    }
  }

 private:
  neap::ProgramInfo wait_for_success(const std::string& program_id, const ProgressCallback& on_progress) {
    double reported_fraction = 0;
    neap::ProgramInfo program = client_.wait_for_program(program_id, [&](const neap::ProgramInfo& running) {
      const double fraction = static_cast<double>(running.completed_units) /
                              static_cast<double>(std::max<uint64_t>(running.total_units, 1));
      on_progress(fraction - std::exchange(reported_fraction, fraction));
    });
    if (program.state != neap::ProgramInfo::State::kSucceeded) {
      throw_error("program {} {}{}{}", program_id, neap::get_state_name(program.state),
                  program.error.empty() ? "" : ": ", program.error);
    }
    return program;
  }

  void read_result(const std::string& program_id, const Scenario& scenario, ForecastResult& result) {
    const Forecast& forecast = scenario.forecast;
    allocate_layers(forecast, result);
    client_.read_output(program_id, [&](std::string_view key, std::string_view value) {
      if (key.starts_with(kMemberOutputPrefix)) {
        result.members.push_back(neap::decode_value<MemberTotals>(value));
      } else {
        copy_layer_output(scenario, neap::decode_value<LayerOutput>(value), result.layers);
      }
    });
    if (std::ssize(result.members) != forecast.member_count) {
      throw_error("program {} returned {} members, expected {}", program_id, result.members.size(),
                  forecast.member_count);
    }
  }

  /// A failure here must not discard a result, or hide an earlier error.
  void discard_program(const std::string& program_id) {
    try {
      client_.cancel_program(program_id);
      client_.remove_program(program_id);
    } catch (const neap::ClientError& error) {
      fmt::print(stderr, "neap-flood: warning: program {} may remain on the cluster: {}\n", program_id, error.what());
    }
  }

  neap::Client client_;
  std::filesystem::path module_path_;
};

}  // namespace

std::unique_ptr<Backend> make_runtime_backend(neap::Client client, std::filesystem::path module_path) {
  return std::make_unique<RuntimeBackend>(std::move(client), std::move(module_path));
}

}  // namespace flood
