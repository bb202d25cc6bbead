#include "model/boundary.h"

#include <algorithm>
#include <cmath>

#include "model/random.h"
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
std::vector<double> list_step_levels_m(std::span<const BoundarySample> samples, int step_count) {
  const auto get_time_s = [&](double step) {
    return std::lerp(samples.front().time_s, samples.back().time_s, step / step_count);
  };
  std::vector<double> levels_m = {samples.front().value};
  for (int step = 0; step < step_count; ++step) {
    const std::vector<BoundarySample> step_samples = clip_series(samples, get_time_s(step), get_time_s(step + 1));
    const double max_level_m = std::ranges::max(step_samples, {}, &BoundarySample::value).value;
    levels_m.push_back(max_level_m > step_samples.front().value ? max_level_m : step_samples.back().value);
  }
  return levels_m;
}

}  // namespace

std::vector<BoundarySample> clip_series(std::span<const BoundarySample> samples, double start_s, double end_s) {
  const auto find_next = [&](double time_s) {
    return std::ranges::upper_bound(samples, time_s, {}, &BoundarySample::time_s);
  };
  const auto interpolate_sample = [&](double time_s) -> BoundarySample {
    const auto next = find_next(time_s);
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

BoundaryPlan plan_boundary(const Grid& grid, const Boundary& boundary, const Member& member, double start_s,
                           double end_s, int step_count) {
  const std::vector<BoundarySample> samples = clip_series(boundary.get_series(member.index), start_s, end_s);
  if (boundary.is_stage) {
    BoundaryPlan plan{.is_stage = true, .levels_m = list_step_levels_m(samples, step_count)};
    plan.max_level_m = std::ranges::max(plan.levels_m);
    return plan;
  }
  double volume_m3 = 0;
  for (size_t index = 1; index < samples.size(); ++index) {
    volume_m3 +=
        (samples[index].time_s - samples[index - 1].time_s) * (samples[index].value + samples[index - 1].value) / 2;
  }
  volume_m3 *= member.inflow_factor;
  const int cell_count = count_inflow_cells(boundary, volume_m3 / (end_s - start_s));
  const double area_m2 = cell_count * grid.cell_width_m * grid.cell_height_m;
  return {.inflow_cell_count = cell_count,
          .cell_inflow = static_cast<int64_t>(volume_m3 / area_m2 * kQuantaPerMetre +
                                              compute_rounding_offset(member.origin_s + start_s))};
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
