#include "model/round_plan.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <stdexcept>
#include <string>

#include "model/random.h"

namespace flood {
namespace {

// Steps are planned for kDepthFactor * observed depth + kDepthMarginM (journal/flood-time-step.md).
constexpr double kDepthFactor = 1.35;
constexpr double kDepthMarginM = 0.5;
constexpr double kMaxStepS = 5;
constexpr double kMaxStepGrowth = 1.25;
constexpr double kMaxStormTravelRadii = 0.25;

/// Linear waves of Courant number C are stable if C * (C + 2 * damping) <= 1. The kernel's damping is within 7%.
double compute_stable_step_s(const Forecast& forecast, double depth_m) {
  constexpr double kMaxCourantNumber = 0.9;
  static_assert(kMaxCourantNumber * (kMaxCourantNumber + 2 * 1.07 * kDivergenceDamping) < 1);
  return kMaxCourantNumber * forecast.grid.get_wave_spacing_m() / std::sqrt(kGravityMPerS2 * depth_m);
}

/// Returns `get_value` of each of the series in `rain`.
std::vector<float> transform_series(const Forecast& forecast, RainSeries rain, const auto& get_value) {
  std::vector<float> values(std::max(forecast.rain_cell_count, 1));
  const size_t length = rain.size() / values.size();
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = static_cast<float>(get_value(rain.subspan(index * length, length)));
  }
  return values;
}

/// Rounds the totals since the last limit (find_next_limit_s), and not their difference, so that rounding errors do not
/// add up over rounds. Evenly distributed offsets cancel the errors of successive limits.
std::vector<float> list_rain_quanta(const Forecast& forecast, RainSeries rain, const Member& member,
                                    TimeWindow window) {
  const double index = std::floor((member.origin_s + window.start_s) / kAlignmentS);
  const double limit_s = std::max(index * kAlignmentS - member.origin_s, 0.0);
  const double offset = std::fmod(0.5 + index * std::numbers::phi, 1);
  return transform_series(forecast, rain, [&](RainSeries series) {
    const double earlier_m = get_cumulative_rain_m(series, limit_s);
    const auto round_total = [&](double time_s) {
      return std::floor((get_cumulative_rain_m(series, time_s) - earlier_m) * member.rain_factor * kQuantaPerMetre +
                        offset);
    };
    return round_total(window.end_s) - round_total(window.start_s);
  });
}

/// All series of `rain` have the same times. Very frequent ones are thinned, because each tile receives the plan.
std::vector<RainBreakpoint> list_rain_breakpoints(const Forecast& forecast, RainSeries rain, TimeWindow window) {
  constexpr ptrdiff_t kMaxValueCount = 1 << 17;
  constexpr ptrdiff_t kMaxBreakpointCount = 128;
  const int series_count = std::max(forecast.rain_cell_count, 1);
  const RainSeries first_series = rain.first(rain.size() / series_count);
  const RainSeries samples(std::ranges::upper_bound(first_series, window.start_s, {}, &RainSample::time_s),
                           std::ranges::lower_bound(first_series, window.end_s, {}, &RainSample::time_s));
  const ptrdiff_t stride = (std::ssize(samples) - 1) / std::min(kMaxValueCount / series_count, kMaxBreakpointCount) + 1;
  std::vector<RainBreakpoint> breakpoints;
  for (size_t index = 0; index < samples.size(); index += stride) {
    const double time_s = samples[index].time_s;
    const auto get_fraction = [&](RainSeries series) {
      const double start_m = get_cumulative_rain_m(series, window.start_s);
      const double total_m = get_cumulative_rain_m(series, window.end_s) - start_m;
      return total_m > 0 ? (get_cumulative_rain_m(series, time_s) - start_m) / total_m : 0;
    };
    // The rain between two equal fractions would fall in no step.
    if (const auto fraction = static_cast<float>((time_s - window.start_s) / window.get_length_s());
        fraction > (breakpoints.empty() ? 0 : breakpoints.back().time_fraction) && fraction < 1) {
      breakpoints.push_back({fraction, transform_series(forecast, rain, get_fraction)});
    }
  }
  return breakpoints;
}

/// Returns the first time after `time_s` at which a round must end.
double find_next_limit_s(const Member& member, double time_s) {
  return (std::floor((member.origin_s + time_s) / kAlignmentS) + 1) * kAlignmentS - member.origin_s;
}

double count_steps_until(TimeWindow window, double time_s) {
  return (time_s - window.start_s) / window.get_length_s() * window.step_count;
}

TimeWindow plan_window(const Forecast& forecast, TimeWindow previous, double limit_s, double depth_m) {
  double max_length_s = compute_max_round_s(forecast, depth_m);
  if (previous.step_count > 0) {
    max_length_s = std::min(max_length_s,
                            kMaxStepGrowth * previous.get_length_s() / previous.step_count * forecast.steps_per_round);
  }
  const int step_count = forecast.steps_per_round;
  // Equal rounds up to the limit avoid a last step of almost zero.
  const double remaining_s = limit_s - previous.end_s;
  const double round_count = std::ceil(remaining_s / max_length_s);
  const double length_s = std::ceil(remaining_s / round_count / kTimeResolutionS) * kTimeResolutionS;
  return {previous.end_s, round_count == 1 ? limit_s : std::min(previous.end_s + length_s, limit_s), step_count};
}

Interval bound_segment(double centre_m, double radius_m, double cell_size_m, int cell_count) {
  const auto clamp_index = [&](double index) { return static_cast<int>(std::clamp<double>(index, 0, cell_count)); };
  return {clamp_index((centre_m - radius_m) / cell_size_m - 1), clamp_index((centre_m + radius_m) / cell_size_m + 2)};
}

/// Returns a box that contains the raster's cells within `radius_m` of `centre`.
Box bound_circle(const Grid& grid, Position centre, double radius_m) {
  return {bound_segment(centre.x_m, radius_m, grid.cell_width_m, grid.column_count),
          bound_segment(centre.y_m, radius_m, grid.cell_height_m, grid.row_count)};
}

}  // namespace

