// The reference for output and time: the model on one core, with no runtime, and one patch that is updated in place.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "model/patch.h"
#include "tool/patch_data.h"

namespace flood {

double get_thread_cpu_s();

/// Returns the variants that this CPU can run, by instruction set. The last is the fastest.
std::map<std::string, const RowKernels*> list_kernel_variants();

/// Receives the fraction of a computation that has been completed since the previous call.
using ProgressCallback = std::function<void(double)>;

/// The whole model as one patch, which is dry at first.
class WholePatch {
 public:
  WholePatch(const Scenario& scenario, const RowKernels& kernels);

  StateWriter& get_state() { return state_; }
  RoundResult advance_round(const RoundPlan& plan, std::span<const Halo> halos = {}) {
    return advance_patch({kernels_, data_.get_input(), plan, state_, halos, state_}, ring_);
  }
  /// Also assigns `saved_flow` if the round has the save time. See PatchRound and MemberProgress::plan_saved_part.
  RoundResult advance_round(const RoundPlan& plan, std::span<const Halo> halos, const Flow* initial_bank_factors,
                            const std::optional<RoundPlan>& saved_part, SavedFlow& saved_flow);

 private:
  const RowKernels& kernels_;
  Box cells_;
  PatchData data_;
  std::unique_ptr<Word, void (*)(void*)> words_;  ///< Most of the capacity for arrivals is never touched.
  StateWriter state_;
  RowRing ring_;
};

struct MemberRun {
  MemberTotals totals;
  std::vector<Depth> peak_depths;  ///< Of the raster, row-major.
  std::vector<Arrival> arrivals;   ///< With offsets in the raster.
  UpdateCounts update_counts;      ///< Excludes the rounds before a restart.
  /// Of those rounds, less the share of the halo cells that the strips of a wide terrain repeat.
  double useful_cpu_s = 0;
  SavedFlow saved_flow;
  StepHistory saved_history;
};

MemberRun run_member(const Scenario& scenario, int member_index, const RowKernels& kernels,
                     const ProgressCallback& on_progress);

ForecastResult combine_members(const Forecast& forecast, std::span<const MemberRun> members);

}  // namespace flood
