// Runs a fused task (see FusionPlan): several short frames and their descendants, depth first, with no site in between.
//
// A frame that the task creates runs in it if its slots are filled here, its microthread is in the plan, and it
// declares only accumulations and reads of the plan's items. Ids and depths are those of separate tasks. The result
// holds the net effects: the frames that have not run, the tokens that no call has consumed, and the deltas merged by
// depth. If a call fails or does anything else, the whole task fails, and the site runs its frames separately.
#pragma once

#include <functional>

#include "task/task.h"

namespace neap {

/// Returns the run time in nanoseconds of the call of `microthread` that has just ended.
using CallTimer = std::function<uint64_t(uint32_t microthread)>;

/// The result has no run time.
TaskResult run_fused_task(const abi::Module& module, const Task& task, const CallTimer& measure_call);

}  // namespace neap
