// Short sibling frames that only read and accumulate run as one task, so that the worker merges their deltas and the
// site receives one delta for each item instead of one for each frame.
//
// The frames have the same microthread and depth, and none reads an item that the batch changes. The depth rule
// therefore treats the leader's commit of the merged deltas exactly like the separate commits. Failures are as in
// update_queue.h.
#pragma once

#include "dataflow/frames/ready_queue.h"
#include "memory/transaction.h"

namespace neap {

inline Accessor get_accessor(const Frame& frame) {
  return {frame.depth, frame.header.id.low | 1U, frame.header.spec.microthread};
}

std::vector<Buffer> list_slot_values(const Frame& frame);

/// Returns whether a spawned frame declares an accumulation, and otherwise only reads of items that are not named.
bool is_accumulating(const FrameHeader& header);

/// Returns whether `result`, of a frame that is_accumulating(), would have been legal in a batch.
bool is_mergeable(const FrameHeader& header, const TaskResult& result);

/// Takes up to `max_count` followers of `leader` whose reads need no wait from `queue`, and adds their calls to `task`.
std::vector<Frame*> take_accumulating_followers(const Frame& leader, size_t max_count, ReadyQueue& queue,
                                                const ProgramMemory& memory, Task& task);

/// Estimates what it costs to move batched frames: a thief fetches their sources, and replicates and returns its
/// deltas.
class SharingCostEstimator {
 public:
  void record_batch(const TaskResult& result, TimePoint now);
  Duration get_cost(TimePoint now) const { return now < expiry_time_ ? cost_ : Duration(); }

 private:
  Duration cost_{};
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace neap
