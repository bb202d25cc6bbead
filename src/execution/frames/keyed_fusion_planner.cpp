#include "execution/frames/keyed_fusion_planner.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "parameters/execution.h"
#include "task/keyed_frames.h"

namespace neap {
namespace {

constexpr uint64_t kMaxSeriesLength = 1U << 20U;
/// The required length of a series halves after this many times as many fused calls.
constexpr uint64_t kRecoveryRatio = 16;
/// Planning and committing a task are one step of the event loop each.
constexpr size_t kMaxFrameCount = 256;
constexpr uint32_t kMaxCallCount = 4096;
/// A task gets idle anchors only as far as it has time for this many steps on all of its anchors.
constexpr int kMinStepCount = 4;
constexpr size_t kMaxWaitingFrameCountPerAnchor = 4;
constexpr uint64_t kMaxDepthOffset = 1U << 30U;
/// Of the tokens and the anchors. Each anchor has an old and a new value until the commit.
constexpr size_t kMaxInputBytes = size_t{32} << 20U;
constexpr size_t kMaxInputBytesUnderPressure = size_t{1} << 20U;

/// Of the credit and of the debt.
constexpr Duration kMaxCredit = std::chrono::milliseconds(8);

FusedFrame make_fused_frame(const Frame& frame, uint64_t leader_depth) {
  const FrameHeader& header = frame.header;
  FusedFrame fused{header.anchor, header.key, static_cast<uint32_t>(frame.depth - std::min(frame.depth, leader_depth)),
                   header.spec};
  fused.slots.reserve(frame.slots.size());
  for (const SlotValue& slot : frame.slots) {
    fused.slots.push_back(slot.depth > 0 ? std::optional(slot.value) : std::nullopt);
  }
  return fused;
}

/// Offers the items that the frames of one plan read.
class ReadOffers {
 public:
  ReadOffers(Transaction& transaction, FusionPlan& plan, AnchorPlacement& placement)
      : transaction_(transaction), plan_(plan), placement_(placement) {}

  bool contains(const ItemId& item) const { return indexes_.contains(item); }

  /// Returns false if an item that `frame` reads is not here.
  bool offer_reads(const Frame& frame) {
    absl::InlinedVector<ItemSnapshot, 4> reads;
    for (const abi::Access& access : frame.header.spec.accesses) {
      if (access.mode != AccessMode::kRead) {
        continue;
      }
      if (!contains(access.item)) {
        if (!transaction_.offer_read(access.item, SIZE_MAX, plan_.items)) {
          return false;
        }
        indexes_[access.item] = plan_.items.size() - 1;
      }
      reads.push_back(plan_.items[indexes_.at(access.item)]);
    }
    placement_.record_reads(frame.header.anchor, reads);
    return true;
  }

