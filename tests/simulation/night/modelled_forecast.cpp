#include "night/modelled_forecast.h"

#include <neap/value.h>

#include <cstring>

#include "base/codec.h"
#include "model/member.h"
#include "module/submission_format.h"
#include "night/module/tile_model.h"

namespace neap {
namespace {

using namespace std::chrono_literals;

constexpr Duration kBaseTaskDuration = 20us;
constexpr Duration kTokenDuration = 1us;
constexpr double kRainMPerS = 0.1 / 3600;
constexpr size_t kPackedBedBits = 10;
constexpr int kTimeSampleCount = 500;

float find_wetting_time_s(const flood::Forecast& forecast, const flood::Member& member, const flood::Box& cells) {
  const double x_m = (cells.columns.begin + cells.columns.end) * forecast.grid.cell_width_m / 2;
  const double y_m = (cells.rows.begin + cells.rows.end) * forecast.grid.cell_height_m / 2;
  for (int sample = 0; sample < kTimeSampleCount; ++sample) {
    const double time_s = forecast.duration_s * sample / kTimeSampleCount;
    const auto covers_centre = [&](const flood::StormTrack& storm) {
      const flood::Position position = storm.get_position(time_s);
      return std::pow(position.x_m - x_m, 2) + std::pow(position.y_m - y_m, 2) < std::pow(forecast.storms.radius_m, 2);
    };
    if (member.storms.empty() || std::ranges::any_of(member.storms, covers_centre)) {
      return static_cast<float>(time_s);
    }
  }
  return INFINITY;
}

std::string make_tile_input(const flood::Forecast& forecast, const flood::Box& cells, int halo_width) {
  std::string input;
  for (int member_index = 0; member_index < forecast.member_count; ++member_index) {
    const flood::Member member = flood::draw_member(forecast, member_index);
    flood::WettingTimes times_s;
    for (int index = 0; index < std::ssize(times_s); ++index) {
      times_s[index] = find_wetting_time_s(forecast, member, flood::get_part_cells(cells, index));
    }
    input += encode_value(times_s);
  }
  input.resize(input.size() + flood::get_bed_box(cells, halo_width).get_cell_count() * kPackedBedBits / 8);
  return input;
}

/// No token or item of the module starts like a modelled body.
bool is_modelled_body(const Buffer& body) { return body.as_string_view().starts_with(ModelledBodies::kPrefix); }

uint64_t hash_fields(const auto&... fields) {
  Encoder encoder;
  encoder(fields...);
  return hash_bytes(encoder.take_message().header.as_span()).low;
}

Buffer copy_visible_bytes(const Buffer& body) {
  const size_t byte_count = is_modelled_body(body) ? sizeof(flood::Placeholder) : flood::kVisibleInputBytes;
  return body.size() > byte_count ? Buffer::copy_from(body.as_span().first(byte_count)) : body;
}

}  // namespace

Submission make_modelled_submission(const bench::ForecastScenario& scenario, const ForecastModel& model,
                                    flood::TilingOptions tiling_options) {
  const bench::Catchment& catchment = scenario.catchment;
  // The stable time step is proportional to the cell size.
  const double scale = model.round_stride;
  const flood::Forecast forecast{
      .grid = {catchment.column_count, catchment.row_count, bench::kCellSizeM * scale, bench::kCellSizeM * scale},
      .duration_s = static_cast<double>(catchment.simulated_s),
      .member_count = static_cast<int>(scenario.member_count),
      .seed = catchment.seed,
      .storms = {catchment.storm_count, catchment.storm_radius_m * scale, catchment.storm_speed_m_per_s * scale}};
  tiling_options.task_ms = scenario.task_ms;
  tiling_options.tile_size = model.tile_size;
  const flood::Tiling tiling = flood::make_tiling(forecast, tiling_options);
  const std::vector<flood::RainSample> rain = {{0, 0}, {forecast.duration_s, forecast.duration_s * kRainMPerS}};
  Submission submission{.module_path = MODELLED_FLOOD_PATH, .name = scenario.name, .is_verified = model.is_verified};
  submission.inputs = {{std::string(flood::kForecastInputKey), encode_value(flood::ForecastInput{forecast, tiling})},
                       {flood::get_rain_input_key(0), encode_value(rain)}};
  for (flood::TileIndex tile = 0; tile < tiling.get_tile_count(); ++tile) {
    submission.inputs.push_back(
        {.key = flood::get_tile_input_key(tile),
         .produce_value = std::bind_front(make_tile_input, forecast, tiling.get_cells(tile), tiling.halo_width)});
  }
  return submission;
}

double get_useful_work_s(const ForecastModel& model, std::string_view key, std::string_view value) {
  if (!key.starts_with(flood::kMeasurementOutputPrefix)) {
    return 0;
  }
  return static_cast<double>(decode_value<flood::Measurement>(value).update_counts.owned) * model.round_stride *
         flood::kSequentialUpdateNs / 1e9;
}

void PlaceholderExecutor::shrink_inputs(Task& task) {
  for (Buffer& slot : task.slots) {
    // The module does not decode the halos.
    slot = is_modelled_body(slot) ? Buffer() : slot;
  }
  for (ItemSnapshot& item : task.items) {
    item.body = copy_visible_bytes(item.body);
  }
}

Duration PlaceholderExecutor::expand_result(TaskResult& result) {
  Duration duration = kBaseTaskDuration;
  for (KeyedToken& token : result.keyed_tokens) {
    duration += kTokenDuration + expand_body(token.value, hash_fields(token.anchor, token.key, token.slot_index),
                                             model_.round_stride * model_.halo_size_factor);
  }
  const uint64_t round = result.keyed_tokens.empty() ? 0 : result.keyed_tokens.back().key;
  for (ItemWrite& write : result.writes) {
    duration += write.body ? expand_body(*write.body, hash_fields(write.item, round)) : Duration();
  }
  // The tasks at the end of a member stand for themselves alone.
  duration *= result.keyed_tokens.empty() ? 1 : model_.round_stride;
  for (TaskOutput& output : result.outputs) {
    duration += expand_body(output.value, hash_text(output.key).low);
  }
  return duration;
}

Duration PlaceholderExecutor::expand_body(Buffer& body, uint64_t seed, double size_factor) {
  flood::Placeholder placeholder{.marker = 0};
  if (body.size() >= sizeof placeholder) {
    std::memcpy(&placeholder, body.data(), sizeof placeholder);
  }
  if (placeholder.marker != flood::Placeholder::kMarker) {
    return {};
  }
  body = bodies_.make_body(static_cast<size_t>(placeholder.byte_count * size_factor), seed);
  return std::chrono::microseconds(placeholder.duration_us);
}

}  // namespace neap
