// Runs a task that fuses keyed frames (FusionPlan::keyed_frames): a group of tiles advances with no site in between.
//
//   1. The ready frames of the plan run in order of depth, and then of their anchors in Task::items.
//   2. A keyed token for the same microthread on one of those anchors fills a frame here. If that frame becomes ready,
//      it runs too, and its tokens never leave the worker. From its second call on, an anchor is changed in place.
//   3. The task ends when no frame is ready, or at a limit of the plan. The result holds the last value of each anchor,
//      and for each call the effects that no later call has consumed. Ids and depths are those of separate tasks.
//
// The order depends only on the plan, so a repetition with the same number of calls gives the same result.
//
// If a later call fails or has an effect that cannot be fused, the task runs again and ends before that call. The site
// then runs that frame separately, which reports the error.
//
// A large input is verified right after the first call that uses it, and an anchor is hashed right after its first
// call, while the bytes are in the cache. If a further call uses either, that is repeated once at the end.
#pragma once

#include "worker/fused_task.h"

namespace neap {

/// Verifies the inputs that it uses. The result has no run time.
TaskResult run_keyed_fusion(const abi::Module& module, const Task& task, const CallTimer& measure_call);

}  // namespace neap
