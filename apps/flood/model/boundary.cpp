#include "model/boundary.h"

#include <algorithm>
#include <cmath>

#include "model/round_plan.h"
#include "model/units.h"

namespace flood {
namespace {

int count_inflow_cells(const Boundary& boundary, double discharge_m3_per_s) {
  const std::vector<float>& minima = boundary.min_discharges_m3_per_s;
  return static_cast<int>(std::ranges::upper_bound(minima, static_cast<float>(discharge_m3_per_s)) - minima.begin());
}

/// A fixed-point iteration, because the bits of std::cbrt depend on the C library.
double compute_cube_root(double value) {
  double root = 1;
  for (int iteration = 0; iteration < 8; ++iteration) {
    root = std::sqrt(std::sqrt(value * root));
  }
  return root;
}

/// A peak within a step applies at the end of that step, so that no warning depends on the times of the steps.
std::vector<double> list_step_levels_m(std::span<const BoundarySample> samples, const RoundPlan& round) {
  // The rounding of times must not move a peak at the start of a step into it.
  constexpr double kMinRiseM = 1e-5;
  std::vector<double> levels_m = {clip_series(samples, round.window.start_s, round.window.start_s).front().value};
  for (int step = 0; step < round.window.step_count; ++step) {
    const std::vector<BoundarySample> step_samples =
        clip_series(samples, round.get_step_time_s(step), round.get_step_time_s(step + 1));
    const double max_level_m = std::ranges::max(step_samples, {}, &BoundarySample::value).value;
    levels_m.push_back(max_level_m > step_samples.front().value + kMinRiseM ? max_level_m : step_samples.back().value);
  }
  return levels_m;
}

double integrate_series(std::span<const BoundarySample> series, double start_s, double end_s) {
  const std::vector<BoundarySample> samples = clip_series(series, start_s, end_s);
  double sum = 0;
  for (size_t index = 1; index < samples.size(); ++index) {
    sum += (samples[index].time_s - samples[index - 1].time_s) * (samples[index].value + samples[index - 1].value) / 2;
  }
  return sum;
}

}  // namespace

std::vector<BoundarySample> clip_series(std::span<const BoundarySample> samples, double start_s, double end_s) {
  const auto find_next = [&](double time_s) {
    return std::ranges::upper_bound(samples, time_s, {}, &BoundarySample::time_s);
  };
  const auto interpolate_sample = [&](double time_s) -> BoundarySample {
    const auto next = find_next(time_s);
    if (next == samples.begin()) {
      return {time_s, next->value};
    }
    const BoundarySample& last = *std::prev(next);
    if (next == samples.end()) {
      return {time_s, last.value};
    }
    return {time_s, std::lerp(last.value, next->value, (time_s - last.time_s) / (next->time_s - last.time_s))};
  };
  std::vector<BoundarySample> clipped = {interpolate_sample(start_s)};
  std::copy(find_next(start_s), find_next(end_s), std::back_inserter(clipped));
  clipped.push_back(interpolate_sample(end_s));
  return clipped;
}

BoundaryPlan plan_boundary(const RoundPlan& round, const Boundary& boundary, const Member& member) {
  const TimeWindow whole = round.get_whole_window();
  const std::vector<BoundarySample> samples =
      clip_series(boundary.get_series(member.index), whole.start_s, whole.end_s);
  if (boundary.is_stage) {
    return {.is_stage = true,
            .levels_m = list_step_levels_m(samples, round),
            .max_level_m = std::ranges::max(samples, {}, &BoundarySample::value).value};
  }
  BoundaryPlan plan;
  const double step_s = whole.get_length_s() / whole.step_count;
  double quanta = round.rounding_offset;
  for (int step = 0; step < round.window.step_count; ++step) {
    // Both parts of a divided step use the same cells.
    const double start_s = whole.start_s + (std::floor(round.count_earlier_steps()) + step) * step_s;
    const int cell_count = count_inflow_cells(
        boundary, member.inflow_factor * integrate_series(samples, start_s, start_s + step_s) / step_s);
    const double volume_m3 =
        member.inflow_factor * integrate_series(samples, round.get_step_time_s(step), round.get_step_time_s(step + 1));
    quanta += volume_m3 / (cell_count * round.grid.cell_width_m * round.grid.cell_height_m) * kQuantaPerMetre;
    plan.inflows.push_back({cell_count, static_cast<int64_t>(quanta)});
    quanta -= std::floor(quanta);
  }
  return plan;
}

double estimate_boundary_depth_m(const Grid& grid, const Boundary& boundary, const Member& member, double start_s,
                                 double end_s) {
  const double peak =
      std::ranges::max(clip_series(boundary.get_series(member.index), start_s, end_s), {}, &BoundarySample::value)
          .value;
  if (boundary.is_stage) {
    return peak - boundary.min_bed_m;
  }
  const double width_m =
      count_inflow_cells(boundary, member.inflow_factor * peak) * std::min(grid.cell_width_m, grid.cell_height_m);
  const double discharge_m2_per_s = member.inflow_factor * peak / width_m;
  const double critical_depth_m = compute_cube_root(discharge_m2_per_s * discharge_m2_per_s / kGravityMPerS2);
  return std::min(2 * critical_depth_m, kMaxDepthM);
}

}  // namespace flood
