#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <bitset>
#include <deque>
#include <tuple>
#include <vector>

#include "execution/frames/update_queue.h"

namespace neap {

/// The ready frames of one attempt in one shard, in the order in which they run there:
///   1. updates and joins, oldest first: others wait for them, and they release memory;
///   2. keyed frames: collections take turns, and in each the shallowest is first, so that no tile falls behind.
///      A frame that feeds only its own anchor counts as a little deeper, so the critical path runs ahead of the bulk.
///      Of one depth, those that feed other shards are first. Each step of a stencil lets one spawned frame
///      overtake it, if that may be about to create a tile;
///   3. spawned frames, newest first: depth-first order bounds their number and leaves the large subtrees to thieves.
///      Among long leaves, one that may be about to create a tile is first, since a whole stencil may wait for it.
/// Above `max_spawned_count` spawned frames, one that does not increase their number runs first. Among a few
/// long tasks, a quick split runs first, since the load that it stands for is otherwise hidden from thieves.
/// So does a single frame of another microthread below a backlog of leaves, whose commit may have to wait.
class ReadyQueue {
 public:
  explicit ReadyQueue(size_t max_spawned_count = SIZE_MAX) : max_spawned_count_(max_spawned_count) {}

  void record_task(uint32_t microthread, const TaskResult& result);
  void push_frame(Frame& frame);
  /// The queue is not empty.
  Frame& pop_frame();
  /// Removes a keyed frame or a join whose microthread has its bit in `microthreads`, or returns null. It takes nothing
  /// from a long queue, which that frame might lengthen.
  Frame* take_awaited_frame(uint64_t microthreads);
  /// Removes the newest spawned frame if it satisfies `is_accepted`, and otherwise returns null.
  Frame* take_newest_spawned_frame(absl::FunctionRef<bool(const Frame&)> is_accepted);
  const Frame* get_newest_spawned_frame() const { return spawned_.empty() ? nullptr : spawned_.back(); }
  size_t size() const { return updates_.size() + joins_.size() + keyed_.size() + spawned_.size(); }
  bool empty() const { return size() == 0; }

  /// Frames of kind kFree need no worker, so size() and pop_frame() ignore them.
  std::deque<Frame*>& get_frees() { return frees_; }
  UpdateQueue& get_updates() { return updates_; }

  /// Returns the continuation frame that a thief would get first, or null.
  const Frame* get_oldest_continuation() const;
  size_t get_continuation_count() const { return joins_.size() + spawned_.size(); }
  /// Removes about half of the work that the continuation frames stand for.
  std::vector<Frame*> take_continuation_share();
  /// Returns the run time of a spawned frame if they are long tasks that spawn nothing (leaves), and otherwise 0.
  Duration get_leaf_time() const;
  /// Removes up to `max_count` of the oldest spawned frames.
  std::vector<Frame*> take_leaves(size_t max_count);

  // For the Spreader.
  /// Returns whether the oldest spawned frames are so many siblings that halving would be slow to spread them.
  bool has_burst() const;
  /// Returns whether the entry task and at least one more have run here, and all have only spawned. The tree is then
  /// still the plain stack that assign_intervals() divides exactly. Several workers would take the entry's frames
  /// out of that stack at once, so for them the entry task suffices.
  bool is_splitting_entry(uint32_t worker_count) const { return entry_split_count_ >= (worker_count > 1 ? 1 : 2); }
  /// Divides `interval` among the spawned frames, taking them for the stack of a regular recursion.
  void assign_intervals(PoolInterval interval);
  /// Returns whether a frame has got an interval, or arrived with one, since take_spread_frames().
  bool has_new_interval() const { return has_new_interval_; }
  /// Removes the spawned frames that have an interval and for which `take_frame` returns true.
  void take_spread_frames(absl::FunctionRef<bool(Frame&)> take_frame);

  /// `collection` is the low word of the anchors' id.
  bool has_keyed_frame(uint64_t collection) const { return find_keyed_frame(collection) != keyed_.end(); }
  /// Calls `visit_frame` for the keyed frames of `collection`, in their order, until it returns false.
  void visit_keyed_frames(uint64_t collection, absl::FunctionRef<bool(Frame&)> visit_frame) const;
  /// Returns false if `frame` is not in the queue.
  bool take_keyed_frame(const Frame& frame);
  /// Returns the depth of the next keyed frame of the first collection, or 0 if there is none.
  uint64_t get_keyed_depth() const { return keyed_.empty() ? 0 : keyed_.begin()->second->depth; }
  /// Removes the keyed frames whose anchor is in `anchors`.
  std::vector<Frame*> take_keyed_frames(std::span<const ItemId> anchors);

 private:
  /// By collection, depth, Frame::is_interior, index and frame id.
  using KeyedFrames = absl::btree_map<std::tuple<uint64_t, uint64_t, bool, uint64_t, FrameId>, Frame*>;

  KeyedFrames::key_type make_key(const Frame& frame) const;
  void record_receivers(size_t microthread_index, const TaskResult& result);
  KeyedFrames::const_iterator find_keyed_frame(uint64_t collection) const;
  /// Thieves get a backlog of joins before the frames that those spawn, whose tokens would all come back here.
  bool is_oldest_a_join() const;
  /// Returns whether a spawned frame is newer than a backlog of joins. It runs first, so that the joins stay stealable.
  bool should_finish_join() const;

  std::deque<Frame*> frees_;
  /// Removes the newest of the last `search_length` spawned frames whose microthread is in `microthreads`, or returns
  /// null.
  Frame* take_spawned_frame(const std::bitset<256>& microthreads, ptrdiff_t search_length);
  Frame* take_quick_split();
  /// Returns the next keyed frame, or a spawned one that overtakes it.
  Frame& pop_keyed_frame();
  /// Returns the newest spawned frame, unless it belongs to a chain that is far ahead of another.
  Frame& pop_spawned_frame();
  bool is_oldest_an_outlier() const;

  size_t max_spawned_count_;
  std::bitset<256> is_producer_;     ///< By microthread modulo its size: whether the last task fed several frames.
  std::bitset<256> is_quick_split_;  ///< Likewise: whether that task was also short and wrote nothing.
  std::bitset<256> can_wait_;        ///< Likewise: whether it sent no keyed token, and was long or spawned such a task.
  std::bitset<256> feeds_others_;    ///< Likewise: whether any task fed a continuation frame, or several anchors.
  std::bitset<256> is_deferred_;     ///< Likewise: whether tasks have run, and none did that.
  uint64_t tasks_since_long_task_ = 0;
  uint64_t tasks_since_long_leaf_ = UINT32_MAX;
  uint32_t leaf_microthread_ = 0;
  Duration leaf_time_{};  ///< A moving average.
  uint64_t entry_split_count_ = 0;
  UpdateQueue updates_;
  std::deque<Frame*> joins_;
  KeyedFrames keyed_;
  /// One entry for each keyed frame pushed, so a collection's share of the turns is its share of the frames.
  std::deque<uint64_t> collection_turns_;
  std::deque<Frame*> spawned_;
  bool has_new_interval_ = false;
};

}  // namespace neap
