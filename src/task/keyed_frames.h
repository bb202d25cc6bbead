// The rules for FusionPlan::keyed_frames that a site and its workers share.
#pragma once

#include "task/task.h"

namespace neap {

/// The value of FusionPlan::max_call_ns in a repetition. It makes exactly FusionPlan::max_call_count calls, or fails.
inline constexpr uint64_t kRepeatedFusionTimeNs = 86'400'000'000'000;

/// Returns whether a keyed frame has few slots, writes `anchor`, and otherwise only reads and accumulates other items.
bool is_fusible_keyed_spec(const ItemId& anchor, const FrameSpec& spec);
/// Returns whether `result`, of such a frame on `anchor`, has only effects that a fused task can carry.
bool has_fusible_keyed_effects(const ItemId& anchor, const TaskResult& result);

/// Returns the indexes of the `keyed_frames` of `plan` that have run in `result`, in ascending order.
std::vector<uint32_t> list_consumed_frames(const FusionPlan& plan, const TaskResult& result);

}  // namespace neap
