#include "tool/forecast_program.h"

#include <neap/value.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "module/submission_format.h"
#include "tool/cost_prediction.h"
#include "tool/description.h"
#include "tool/error.h"
#include "tool/patch_data.h"

namespace flood {
namespace {

/// While no site answers, the client does not call the progress handler, which throws after an interrupt.
constexpr std::chrono::seconds kInterruptCheckInterval(10);

/// Receives a program's output in key order.
class ResultReceiver {
 public:
  ResultReceiver(std::string program_id, ScenarioProvider get_scenario)
      : program_id_(std::move(program_id)), get_scenario_(std::move(get_scenario)) {}

  /// It is ready once the totals of all members have arrived.
  std::future<ForecastResult> get_future() { return promise_.get_future(); }

  /// Passes a failure to every future that is not ready yet.
  void read_output(neap::Client& client) {
    try {
      client.read_output(program_id_, std::bind_front(&ResultReceiver::add_output, this));
      if (!has_all_members_) {
        throw_error("program {} returned an incomplete forecast, with {} members", program_id_, result_.members.size());
      }
      finish_all_bands();
      saved_members_promise_.set_value(std::move(saved_members_));
    } catch (...) {
      if (!has_all_members_) {
        return promise_.set_exception(std::current_exception());
      }
      saved_members_promise_.set_exception(std::current_exception());
      for (auto& [key, band] : pending_bands_) {
        band.promise.set_exception(std::current_exception());
      }
    }
  }

 private:
  struct PendingBand {
    RasterBand parts;
    std::promise<RasterBand> promise;
  };

  void add_output(std::string_view key, std::string_view value) {
    if (has_all_members_ && (key.starts_with(kStateOutputPrefix) || key.starts_with(kBankFactorOutputPrefix))) {
      auto& flows = key.starts_with(kStateOutputPrefix) ? saved_members_.flows : saved_members_.bank_factors;
      finish_all_bands();
      if (auto output = neap::decode_value<StateOutput>(value);
          output.restart_count == restart_counts_.at(output.member_index)) {
        std::ranges::move(output.flow, std::back_inserter(flows[output.member_index]));
      }
    } else if (has_all_members_ && key.starts_with(kHistoryOutputPrefix)) {
      saved_members_.histories.push_back(neap::decode_value<StepHistory>(value));
    } else if (has_all_members_ && key == kPartCountKey) {
      expected_part_count_ = neap::decode_value<uint64_t>(value);
    } else if (has_all_members_) {
      ++part_count_;
      auto [cells, packed_layers] = neap::decode_value<PartOutput>(value);
      finish_bands_before(cells.rows.begin);
      for (size_t layer = 0; layer < packed_layers.size(); ++layer) {
        const auto get_parts = [&, row = cells.rows.begin](size_t index) -> RasterBand& {
          return pending_bands_.at({row, index}).parts;
        };
        get_parts(layer).push_back(std::ranges::equal(packed_layers[layer], kRepeatedLayer)
                                       ? get_parts(layer - 1).back()
                                       : RasterPart{cells.columns, std::move(packed_layers[layer])});
      }
    } else if (key == kDescriptionKey) {
      format_version_ = get_format_version(value);
      const Scenario& scenario = get_scenario_(value);
      member_count_ = scenario.forecast.member_count;
      create_layers(scenario);
      saved_members_.flows.resize(member_count_);
      saved_members_.bank_factors.resize(member_count_);
      result_.saved_members = saved_members_promise_.get_future();
    } else if (member_count_ > 0 && key.starts_with(kMeasurementOutputPrefix)) {
      const auto measurement = neap::decode_value<Measurement>(value);
      result_.measurement.update_counts.add_counts(measurement.update_counts);
      result_.measurement.state_bytes += measurement.state_bytes;
    } else if (member_count_ > 0 && key.starts_with(kMemberOutputPrefix)) {
      result_.members.push_back(decode_member_totals(format_version_, value));
      restart_counts_.push_back(result_.members.back().restart_count);
      if (std::ssize(result_.members) == member_count_) {
        promise_.set_value(std::move(result_));
        has_all_members_ = true;
      }
    } else {
      throw_error("program {} is not a flood forecast", program_id_);
    }
  }

  void create_layers(const Scenario& scenario) {
    const Tiling& tiling = scenario.tiling;
    result_.layers.assign(get_layer_count(scenario.forecast), {scenario.forecast.grid.get_raster_box()});
    for (const TileIndex tile : tiling.list_tiles(tiling.find_positions({{0, 1}, tiling.model_box.rows}))) {
      for (const Interval rows : list_bands(tiling.get_cells(tile).rows)) {
        for (size_t layer = 0; layer < result_.layers.size(); ++layer) {
          result_.layers[layer].bands[rows.begin] = pending_bands_[{rows.begin, layer}].promise.get_future();
        }
      }
    }
  }

  /// A missing part would pass for dry land.
  void finish_all_bands() {
    constexpr int kFirstCountedFormatVersion = 5;
    if (format_version_ >= kFirstCountedFormatVersion && expected_part_count_ != part_count_) {
      throw_error("program {} returned an incomplete forecast, with {} parts of its rasters", program_id_, part_count_);
    }
    finish_bands_before(INT_MAX);
  }

  void finish_bands_before(int row) {
    while (!pending_bands_.empty() && pending_bands_.begin()->first.first < row) {
      auto [parts, promise] = std::move(pending_bands_.extract(pending_bands_.begin()).mapped());
      promise.set_value(std::move(parts));
    }
  }

