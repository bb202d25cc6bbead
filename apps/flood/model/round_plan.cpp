#include "model/round_plan.h"

#include <algorithm>
#include <cmath>
#include <stdexcept>
#include <string>

namespace flood {
namespace {

// Steps are planned for kDepthFactor * observed depth + kDepthMarginM (journal/flood-time-step.md).
constexpr double kDepthFactor = 1.5;
constexpr double kDepthMarginM = 0.2;
/// Rain is constant within a round, so rounds must stay short on coarse grids too.
constexpr double kMaxStepS = 5;
constexpr double kMaxStormTravelRadii = 0.25;
constexpr double kMaxRoundGrowth = 1.25;

/// Linear waves are stable if g * h * dt^2 * (1 / dx^2 + 1 / dy^2) <= theta. This keeps 10% below that depth.
double compute_stable_round_s(const Forecast& forecast, double depth_m) {
  const Grid& grid = forecast.grid;
  const double inverse_area =
      1 / (grid.cell_width_m * grid.cell_width_m) + 1 / (grid.cell_height_m * grid.cell_height_m);
  return forecast.steps_per_round * std::sqrt(0.9 * kTheta / (kGravityMPerS2 * depth_m * inverse_area));
}

double get_cumulative_rain_m(RainSeries rain, double time_s) {
  const auto next = std::ranges::upper_bound(rain, time_s, {}, &RainSample::time_s);
  if (next == rain.begin()) {
    return 0;
  }
  const RainSample& last = *std::prev(next);
  if (next == rain.end()) {
    return last.cumulative_m;
  }
  // std::lerp is monotonic, so the rain of a round is never negative.
  return std::lerp(last.cumulative_m, next->cumulative_m, (time_s - last.time_s) / (next->time_s - last.time_s));
}

/// Rounds the totals and not their difference, so that rounding errors do not add up over rounds.
double compute_rain_quanta(RainSeries rain, const Member& member, TimeWindow window) {
  const double scale = member.rain_factor * kQuantaPerMetre;
  return std::floor(get_cumulative_rain_m(rain, window.end_s) * scale) -
         std::floor(get_cumulative_rain_m(rain, window.start_s) * scale);
}

TimeWindow plan_window(const Forecast& forecast, TimeWindow previous, double depth_m) {
  double length_s = std::min(compute_stable_round_s(forecast, kDepthFactor * depth_m + kDepthMarginM),
                             kMaxStepS * forecast.steps_per_round);
  if (forecast.storms.count > 0 && forecast.storms.speed_m_per_s > 0) {
    length_s = std::min(length_s, kMaxStormTravelRadii * forecast.storms.radius_m / forecast.storms.speed_m_per_s);
  }
  if (previous.get_length_s() > 0) {
    length_s = std::min(length_s, kMaxRoundGrowth * previous.get_length_s());
  }
  const double remaining_s = forecast.duration_s - previous.end_s;
  if (remaining_s <= length_s) {
    return {previous.end_s, forecast.duration_s};
  }
  // Halving the last two rounds avoids a last step of almost zero.
  return {previous.end_s, previous.end_s + std::min(length_s, remaining_s / 2)};
}

Interval bound_segment(double centre_m, double radius_m, double cell_size_m, int cell_count) {
  const auto clamp_index = [&](double index) { return static_cast<int>(std::clamp<double>(index, 0, cell_count)); };
  return {clamp_index((centre_m - radius_m) / cell_size_m - 1), clamp_index((centre_m + radius_m) / cell_size_m + 2)};
}

}  // namespace

RoundPlan plan_round(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow previous,
                     Depth observed_depth, std::span<const DepthFloor> floors) {
  double depth_m = convert_to_metres(observed_depth);
  for (const DepthFloor& floor : floors) {
    if (floor.start_s <= previous.end_s) {
      depth_m = std::max(depth_m, floor.depth_m);
    }
  }
  const TimeWindow window = plan_window(forecast, previous, depth_m);
  RoundPlan plan{.grid = forecast.grid,
                 .window = window,
                 .step_count = forecast.steps_per_round,
                 .outflow_interval_s = forecast.outflow_interval_s,
                 .manning_n = member.manning_n,
                 .peak_rain = compute_rain_quanta(rain, member, window),
                 .storm_radius_m = forecast.storms.radius_m};
  for (const StormTrack& storm : member.storms) {
    plan.storms.push_back(storm.get_position(window.get_midpoint_s()));
  }
  return plan;
}

bool is_round_stable(const Forecast& forecast, TimeWindow window, Depth max_depth) {
  const double depth_m = convert_to_metres(std::max(max_depth, kDryDepth));
  return depth_m <= kMaxDepthM && window.get_length_s() <= compute_stable_round_s(forecast, depth_m);
}

DepthFloor make_depth_floor(const Forecast& forecast, TimeWindow window, Depth max_depth) {
  if (window.get_length_s() <= compute_stable_round_s(forecast, kMaxDepthM)) {
    throw std::runtime_error("the water depth exceeds the limit of " + std::to_string(static_cast<int>(kMaxDepthM)) +
                             " m at time " + std::to_string(static_cast<int>(window.end_s)) +
                             " s; check the terrain for pits and for an undeclared NODATA value");
  }
  // The depth was rising quickly, so leave it room. Each restart more than triples the planned depth.
  return {window.start_s, 2 * convert_to_metres(max_depth)};
}

double bound_end_of_next_rounds(TimeWindow window) {
  static_assert(kMaxRoundGrowth + kMaxRoundGrowth * kMaxRoundGrowth < 3);
  return window.end_s + 3 * window.get_length_s();
}

std::vector<Box> bound_rain(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow window) {
  if (compute_rain_quanta(rain, member, window) == 0) {
    return {};
  }
  if (member.storms.empty()) {
    return {forecast.grid.get_raster_box()};
  }
  const double radius_m = forecast.storms.radius_m + forecast.storms.speed_m_per_s * window.get_length_s() / 2;
  std::vector<Box> boxes;
  boxes.reserve(member.storms.size());
  for (const StormTrack& storm : member.storms) {
    boxes.push_back(bound_circle(forecast.grid, storm.get_position(window.get_midpoint_s()), radius_m));
  }
  return boxes;
}

Box bound_circle(const Grid& grid, Position centre, double radius_m) {
  return {bound_segment(centre.x_m, radius_m, grid.cell_width_m, grid.column_count),
          bound_segment(centre.y_m, radius_m, grid.cell_height_m, grid.row_count)};
}

}  // namespace flood