 private:
  Transaction& transaction_;
  FusionPlan& plan_;
  AnchorPlacement& placement_;
  absl::flat_hash_map<ItemId, size_t> indexes_;
};

}  // namespace

void KeyedFusionPlanner::record_busy_workers(size_t busy_count, uint32_t worker_count) {
  const TimePoint now = platform_.loop.get_time();
  credit_ = std::max(credit_ - (now - std::exchange(credit_time_, now)) * idle_worker_count_, -kMaxCredit);
  // Without other anchors, no frame could run in an idle worker.
  const size_t usable_count = std::min<size_t>(worker_count, graph_.get_anchors().get_live_count());
  idle_worker_count_ = static_cast<int64_t>(usable_count - std::min(busy_count, usable_count));
}

Duration KeyedFusionPlanner::get_max_task_time() const {
  const Duration max_time = platform_.limits->max_keyed_fusion_time;
  return credit_ >= Duration() ? max_time : max_time / parameters::idle_fusion_time_divisor;
}

bool KeyedFusionPlanner::is_fusible(const Frame& frame) const {
  const FrameHeader& header = frame.header;
  if (header.kind != FrameKind::kKeyed || header.spec.microthread >= microthreads_.size()) {
    return false;
  }
  const Microthread& microthread = microthreads_[header.spec.microthread];
  return microthread.series_length >= microthread.required_length && frame.conflicts == nullptr &&
         is_fusible_keyed_spec(header.anchor, header.spec);
}

Duration KeyedFusionPlanner::estimate_call_time(const Frame& frame) const {
  const AnchorTable::Anchor* anchor = graph_.get_anchors().find_anchor(frame.header.anchor);
  return anchor != nullptr && anchor->attachment.run_time_ns > 0
             ? Duration(anchor->attachment.run_time_ns)
             : microthreads_[frame.header.spec.microthread].call_time;
}

size_t KeyedFusionPlanner::get_max_anchor_count(uint32_t worker_count) const {
  const size_t step_task_count = worker_count > 1 ? worker_count * parameters::fused_task_count_per_step : 1;
  return std::min(1 + (graph_.get_anchors().get_live_count() - 1) / step_task_count, kMaxFrameCount);
}

size_t KeyedFusionPlanner::get_max_input_bytes() const {
  return platform_.is_under_memory_pressure() ? kMaxInputBytesUnderPressure : kMaxInputBytes;
}

std::vector<Frame*> KeyedFusionPlanner::select_siblings(const Frame& leader, uint32_t worker_count) const {
  std::vector<Frame*> frames;
  bool has_border_frame = !leader.is_interior && graph_.is_coupled();
  std::optional<size_t> border_end;
  Duration interior_time{};
  size_t remaining_visit_count = kMaxFrameCount * worker_count;
  graph_.get_ready_queue().visit_keyed_frames(leader.header.anchor.low, [&](Frame& frame) {
    if (frame.header.spec.microthread == leader.header.spec.microthread &&
        frame.depth - leader.depth < kMaxDepthOffset && is_fusible(frame)) {
      if (has_border_frame && frame.is_interior) {
        border_end = border_end.value_or(frames.size());
        interior_time += estimate_call_time(frame);
      }
      frames.push_back(&frame);
      has_border_frame = has_border_frame || (!frame.is_interior && graph_.is_coupled());
    }
    return --remaining_visit_count > 0 && interior_time < parameters::min_interior_task_time;
  });
  if (border_end && interior_time >= parameters::min_interior_task_time) {
    frames.resize(*border_end);
  }
  // Each worker runs one task, and can hold one more.
  const size_t share_count = worker_count - task_count_ % worker_count;
  const size_t max_count = std::min(frames.size() / share_count, get_max_anchor_count(worker_count) - 1);
  const size_t max_bytes = get_max_input_bytes();
  const auto count_bytes = [this](const Frame& frame) {
    return frame.byte_count + graph_.get_placement().get_body_size(frame.header.anchor);
  };
  Duration run_time = estimate_call_time(leader);
  size_t byte_count = count_bytes(leader);
  size_t count = 0;
  for (; count < max_count; ++count) {
    run_time += estimate_call_time(*frames[count]);
    byte_count += count_bytes(*frames[count]);
    if (run_time > get_max_task_time() || byte_count > max_bytes) {
      break;
    }
  }
  frames.resize(count);
  return frames;
}

const Frame* KeyedFusionPlanner::find_waiting_frame(const Frame& leader, const ItemId& anchor) const {
  const AnchorTable::Anchor* entry = graph_.get_anchors().find_anchor(anchor);
  if (entry == nullptr || entry->waiting_frames.empty() || graph_.is_anchor_held(anchor) ||
      entry->waiting_frames.size() != graph_.get_anchors().get_frame_count(anchor)) {
    return nullptr;
  }
  const Frame* frame = graph_.find_frame(*entry->waiting_frames.begin());
  return frame->header.spec.microthread == leader.header.spec.microthread && is_fusible(*frame) ? frame : nullptr;
}

void KeyedFusionPlanner::add_idle_neighbours(const Frame& leader, uint32_t worker_count, std::vector<ItemId>& anchors,
                                             absl::FunctionRef<bool(const Frame&)> offer_frame) const {
  const size_t byte_count = leader.byte_count + graph_.get_placement().get_body_size(leader.header.anchor);
  const size_t max_count =
      std::min({2 * get_max_anchor_count(worker_count), kMaxFrameCount, get_max_input_bytes() / (byte_count + 1),
                static_cast<size_t>(get_max_task_time() / (kMinStepCount * estimate_call_time(leader) + Duration(1)))});
  absl::flat_hash_set<ItemId> visited(anchors.begin(), anchors.end());
  for (size_t position = 0; position < anchors.size(); ++position) {
    const AnchorTable::Anchor* entry = graph_.get_anchors().find_anchor(anchors[position]);
    for (const uint64_t index :
         entry != nullptr ? std::span(entry->attachment.neighbour_indexes) : std::span<const uint64_t>()) {
      if (anchors.size() >= max_count) {
        return;
      }
      const ItemId neighbour = get_sibling(anchors[position], index);
      const Frame* frame = visited.insert(neighbour).second ? find_waiting_frame(leader, neighbour) : nullptr;
      if (frame != nullptr && offer_frame(*frame)) {
        anchors.push_back(neighbour);
      }
    }
  }
}

void KeyedFusionPlanner::add_waiting_frames(const Frame& leader, const ItemId& anchor, FusionPlan& plan) const {
  const AnchorTable::Anchor* entry = graph_.get_anchors().find_anchor(anchor);
  if (entry == nullptr || entry->waiting_frames.size() > kMaxWaitingFrameCountPerAnchor) {
    return;
  }
  for (const FrameId& id : entry->waiting_frames) {
    if (const Frame& frame = *graph_.find_frame(id); frame.header.spec.microthread == leader.header.spec.microthread &&
                                                     frame.depth < leader.depth + kMaxDepthOffset &&
                                                     is_fusible(frame)) {
      plan.keyed_frames.push_back(make_fused_frame(frame, leader.depth));
    }
  }
}

std::optional<KeyedFusionPlanner::Plan> KeyedFusionPlanner::plan_task(const Frame& leader, uint32_t worker_count,
                                                                      Transaction& transaction) {
  const Duration max_time = get_max_task_time();
  if (!is_fusible(leader) || worker_count == 0 ||
      estimate_call_time(leader) >=
          std::min(max_time / 2, platform_.limits->max_keyed_fusion_time / parameters::fused_call_time_divisor)) {
    return std::nullopt;
  }
  const uint32_t microthread = leader.header.spec.microthread;
  const std::vector<Frame*> candidates = select_siblings(leader, worker_count);
  const bool is_chain = microthreads_[microthread].is_chain;
  Plan plan{{get_microthread_bit(microthread), static_cast<uint64_t>(max_time.count()), kMaxCallCount}};
  ReadOffers reads(transaction, plan.fusion, graph_.get_placement());
  if ((candidates.empty() && !is_chain && graph_.is_coupled()) || !reads.offer_reads(leader)) {
    return std::nullopt;
  }
  const auto offer_frame = [&](const Frame& frame) {
    const ItemId& anchor = frame.header.anchor;
    return !reads.contains(anchor) && reads.offer_reads(frame) && transaction.offer_write(anchor, plan.anchors);
  };
  std::vector<ItemId> anchors{leader.header.anchor};
  std::vector<FusedFrame>& frames = plan.fusion.keyed_frames;
  frames.reserve(2 * (1 + candidates.size()));
  frames.push_back(make_fused_frame(leader, leader.depth));
  ReadyQueue& queue = graph_.get_ready_queue();
  for (Frame* frame : candidates) {
    if (offer_frame(*frame)) {
      queue.take_keyed_frame(*frame);
      plan.siblings.push_back(frame);
      anchors.push_back(frame->header.anchor);
      frames.push_back(make_fused_frame(*frame, leader.depth));
    }
  }
  if (!graph_.is_coupled()) {
    add_idle_neighbours(leader, worker_count, anchors, offer_frame);
  }
  if (anchors.size() == 1 && !is_chain) {
    return std::nullopt;
  }
  for (const ItemId& anchor : anchors) {
    add_waiting_frames(leader, anchor, plan.fusion);
  }
  ++task_count_;
  has_left_frames_ = queue.has_keyed_frame(leader.header.anchor.low);
  return plan;
}

void KeyedFusionPlanner::record_result(const Frame& frame, const TaskResult& result, bool has_requested_access) {
  const FrameHeader& header = frame.header;
  if (header.spec.microthread >= microthreads_.size() || !is_fusible_keyed_spec(header.anchor, header.spec)) {
    return;
  }
  Microthread& microthread = microthreads_[header.spec.microthread];
  credit_ =
      std::min(credit_ + parameters::fusion_gain_per_call * static_cast<int64_t>(result.get_call_count()), kMaxCredit);
  const Duration call_time(result.run_time_ns / result.get_call_count());
  microthread.call_time = microthread.call_time == Duration() ? call_time : (7 * microthread.call_time + call_time) / 8;
  if (result.has_keyed_fusion() ? result.fusion.has_omitted_call
                                : has_requested_access || !has_fusible_keyed_effects(header.anchor, result)) {
    record_failure(header.spec.microthread);
  } else if (!result.has_keyed_fusion()) {
    ++microthread.series_length;
    microthread.is_chain = std::ranges::count_if(result.keyed_tokens, [&header](const KeyedToken& token) {
                             return token.anchor == header.anchor && token.spec.microthread == header.spec.microthread;
                           }) >= header.spec.slot_count;
  } else if (microthread.fused_call_count < kRecoveryRatio * microthread.required_length) {
    microthread.fused_call_count += result.get_call_count();
  } else {
    microthread.required_length = std::max<uint64_t>(microthread.required_length / 2, kMinSeriesLength);
    microthread.fused_call_count = 0;
  }
}

void KeyedFusionPlanner::record_failure(uint32_t microthread) {
  Microthread& state = microthreads_.at(microthread);
  // All tiles of a step often have the same irregularity, which counts once.
  if (std::exchange(state.series_length, 0) >= state.required_length) {
    state.required_length = std::min(2 * state.required_length, kMaxSeriesLength);
  }
  state.fused_call_count = 0;
}

}  // namespace neap