  std::string program_id_;
  ScenarioProvider get_scenario_;
  int format_version_ = 0;
  int member_count_ = 0;
  uint64_t part_count_ = 0;
  std::optional<uint64_t> expected_part_count_;
  bool has_all_members_ = false;
  ForecastResult result_;
  std::promise<ForecastResult> promise_;
  std::vector<uint64_t> restart_counts_;  ///< By member.
  SavedMembers saved_members_;
  std::promise<SavedMembers> saved_members_promise_;
  std::map<std::pair<int, size_t>, PendingBand> pending_bands_;  ///< By first row and layer.
};

std::string encode_overlapping_parts(const PackedFlow& flow, const Box& box) {
  PackedFlow parts;
  std::ranges::copy_if(flow, std::back_inserter(parts),
                       [&](const FlowPart& part) { return !intersect(part.cells, box).is_empty(); });
  return neap::encode_value(parts);
}

}  // namespace

ForecastSubmission make_submission(const std::filesystem::path& module_path, const std::string& program_name,
                                   const Scenario& scenario) {
  std::vector<neap::SubmissionInput> inputs = {
      {std::string(kDescriptionKey), encode_description(scenario)},
      {std::string(kHistoryInputKey), neap::encode_value(scenario.initial_histories)}};
  for (int index = 0; index < scenario.forecast.rain_member_count; ++index) {
    inputs.push_back({.key = get_rain_input_key(index),
                      .produce_value = [&, index] { return neap::encode_value(scenario.rain[index]); }});
  }
  const int halo_width = scenario.tiling.halo_width;
  for (TileIndex tile = 0; tile < scenario.tiling.get_tile_count(); ++tile) {
    const Box cells = scenario.tiling.get_cells(tile);
    inputs.push_back(
        {.key = get_tile_input_key(tile),
         .produce_value =
             [&, cells, halo_width] { return neap::encode_value(PatchData(scenario, cells, halo_width).get_input()); },
         .row_length = static_cast<size_t>(get_bed_box(cells, halo_width).columns.get_length())});
    const auto add_flow_input = [&](std::string key, const PackedFlow& flow) {
      inputs.push_back(
          {.key = std::move(key), .produce_value = [&flow, box = scenario.tiling.get_cells_with_halo(tile)] {
             return encode_overlapping_parts(flow, box);
           }});
    };
    for (size_t index = 0; index < scenario.initial_flows.size(); ++index) {
      add_flow_input(get_initial_flow_input_key(index, tile), scenario.initial_flows[index]);
      if (scenario.get_initial_history(index).last_window.end_s > 0) {
        add_flow_input(get_bank_factor_input_key(index, tile), scenario.initial_bank_factors.at(index));
      }
    }
  }
  // The prediction runs during the upload of the other inputs.
  const auto prediction = std::async(std::launch::async, predict_cost, std::cref(scenario)).share();
  inputs.push_back(
      {.key = std::string(kForecastInputKey), .produce_value = [&, prediction] {
         return neap::encode_value(ForecastInput{scenario.forecast, scenario.tiling, prediction.get().profile});
       }});
  return {{.module_path = module_path,
           .name = program_name,
           .inputs = std::move(inputs),
           .deadline = scenario.deadline,
           .is_verified = scenario.is_verified,
           .is_verification_optional = scenario.is_verification_optional},
          [&, prediction] {
            const auto& [profile, round_counts] = prediction.get();
            return neap::WorkDeclaration{scenario.forecast.member_count * profile.unit_count, round_counts};
          }};
}

neap::ProgramInfo wait_for_success(neap::Client& client, const std::string& program_id,
                                   const ProgressCallback& on_progress) {
  double reported_fraction = 0;
  const auto report_progress = [&](const neap::ProgramInfo& running) {
    const double fraction =
        static_cast<double>(running.completed_units) / static_cast<double>(std::max<uint64_t>(running.total_units, 1));
    on_progress(fraction - std::exchange(reported_fraction, fraction));
  };
  neap::ProgramInfo program;
  while (!program.has_ended()) {
    try {
      program = client.wait_for_program(program_id, report_progress, kInterruptCheckInterval);
    } catch (const neap::ClientError& error) {
      if (error.get_code() != neap::ClientError::Code::kUnavailable) {
        throw;
      }
      on_progress(0);
    }
  }
  if (program.state != neap::ProgramInfo::State::kSucceeded) {
    throw_error("program {} {}{}{}", program_id, neap::get_state_name(program.state), program.error.empty() ? "" : ": ",
                program.error);
  }
  return program;
}

ForecastResult read_result(neap::Client& client, const std::string& program_id, const ScenarioProvider& get_scenario) {
  ResultReceiver receiver(program_id, get_scenario);
  std::future<ForecastResult> future = receiver.get_future();
  std::future<void> download =
      std::async(std::launch::async, &ResultReceiver::read_output, std::move(receiver), std::ref(client));
  ForecastResult result = future.get();
  result.download = std::move(download);
  return result;
}

void discard_program(neap::Client& client, const std::string& program_id) {
  try {
    client.remove_program(program_id);
  } catch (const neap::ClientError& error) {
    fmt::print(stderr, "neap-flood: warning: program {} may remain on the cluster: {}\n", program_id, error.what());
  }
}

bool discard_unless_succeeded(neap::Client& client, const std::string& program_id) {
  try {
    if (client.cancel_program(program_id).state == neap::ProgramInfo::State::kSucceeded) {
      return false;
    }
  } catch (const neap::ClientError& error) {
    return error.get_code() == neap::ClientError::Code::kNotFound || error.get_code() == neap::ClientError::Code::kLost;
  }
  discard_program(client, program_id);
  return true;
}

}  // namespace flood
