#include "execution/frames/keyed_fusion_commit.h"

#include <absl/container/flat_hash_map.h>

#include "base/injected_defect.h"
#include "task/keyed_frames.h"

namespace neap {
namespace {

/// Hands out the elements of a list of a result to its calls.
template <class T>
class ListReader {
 public:
  explicit ListReader(std::vector<T>& elements) : next_(std::make_move_iterator(elements.begin())) {}

  void move_elements(uint32_t count, std::vector<T>& target) {
    target.assign(next_, next_ + count);
    next_ += count;
  }

 private:
  std::move_iterator<typename std::vector<T>::iterator> next_;
};

bool has_same_filled_slots(const Frame& frame, const FusedFrame& planned) {
  return std::ranges::equal(frame.slots, planned.slots, [](const SlotValue& slot, const std::optional<Buffer>& value) {
    return (slot.depth > 0) == value.has_value();
  });
}

/// Divides the task's time among its anchors, since their own times leave out further threads and preemptions.
void record_anchor_runs(FrameGraph& graph, const TaskResult& result) {
  double total_ns = 1;
  for (const FusedAnchor& anchor : result.fusion.anchors) {
    total_ns += static_cast<double>(anchor.run_time_ns);
  }
  for (size_t index = 0; index < result.writes.size(); ++index) {
    const FusedAnchor& anchor = result.fusion.anchors[index];
    const auto get_share_ns = [&](uint64_t time_ns) {
      return static_cast<uint64_t>(static_cast<double>(time_ns) * static_cast<double>(anchor.run_time_ns) / total_ns);
    };
    graph.record_anchor_run(result.writes[index].item, {anchor.call_count,
                                                        Duration(get_share_ns(result.run_time_ns)),
                                                        {anchor.progress, get_share_ns(result.anchor.steady_time_ns)},
                                                        result.useful_thread_count,
                                                        anchor.keyed_tokens});
  }
}

/// Commits the effects of each call as those of a separate task, which has the id and the depth of the call's frame.
void add_call_effects(FrameGraph& graph, AttemptLink& link, const Frame& leader, TaskResult& result,
                      bool has_read_named_item) {
  ListReader frames(result.frames);
  ListReader tokens(result.tokens);
  ListReader keyed_tokens(result.keyed_tokens);
  ListReader outputs(result.outputs);
  const uint32_t microthread = leader.header.spec.microthread;
  Frame frame{{.spec = {microthread}, .kind = FrameKind::kKeyed}};
  TaskResult totals{.resolved_names = std::move(result.resolved_names),
                    .completed_units = result.completed_units,
                    .total_units = result.total_units,
                    .run_time_ns = result.run_time_ns,
                    .log = std::move(result.log),
                    .fusion = {result.fusion.call_count}};
  TaskResult effects;
  for (const FusedCall& call : result.fusion.calls) {
    if (call.frame_count + call.token_count + call.keyed_token_count + call.output_count == 0) {
      continue;
    }
    frame.header.anchor = result.writes[call.write_index].item;
    frame.header.id = make_keyed_frame_id(frame.header.anchor, microthread, call.key);
    frame.depth = frame.header.initial_depth =
        leader.depth + (NEAP_HAS_DEFECT("fused_depth_ignored") ? 0 : call.depth_offset);
    frames.move_elements(call.frame_count, effects.frames);
    tokens.move_elements(call.token_count, effects.tokens);
    keyed_tokens.move_elements(call.keyed_token_count, effects.keyed_tokens);
    outputs.move_elements(call.output_count, effects.outputs);
    graph.get_ledger().record_frame(frame, effects);
    link.add_outputs(frame, effects.outputs);
    graph.add_effects(frame, effects);
  }
  link.record_result(leader, totals, has_read_named_item);
}

}  // namespace

bool are_fused_frames_current(FrameGraph& graph, const SiteLimits& limits, const FusionPlan& plan,
                              const TaskResult& result) {
  absl::flat_hash_map<std::pair<ItemId, uint64_t>, const FusedFrame*> planned_frames;
  planned_frames.reserve(plan.keyed_frames.size());
  for (const FusedFrame& frame : plan.keyed_frames) {
    planned_frames[{frame.anchor, frame.key}] = &frame;
  }
  const uint32_t microthread = plan.keyed_frames.front().spec.microthread;
  const AnchorTable& anchors = graph.get_anchors();
  return std::ranges::all_of(result.fusion.calls, [&](const FusedCall& call) {
    const ItemId& anchor = result.writes[call.write_index].item;
    const Frame* frame = graph.find_frame(make_keyed_frame_id(anchor, microthread, call.key));
    if (const auto planned = planned_frames.find({anchor, call.key}); planned != planned_frames.end()) {
      return frame != nullptr && has_same_filled_slots(*frame, *planned->second);
    }
    return frame == nullptr && !anchors.has_fired(anchor, microthread, call.key) &&
           anchors.count_key_ranges(anchor) + result.fusion.anchors[call.write_index].call_count <
               limits.max_key_range_count;
  });
}

void complete_fused_frames(FrameGraph& graph, AttemptLink& link, const FusionPlan& plan,
                           std::span<Frame* const> ready_frames, TaskResult& result, bool has_read_named_item) {
  const Frame& leader = *ready_frames.front();
  const uint32_t microthread = leader.header.spec.microthread;
  std::vector<Frame*> consumed_frames;
  std::vector<Frame*> unrun_frames(ready_frames.begin(), ready_frames.end());
  for (const uint32_t index : list_consumed_frames(plan, result)) {
    const FusedFrame& planned = plan.keyed_frames[index];
    Frame* frame = index < ready_frames.size()
                       ? std::exchange(unrun_frames[index], nullptr)
                       : graph.find_frame(make_keyed_frame_id(planned.anchor, microthread, planned.key));
    graph.get_ledger().record_fused_frame(*frame, leader.depth, planned.depth_offset);
    consumed_frames.push_back(frame);
  }
  for (const FusedCall& call : result.fusion.calls) {
    const ItemId& anchor = result.writes[call.write_index].item;
    if (!graph.get_anchors().has_fired(anchor, microthread, call.key)) {
      graph.get_anchors().mark_fired(anchor, make_keyed_frame_id(anchor, microthread, call.key), microthread, call.key);
    }
  }
  record_anchor_runs(graph, result);
  graph.record_keyed_task(leader, result);
  // The anchors stay live if their next frames are added first.
  add_call_effects(graph, link, leader, result, has_read_named_item);
  for (Frame* frame : consumed_frames) {
    graph.erase_frame(*frame);
  }
  for (Frame* frame : unrun_frames) {
    if (frame != nullptr) {
      graph.get_ready_queue().push_frame(*frame);
    }
  }
}

}  // namespace neap
