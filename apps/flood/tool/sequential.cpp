#include "tool/sequential.h"

#include <algorithm>
#include <numeric>
#include <optional>
#include <utility>

#include "model/patch.h"

namespace flood {
namespace {

/// Advances a dry `patch` to the end of the forecast. After an unstable round, adds to `floors` and returns nothing.
std::optional<MemberRun> run_attempt(const Forecast& forecast, RainSeries rain, const Member& member,
                                     std::vector<DepthFloor>& floors, Patch& patch,
                                     const ProgressCallback& on_progress) {
  MemberRun attempt{.totals = {.restart_count = floors.size()}};
  std::vector<int64_t> series(get_series_size(forecast));
  Depth observed_depth = 0;
  Depth latest_depth = 0;
  for (TimeWindow window; window.end_s < forecast.duration_s;) {
    const RoundPlan plan = plan_round(forecast, rain, member, window, observed_depth, floors);
    window = plan.window;
    const RoundResult result = patch.advance_round(plan);
    if (!is_round_stable(forecast, window, result.report.max_depth)) {
      floors.push_back(make_depth_floor(forecast, window, result.report.max_depth));
      on_progress(-window.start_s / forecast.duration_s);
      return std::nullopt;
    }
    observed_depth = std::exchange(latest_depth, result.report.max_depth);
    accumulate_series(plan, forecast.get_outflow_interval_count(), result,
                      [&](size_t offset, std::span<const int64_t> terms) {
                        std::transform(terms.begin(), terms.end(), &series[offset], &series[offset], std::plus());
                      });
    attempt.totals.inflow_volume += result.report.inflow_volume;
    attempt.totals.rain_volume += result.report.rain_volume;
    attempt.totals.step_count += window.step_count;
    attempt.cell_update_count += result.cell_update_count;
    on_progress(window.get_length_s() / forecast.duration_s);
  }
  assign_series(series, forecast.get_outflow_interval_count(), attempt.totals);
  return attempt;
}

}  // namespace

std::map<std::string, const RowKernels*> list_kernel_variants() {
  std::map<std::string, const RowKernels*> variants = {{"x86-64", &kDefaultKernels}};
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("fma") && __builtin_cpu_supports("bmi2")) {
    variants.insert({"x86-64-v3", &kAvx2Kernels});
  }
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512dq") &&
      __builtin_cpu_supports("avx512cd")) {
    variants.insert({"x86-64-v4", &kAvx512Kernels});
  }
  return variants;
}

MemberRun run_member(const Scenario& scenario, int member_index, Patch& patch, const ProgressCallback& on_progress) {
  const Grid& grid = scenario.forecast.grid;
  const Member member = draw_member(scenario.forecast, member_index);
  std::vector<DepthFloor> floors;
  std::optional<MemberRun> run;
  const Box bed_box = get_bed_box(grid.get_model_box(), 0);
  while (!run) {
    patch.reset(grid, grid.get_model_box(), 0, extract_bed(scenario.terrain, bed_box),
                extract_features(scenario, bed_box));
    run = run_attempt(scenario.forecast, scenario.rain[member_index % scenario.rain.size()], member, floors, patch,
                      on_progress);
  }
  std::vector<Depth> depths(grid.get_raster_box().get_cell_count());
  patch.store_plane(Plane::kDepth, grid.get_raster_box(), depths.data());
  run->totals.stored_volume = std::accumulate(depths.begin(), depths.end(), uint64_t{0});
  patch.store_plane(Plane::kPeakDepth, grid.get_raster_box(), depths.data());
  run->totals.max_depth = std::ranges::max(depths);
  run->peak_depths = std::move(depths);
  run->arrival_s.resize(run->peak_depths.size());
  patch.store_plane(Plane::kArrivalTime, grid.get_raster_box(), run->arrival_s.data());
  return std::move(*run);
}

ForecastResult combine_members(const Forecast& forecast, std::span<const MemberRun> members) {
  ForecastResult result;
  std::vector<std::span<const Depth>> member_peaks;
  for (const MemberRun& member : members) {
    result.members.push_back(member.totals);
    member_peaks.emplace_back(member.peak_depths);
  }
  result.layers = compute_layers(forecast, member_peaks, forecast.grid.get_raster_box().get_cell_count());
  for (const MemberRun& member : members) {
    merge_arrival_times(member.arrival_s, result.layers.back());
  }
  return result;
}

}  // namespace flood
