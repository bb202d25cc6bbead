// The reference for output and time: the model on one core, with no runtime, no tiles and no halos.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "model/patch.h"
#include "tool/scenario.h"

namespace flood {

/// Returns the variants that this CPU can run, by instruction set. The last is the fastest.
std::map<std::string, const RowKernels*> list_kernel_variants();

/// Receives the fraction of a computation that has been completed since the previous call.
using ProgressCallback = std::function<void(double)>;

struct MemberRun {
  MemberTotals totals;
  std::vector<Depth> peak_depths;  ///< Of the raster, row-major.
  std::vector<uint32_t> arrival_s;
  uint64_t cell_update_count = 0;  ///< Excludes skipped dry areas, and the rounds before a restart.
};

/// Overwrites `patch`, which is a parameter so that members can reuse its memory.
MemberRun run_member(const Scenario& scenario, int member_index, Patch& patch, const ProgressCallback& on_progress);

ForecastResult combine_members(const Forecast& forecast, std::span<const MemberRun> members);

}  // namespace flood
