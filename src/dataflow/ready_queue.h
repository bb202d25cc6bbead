#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <tuple>
#include <vector>

#include "dataflow/frame.h"

namespace neap {

/// The ready frames of one attempt in one shard, in the order in which they run there:
///   1. updates and joins, oldest first: others wait for them, and they release memory;
///   2. keyed frames, shallowest first, so that no tile falls behind its neighbours;
///   3. spawned frames, newest first: depth-first order bounds their number and leaves the large subtrees to thieves.
class ReadyQueue {
 public:
  struct KeyedOrder {
    bool operator()(const Frame* left, const Frame* right) const {
      return std::tie(left->depth, left->header.anchor, left->header.id) <
             std::tie(right->depth, right->header.anchor, right->header.id);
    }
  };
  using KeyedFrames = absl::btree_set<Frame*, KeyedOrder>;

  void push_frame(Frame& frame);
  /// The queue is not empty.
  Frame& pop_frame();
  size_t size() const { return updates_.size() + joins_.size() + keyed_.size() + spawned_.size(); }
  bool empty() const { return size() == 0; }

  /// Returns the continuation frame that a thief would get first, or null.
  const Frame* get_oldest_continuation() const;
  size_t get_continuation_count() const { return joins_.size() + spawned_.size(); }
  /// Removes about half of the work that the continuation frames stand for.
  std::vector<Frame*> take_continuation_share();

  const KeyedFrames& get_keyed_frames() const { return keyed_; }
  void erase_keyed_frame(Frame& frame) { keyed_.erase(&frame); }

 private:
  std::deque<Frame*> updates_;
  std::deque<Frame*> joins_;
  KeyedFrames keyed_;
  std::deque<Frame*> spawned_;
};

}  // namespace neap
