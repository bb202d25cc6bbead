// Applies the result of a task that fuses keyed frames to the frame graph. Its Transaction commits the items.
//
// The task has had only copies of the waiting frames, and has created others that the graph has never seen. So the
// commit first checks that the graph would have fired exactly these frames.
#pragma once

#include "execution/frames/frame_graph.h"

namespace neap {

/// Returns false if a frame that has run in `result` has meanwhile left the shard, got another token or fired.
bool are_fused_frames_current(FrameGraph& graph, const SiteLimits& limits, const FusionPlan& plan,
                              const TaskResult& result);

/// Replaces the frames that have run by their effects. `ready_frames` are those of `plan`, of which the first is the
/// task's frame. Those that have not run return to the ready queue.
void complete_fused_frames(FrameGraph& graph, AttemptLink& link, const FusionPlan& plan,
                           std::span<Frame* const> ready_frames, TaskResult& result, bool has_read_named_item);

}  // namespace neap