double RoundPlan::count_earlier_steps() const { return std::max(count_steps_until(get_whole_window(), 0), 0.0); }

double RoundPlan::get_step_time_s(int step) const {
  const TimeWindow whole = get_whole_window();
  const double fraction = (std::floor(count_earlier_steps()) + step) / whole.step_count;
  return step == window.step_count
             ? window.end_s
             : std::clamp(std::lerp(whole.start_s, whole.end_s, fraction), window.start_s, window.end_s);
}

int RoundPlan::find_nearest_step(double time_s) const {
  const double step = std::round(count_steps_until(get_whole_window(), time_s)) - std::floor(count_earlier_steps());
  return time_s >= window.end_s ? window.step_count : std::clamp(static_cast<int>(step), 0, window.step_count);
}

double round_time_s(double time_s) { return std::round(time_s / kTimeResolutionS) * kTimeResolutionS; }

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

double compute_max_round_s(const Forecast& forecast, double depth_m) {
  const double step_s = std::min(compute_stable_step_s(forecast, kDepthFactor * depth_m + kDepthMarginM), kMaxStepS);
  double length_s = std::min(forecast.steps_per_round * step_s, kMaxRoundS);
  if (forecast.storms.count > 0 && forecast.storms.speed_m_per_s > 0) {
    length_s = std::min(length_s, kMaxStormTravelRadii * forecast.storms.radius_m / forecast.storms.speed_m_per_s);
  }
  return length_s;
}

RoundPlan plan_round(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow previous,
                     Depth observed_depth, std::span<const DepthFloor> floors) {
  double depth_m = convert_to_metres(observed_depth);
  for (const DepthFloor& floor : floors) {
    if (floor.start_s <= previous.end_s && previous.end_s < floor.start_s + kDepthFloorDurationS) {
      depth_m = std::max(depth_m, floor.depth_m);
    }
  }
  const double limit_s = find_next_limit_s(member, previous.end_s);
  for (const Boundary& boundary : forecast.boundaries) {
    depth_m = std::max(depth_m, estimate_boundary_depth_m(forecast.grid, boundary, member, previous.end_s,
                                                          std::min(previous.end_s + kMaxRoundS, limit_s)));
  }
  return plan_round_until(forecast, rain, member, plan_window(forecast, previous, limit_s, depth_m),
                          forecast.duration_s);
}

