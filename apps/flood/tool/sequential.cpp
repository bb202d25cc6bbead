#include "tool/sequential.h"

#include <algorithm>
#include <ctime>
#include <numeric>
#include <optional>
#include <utility>

#include "model/member_progress.h"

namespace flood {
namespace {

constexpr std::align_val_t kStateAlignment{alignof(RowBuffer)};

void read_final_state(const Forecast& forecast, const StateView& state, MemberRun& run) {
  const Grid& grid = forecast.grid;
  const Box raster = grid.get_raster_box();
  run.totals.add_final_state(
      summarize_final_state(state, raster, forecast.permanent_water, forecast.get_flood_depth_m()));
  run.peak_depths = state.copy_plane(Plane::kPeakDepth, raster);
  // A row of the model has one more column than a row of the raster.
  std::ranges::transform(state.get_arrivals(), std::back_inserter(run.arrivals), [&](Arrival arrival) {
    return Arrival{arrival.cell_offset - arrival.cell_offset / (grid.column_count + 1), arrival.time_s};
  });
}

/// After an unstable round, adds to the floors of `progress` and returns nothing.
std::optional<MemberRun> run_attempt(const Scenario& scenario, MemberProgress& progress, WholePatch patch,
                                     const ProgressCallback& on_progress) {
  const Forecast& forecast = scenario.forecast;
  const int member_index = progress.member.index;
  const RainSeries rain = scenario.rain[member_index % scenario.rain.size()];
  const auto unpack_member = [&](const std::vector<PackedFlow>& flows) {
    return unpack_flow(flows[member_index % flows.size()], forecast.grid.get_model_box());
  };
  MemberRun run;
  std::vector<int64_t> series(get_series_size(forecast));
  const double start_s = get_thread_cpu_s();
  while (progress.has_more_rounds(forecast)) {
    const RoundPlan plan = progress.plan_next_round(forecast, rain);
    const bool has_flow = plan.window.start_s == 0 && !scenario.initial_flows.empty();
    const Flow flow = has_flow ? unpack_member(scenario.initial_flows) : Flow{};
    const Halo halo = flow.get_halo();
    const Flow bank_factors = plan.is_resumed() ? unpack_member(scenario.initial_bank_factors) : Flow{};
    const RoundResult result =
        patch.advance_round(plan, std::span(&halo, has_flow ? 1 : 0), plan.is_resumed() ? &bank_factors : nullptr,
                            progress.plan_saved_part(forecast, rain, plan), run.saved_flow);
    if (!progress.record_round(forecast, plan.get_whole_window(), result.report)) {
      on_progress(-plan.window.start_s / forecast.duration_s);
      return std::nullopt;
    }
    accumulate_series(plan, forecast.get_outflow_interval_count(), result,
                      [&](size_t offset, std::span<const int64_t> terms) {
                        std::transform(terms.begin(), terms.end(), &series[offset], &series[offset], std::plus());
                      });
    run.update_counts.add_counts(result.update_counts);
    on_progress(plan.window.get_length_s() / forecast.duration_s);
  }
  run.useful_cpu_s = (get_thread_cpu_s() - start_s) * (1 - run.update_counts.get_halo_fraction());
  run.totals = progress.totals;
  run.saved_history = progress.saved_history.value_or(StepHistory{});
  assign_series(series, forecast.get_outflow_interval_count(), run.totals);
  read_final_state(forecast, patch.get_state(), run);
  return run;
}

}  // namespace

double get_thread_cpu_s() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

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

WholePatch::WholePatch(const Scenario& scenario, const RowKernels& kernels)
    : kernels_(kernels),
      cells_(scenario.forecast.grid.get_model_box()),
      data_(scenario, cells_, get_halo_width(scenario.forecast.steps_per_round)),
      words_(static_cast<Word*>(operator new(get_state_capacity(cells_) * sizeof(Word), kStateAlignment)),
             [](void* words) { operator delete(words, kStateAlignment); }),
      state_(cells_, {words_.get(), get_state_capacity(cells_)}) {
  state_.assign_dense_layout();
}

RoundResult WholePatch::advance_round(const RoundPlan& plan, std::span<const Halo> halos,
                                      const Flow* initial_bank_factors, const std::optional<RoundPlan>& saved_part,
                                      SavedFlow& saved_flow) {
  const PatchInput& input = data_.get_input();
  const PatchRound round{kernels_, input, plan, state_, halos, state_, {}, kSequentialExecutor, initial_bank_factors};
  if (saved_part) {
    saved_flow = compute_saved_flow(round, *saved_part, ring_);
  }
  RoundResult result = advance_patch(round, ring_);
  if (plan.saves_flow) {
    pack_flow<StateView>(state_, cells_, saved_flow.flow);
  }
  return result;
}

MemberRun run_member(const Scenario& scenario, int member_index, const RowKernels& kernels,
                     const ProgressCallback& on_progress) {
  MemberProgress progress;
  std::optional<MemberRun> run;
  while (!run) {
    progress = MemberProgress::start_attempt(draw_member(scenario.forecast, member_index), progress.floors,
                                             scenario.get_initial_history(member_index));
    run = run_attempt(scenario, progress, {scenario, kernels}, on_progress);
  }
  return std::move(*run);
}

ForecastResult combine_members(const Forecast& forecast, std::span<const MemberRun> members) {
  ForecastResult result;
  std::vector<std::span<const Depth>> member_peaks;
  SavedMembers saved_members;
  for (const MemberRun& member : members) {
    saved_members.flows.push_back(member.saved_flow.flow);
    saved_members.bank_factors.push_back(member.saved_flow.bank_factors);
    saved_members.histories.push_back(member.saved_history);
    result.members.push_back(member.totals);
    member_peaks.emplace_back(member.peak_depths);
  }
  std::promise<SavedMembers> promise;
  promise.set_value(std::move(saved_members));
  result.saved_members = promise.get_future();
  const Box raster = forecast.grid.get_raster_box();
  std::vector<Layer> layers = compute_layers(forecast, member_peaks, raster.get_cell_count());
  for (const MemberRun& member : members) {
    merge_arrivals(member.arrivals, layers.back());
  }
  for (const Layer& layer : layers) {
    result.layers.push_back(ResultRaster::pack_values(raster, layer));
  }
  return result;
}

}  // namespace flood
