#include "execution/frames/ready_queue.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "execution/frames/read_router.h"
#include "parameters/execution.h"

namespace neap {
namespace {

/// A longer queue may be a backlog of similar frames instead of the stack of a recursion.
constexpr size_t kMaxRecursionStackSize = 64;
constexpr ptrdiff_t kConsumerSearchLength = 16;
/// Consumers overtake only this many other frames, which they might otherwise turn into the next backlog.
constexpr size_t kMaxOvertakenCount = 16;
constexpr size_t kMinBurstSiblingCount = 3;
/// Among more siblings, one that stands for little work leaves under 1% of the pool idle.
constexpr ptrdiff_t kMaxFilteredSiblingCount = 100;
constexpr size_t kMaxAwaitedSearchSize = 256;
constexpr size_t kMinJoinBacklogSize = 5;
constexpr Duration kMaxQuickSplitTime = std::chrono::microseconds(200);
constexpr Duration kMinLongTaskTime = std::chrono::milliseconds(2);
/// Quick splits run first below this many spawned frames, and for this many tasks after a long one.
constexpr size_t kMaxEarlySplitCount = 48;
/// Up to this many chains of spawned frames take turns, so that the last ones of a pool end together.
constexpr size_t kMaxChainCount = 8;
constexpr uint64_t kMaxChainLead = 8;
/// Bounds the searches in the stack of a recursion, for a frame that cannot wait and for the largest subtrees.
constexpr ptrdiff_t kMaxUrgentSearchLength = 256;

/// Removes every second one of the oldest frames. Many short tasks in flight give a recursion a long queue too, and
/// its oldest quarter would be nearly all of the work.
std::vector<Frame*> take_alternate_frames(std::deque<Frame*>& frames, size_t count) {
  std::vector<Frame*> share(count);
  for (size_t index = 0; index < count; ++index) {
    share[index] = std::exchange(frames[2 * index], nullptr);
  }
  std::erase(frames, nullptr);
  return share;
}

/// Makes the frames that were sent here for one shared item adjacent, so that a thief fetches few items for many.
void group_by_shared_reads(std::deque<Frame*>& frames) {
  const auto hash_reads = [](const Frame* frame) {
    return frame->is_at_home ? hash_shared_reads(frame->header.spec) : 0;
  };
  if (!frames.empty() && (hash_reads(frames.front()) != 0 || hash_reads(frames.back()) != 0) &&
      !std::ranges::is_sorted(frames, {}, hash_reads)) {
    std::ranges::stable_sort(frames, {}, hash_reads);
  }
}

}  // namespace

ReadyQueue::KeyedFrames::key_type ReadyQueue::make_key(const Frame& frame) const {
  const ItemId& anchor = frame.header.anchor;
  const bool is_deferred = is_deferred_[frame.header.spec.microthread % is_deferred_.size()];
  return {anchor.low, frame.depth + (is_deferred ? parameters::keyed_lookahead_depth : 0), frame.is_interior,
          anchor.index, frame.header.id};
}

bool ReadyQueue::take_keyed_frame(const Frame& frame) {
  if (keyed_.erase(make_key(frame)) == 0) {
    return false;
  }
  collection_turns_.erase(std::ranges::find(collection_turns_, frame.header.anchor.low));
  return true;
}

void ReadyQueue::push_frame(Frame& frame) {
  if (frame.header.kind == FrameKind::kKeyed) {
    keyed_[make_key(frame)] = &frame;
    collection_turns_.push_back(frame.header.anchor.low);
  } else if (frame.header.kind == FrameKind::kUpdate) {
    updates_.push_frame(frame);
  } else if (frame.header.kind == FrameKind::kFree) {
    frees_.push_back(&frame);
  } else {
    (frame.slots.empty() ? spawned_ : joins_).push_back(&frame);
    has_new_interval_ |= frame.header.pool_interval.length > 0;
  }
}

void ReadyQueue::record_receivers(size_t microthread_index, const TaskResult& result) {
  const auto is_for_first_anchor = [&](const KeyedToken& token) {
    return token.anchor == result.keyed_tokens[0].anchor;
  };
  feeds_others_[microthread_index] = feeds_others_[microthread_index] || !result.frames.empty() ||
                                     !result.tokens.empty() ||
                                     !std::ranges::all_of(result.keyed_tokens, is_for_first_anchor);
  if (is_deferred_[microthread_index] == feeds_others_[microthread_index]) {
    is_deferred_.flip(microthread_index);
    for (const auto& [key, frame] : std::exchange(keyed_, {})) {
      keyed_[make_key(*frame)] = frame;
    }
  }
}

void ReadyQueue::record_task(uint32_t microthread, const TaskResult& result) {
  if (result.is_fused()) {  // Its net effects say nothing about `microthread`.
    entry_split_count_ = 0;
    tasks_since_long_task_ += result.get_call_count();
    tasks_since_long_leaf_ += result.get_call_count();
    return;
  }
  const size_t index = microthread % is_producer_.size();
  const Duration run_time(result.run_time_ns);
  record_receivers(index, result);
  is_producer_[index] = result.frames.size() + result.keyed_tokens.size() > 1;
  is_quick_split_[index] =
      result.frames.size() > 1 && result.writes.empty() && result.keyed_tokens.empty() && run_time < kMaxQuickSplitTime;
  const auto can_wait = [this](const NewFrame& frame) { return can_wait_[frame.spec.microthread % can_wait_.size()]; };
  can_wait_[index] =
      result.keyed_tokens.empty() && (run_time > kMaxQuickSplitTime || std::ranges::any_of(result.frames, can_wait));
  const bool is_entry_split =
      microthread == abi::kEntryMicrothread || (entry_split_count_ > 0 && is_quick_split_[index]);
  entry_split_count_ = is_entry_split ? entry_split_count_ + 1 : 0;
  tasks_since_long_task_ = run_time > kMinLongTaskTime ? 0 : tasks_since_long_task_ + 1;
  // A task that writes or frees items is no leaf: its run time leaves out the transfer of their bodies.
  if (run_time > kMinLongTaskTime && result.frames.empty() && result.writes.empty() && result.keyed_tokens.empty() &&
      result.followers.empty()) {
    leaf_time_ = tasks_since_long_leaf_ < kMaxEarlySplitCount ? (7 * leaf_time_ + run_time) / 8 : run_time;
    leaf_microthread_ = microthread;
    tasks_since_long_leaf_ = 0;
  } else {
    ++tasks_since_long_leaf_;
  }
}

Duration ReadyQueue::get_leaf_time() const {
  const auto is_producer = [this](const Frame* frame) {
    return is_producer_[frame->header.spec.microthread % is_producer_.size()];
  };
  // In depth-first order, the frames that stand for subtrees are the oldest.
  return tasks_since_long_leaf_ < kMaxEarlySplitCount &&
                 std::ranges::none_of(spawned_ | std::views::take(kMaxRecursionStackSize), is_producer)
             ? leaf_time_
             : Duration();
}

std::vector<Frame*> ReadyQueue::take_leaves(size_t max_count) {
  group_by_shared_reads(spawned_);
  const auto end = spawned_.begin() + static_cast<ptrdiff_t>(std::min(max_count, spawned_.size()));
  std::vector<Frame*> leaves(spawned_.begin(), end);
  spawned_.erase(spawned_.begin(), end);
  return leaves;
}

Frame* ReadyQueue::take_spawned_frame(const std::bitset<256>& microthreads, ptrdiff_t search_length) {
  const auto end = spawned_.rbegin() + std::min(std::ssize(spawned_), search_length);
  const auto found = std::find_if(spawned_.rbegin(), end, [&microthreads](const Frame* frame) {
    return microthreads[frame->header.spec.microthread % microthreads.size()];
  });
  if (found == end) {
    return nullptr;
  }
  Frame* frame = *found;
  spawned_.erase(std::next(found).base());
  return frame;
}

Frame* ReadyQueue::take_newest_spawned_frame(absl::FunctionRef<bool(const Frame&)> is_accepted) {
  Frame* frame = !spawned_.empty() && is_accepted(*spawned_.back()) ? spawned_.back() : nullptr;
  if (frame != nullptr) {
    spawned_.pop_back();
  }
  return frame;
}

Frame* ReadyQueue::take_awaited_frame(uint64_t microthreads) {
  if (microthreads == 0 || size() > kMaxAwaitedSearchSize) {
    return nullptr;
  }
  const auto is_selected = [microthreads](const Frame* frame) {
    return (microthreads & get_microthread_bit(frame->header.spec.microthread)) != 0;
  };
  Frame* frame = nullptr;
  if (const auto keyed = std::ranges::find_if(keyed_, is_selected, &KeyedFrames::value_type::second);
      keyed != keyed_.end()) {
    frame = keyed->second;
    take_keyed_frame(*frame);
  } else if (const auto join = std::ranges::find_if(joins_, is_selected); join != joins_.end()) {
    frame = *join;
    joins_.erase(join);
  }
  return frame;
}

Frame* ReadyQueue::take_quick_split() {
  return tasks_since_long_task_ < kMaxEarlySplitCount && spawned_.size() < kMaxEarlySplitCount
             ? take_spawned_frame(is_quick_split_, kMaxEarlySplitCount)
             : nullptr;
}

Frame& ReadyQueue::pop_keyed_frame() {
  while (!has_keyed_frame(collection_turns_.front())) {
    collection_turns_.pop_front();
  }
  const auto first = find_keyed_frame(collection_turns_.front());
  Frame& frame = *first->second;
  if (Frame* spawned =
          std::exchange(frame.is_step, false) ? take_spawned_frame(~can_wait_, kMaxUrgentSearchLength) : nullptr) {
    return *spawned;
  }
  collection_turns_.pop_front();
  keyed_.erase(first);
  return frame;
}

bool ReadyQueue::is_oldest_an_outlier() const {
  return tasks_since_long_leaf_ == 0 && spawned_.size() > 1 && get_leaf_time() > Duration() &&
         spawned_[0]->header.spec.microthread != leaf_microthread_ &&
         spawned_[1]->header.spec.microthread == leaf_microthread_;
}

Frame& ReadyQueue::pop_spawned_frame() {
  auto next = std::prev(spawned_.end());
  if (spawned_.size() <= kMaxChainCount) {
    // The stack of a recursion has a frame for about each level.
    const auto shallowest = std::ranges::min_element(spawned_, {}, &Frame::depth);
    // A frame that only reads may be about to free a temporary item, which would be replicated if it had to wait.
    const std::vector<abi::Access>& accesses = (*next)->header.spec.accesses;
    const bool is_reader = !accesses.empty() && std::ranges::none_of(accesses, abi::is_write, &abi::Access::mode);
    const uint64_t max_lead = spawned_.size() + (is_reader ? 4 : 1) * kMaxChainLead;
    next = (*next)->depth > (*shallowest)->depth + max_lead ? shallowest : next;
  }
  Frame& frame = **next;
  spawned_.erase(next);
  return frame;
}

Frame& ReadyQueue::pop_frame() {
  if (Frame* consumer = spawned_.size() > max_spawned_count_ && size() - spawned_.size() < kMaxOvertakenCount
                            ? take_spawned_frame(~is_producer_, kConsumerSearchLength)
                            : nullptr) {
    return *consumer;
  }
  Frame* frame = nullptr;
  if (updates_.size() > 0) {
    frame = &updates_.pop_frame();
  } else if (!joins_.empty() && !should_finish_join()) {
    frame = joins_.front();
    joins_.pop_front();
  } else if (!keyed_.empty()) {
    frame = &pop_keyed_frame();
  } else if (is_oldest_an_outlier()) {
    frame = spawned_.front();
    spawned_.pop_front();
  } else if (tasks_since_long_leaf_ < kMaxEarlySplitCount) {
    frame = take_spawned_frame(~can_wait_, kMaxUrgentSearchLength);
  }
  frame = frame != nullptr ? frame : take_quick_split();
  return frame != nullptr ? *frame : pop_spawned_frame();
}

ReadyQueue::KeyedFrames::const_iterator ReadyQueue::find_keyed_frame(uint64_t collection) const {
  const auto first = keyed_.lower_bound({collection, 0, false, 0, {}});
  return first != keyed_.end() && std::get<0>(first->first) == collection ? first : keyed_.end();
}

void ReadyQueue::visit_keyed_frames(uint64_t collection, absl::FunctionRef<bool(Frame&)> visit_frame) const {
  for (auto entry = find_keyed_frame(collection);
       entry != keyed_.end() && std::get<0>(entry->first) == collection && visit_frame(*entry->second); ++entry) {
  }
}

std::vector<Frame*> ReadyQueue::take_keyed_frames(std::span<const ItemId> anchors) {
  const absl::flat_hash_set<ItemId> anchor_set(anchors.begin(), anchors.end());
  std::vector<Frame*> frames;
  for (auto entry = keyed_.begin(); entry != keyed_.end();) {
    if (anchor_set.contains(entry->second->header.anchor)) {
      frames.push_back(entry->second);
      entry = keyed_.erase(entry);
    } else {
      ++entry;
    }
  }
  return frames;
}

bool ReadyQueue::has_burst() const {
  return spawned_.size() >= kMinBurstSiblingCount && !spawned_.front()->is_at_home &&
         spawned_[kMinBurstSiblingCount - 1]->depth == spawned_.front()->depth;
}

void ReadyQueue::assign_intervals(PoolInterval interval) {
  for (auto frame = spawned_.begin(); frame != spawned_.end();) {
    const auto end =
        std::find_if(frame, spawned_.end(), [&](const Frame* other) { return other->depth != (*frame)->depth; });
    // A few siblings of another microthread are not parts of the same loop, so they stay here.
    const auto is_similar = [microthread = (*(frame + (end - frame) / 2))->header.spec.microthread](
                                const Frame* other) { return other->header.spec.microthread == microthread; };
    const ptrdiff_t similar_count = std::count_if(frame, end, is_similar);
    const bool are_all_spread = end - frame > kMaxFilteredSiblingCount || 4 * similar_count < 3 * (end - frame);
    // The newer frames descend from one further sibling, which has already run.
    IntervalDivider divider(interval, (are_all_spread ? end - frame : similar_count) + (end == spawned_.end() ? 0 : 1));
    for (; frame != end; ++frame) {
      if ((are_all_spread || is_similar(*frame)) && !(*frame)->is_at_home) {
        (*frame)->header.pool_interval = divider.take_last_interval();
      }
    }
    interval = divider.take_last_interval();
  }
  has_new_interval_ = true;
}

void ReadyQueue::take_spread_frames(absl::FunctionRef<bool(Frame&)> take_frame) {
  has_new_interval_ = false;
  std::erase_if(spawned_, [&](Frame* frame) { return frame->header.pool_interval.length > 0 && take_frame(*frame); });
}

bool ReadyQueue::is_oldest_a_join() const {
  return spawned_.empty() || (!joins_.empty() && joins_.front()->ready_time < spawned_.front()->ready_time);
}

bool ReadyQueue::should_finish_join() const {
  return joins_.size() >= kMinJoinBacklogSize && keyed_.empty() && !spawned_.empty() &&
         spawned_.back()->ready_time > joins_.back()->ready_time;
}

const Frame* ReadyQueue::get_oldest_continuation() const {
  const auto& frames = is_oldest_a_join() ? joins_ : spawned_;
  return frames.empty() ? nullptr : frames.front();
}

std::vector<Frame*> ReadyQueue::take_continuation_share() {
  auto& frames = is_oldest_a_join() ? joins_ : spawned_;
  if (&frames == &spawned_ && tasks_since_long_leaf_ < kMaxEarlySplitCount) {
    // Quick splits and steals have put large subtrees above older leaves.
    const auto get_rank = [this](const Frame* frame) {
      return is_producer_[frame->header.spec.microthread % is_producer_.size()] ? frame->depth : UINT64_MAX;
    };
    std::ranges::stable_sort(frames.begin(), frames.begin() + std::min(std::ssize(frames), kMaxUrgentSearchLength), {},
                             get_rank);
    if (get_rank(frames.front()) == UINT64_MAX && frames.size() <= kMaxRecursionStackSize) {
      return take_leaves((frames.size() + 1) / 2);
    }
  }
  group_by_shared_reads(frames);
  // In a recursion, the siblings at the bottom of the stack are as much work as all that is above them.
  const auto is_sibling = [&frames](const Frame* frame) { return frame->depth == frames.front()->depth; };
  const ptrdiff_t count = (std::ranges::find_if_not(frames, is_sibling) - frames.begin() + 1) / 2;
  if (frames.size() > kMaxRecursionStackSize && count < std::ssize(frames) / 4) {
    return take_alternate_frames(frames, frames.size() / 4);
  }
  std::vector<Frame*> share(frames.begin(), frames.begin() + count);
  frames.erase(frames.begin(), frames.begin() + count);
  return share;
}

}  // namespace neap