RoundPlan plan_round_until(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow whole_window,
                           double end_s) {
  const double rounded_end_s = round_time_s(end_s);
  TimeWindow window{std::max(whole_window.start_s, 0.0),
                    whole_window.end_s < rounded_end_s ? whole_window.end_s : end_s};
  window.step_count =
      static_cast<int>(std::ceil(count_steps_until(whole_window, std::min(whole_window.end_s, rounded_end_s))) -
                       std::floor(count_steps_until(whole_window, window.start_s)));
  std::vector<float> rain_quanta = list_rain_quanta(forecast, rain, member, window);
  RoundPlan plan{.grid = forecast.grid,
                 .window = window,
                 .outflow_interval_s = forecast.outflow_interval_s,
                 .manning_n = member.manning_n,
                 .peak_rain = std::ranges::max(rain_quanta),
                 .storm_radius_m = forecast.storms.radius_m,
                 .arrival_depth = static_cast<Depth>(forecast.arrival_depth_m * kQuantaPerMetre),
                 .is_last = window.end_s == forecast.duration_s,
                 .saves_flow = whole_window.end_s == round_time_s(forecast.cycle.save_time_s),
                 .rounding_offset = compute_rounding_offset(member.origin_s + window.start_s)};
  if (forecast.rain_cell_count > 0 && plan.peak_rain > 0) {
    plan.grid_rain = std::move(rain_quanta);
  }
  if (plan.peak_rain > 0) {
    plan.rain_breakpoints = list_rain_breakpoints(forecast, rain, window);
  }
  if (whole_window.start_s < 0 || window.end_s != whole_window.end_s) {
    plan.whole_window = whole_window;
  }
  for (const Boundary& boundary : forecast.boundaries) {
    plan.boundaries.push_back(plan_boundary(plan, boundary, member));
  }
  for (const StormTrack& storm : member.storms) {
    if (plan.peak_rain > 0) {
      plan.storms.push_back(storm.get_position(window.get_midpoint_s()));
    }
  }
  return plan;
}

bool is_round_stable(const Forecast& forecast, TimeWindow window, Depth max_depth) {
  const double depth_m = convert_to_metres(std::max(max_depth, kDryDepth));
  return depth_m <= kMaxDepthM && window.get_length_s() <= window.step_count * compute_stable_step_s(forecast, depth_m);
}

DepthFloor make_depth_floor(const Forecast& forecast, TimeWindow window, Depth max_depth) {
  if (window.get_length_s() <= window.step_count * compute_stable_step_s(forecast, kMaxDepthM)) {
    throw std::runtime_error("the water depth exceeds the limit of " + std::to_string(static_cast<int>(kMaxDepthM)) +
                             " m at time " + std::to_string(static_cast<int>(window.end_s)) +
                             " s; check the terrain for pits and for an undeclared NODATA value");
  }
  // The depth was rising quickly, so leave it room. Each restart more than triples the planned depth.
  return {window.start_s, 2 * convert_to_metres(max_depth)};
}

double bound_end_of_next_rounds(TimeWindow window) {
  double end_s = window.end_s;
  double length_s = window.get_length_s();
  for (int round = 0; round < kPlanLag; ++round) {
    length_s = std::min(kMaxStepGrowth * length_s, kMaxRoundS) + kTimeResolutionS;
    end_s += length_s;
  }
  // One more step covers the rounding errors.
  return end_s + length_s / window.step_count;
}

std::vector<Box> bound_sources(const Forecast& forecast, RainSeries rain, const Member& member, TimeWindow window) {
  // A saved flow includes the films that are too thin to keep a tile active.
  if (window.start_s < forecast.cycle.save_time_s && forecast.cycle.save_time_s <= window.end_s) {
    return {forecast.grid.get_raster_box()};
  }
  std::vector<Box> boxes(forecast.boundaries.size());
  std::ranges::transform(forecast.boundaries, boxes.begin(), &Boundary::box);
  if (window.start_s == 0) {
    boxes.push_back(forecast.cycle.initial_wet_box);
  }
  const auto has_rain = [&](RainSeries series) {
    return get_cumulative_rain_m(series, window.end_s) > get_cumulative_rain_m(series, window.start_s);
  };
  if (std::ranges::max(transform_series(forecast, rain, has_rain)) == 0) {
    return boxes;
  }
  if (member.storms.empty()) {
    return {forecast.grid.get_raster_box()};
  }
  const double radius_m = forecast.storms.radius_m + forecast.storms.speed_m_per_s * window.get_length_s() / 2;
  for (const StormTrack& storm : member.storms) {
    boxes.push_back(bound_circle(forecast.grid, storm.get_position(window.get_midpoint_s()), radius_m));
  }
  return boxes;
}

Interval bound_storm_columns(const RoundPlan& plan, Position storm, int row) {
  // The kernel's float arithmetic may move the edge of the storm.
  constexpr double kSquaredRadiusMargin = 1e-5;
  const double distance = (row * plan.grid.cell_height_m - storm.y_m) / plan.storm_radius_m;
  const double squared_half_chord = 1 + kSquaredRadiusMargin - distance * distance;
  if (squared_half_chord < 0) {
    return {};
  }
  return bound_segment(storm.x_m, std::sqrt(squared_half_chord) * plan.storm_radius_m, plan.grid.cell_width_m,
                       plan.grid.column_count);
}

}  // namespace flood
