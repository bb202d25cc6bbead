// Decides which frames run as a fused task (see FusionPlan), and with which siblings and items.
//
// A microthread qualifies after a series of separate tasks that were short and had only effects that a fused task
// permits. A slow task, or slow calls in two successive fused tasks, start a new series. One with other effects, and a
// fused task that fails, also double the length of the series, so the cause of a failure soon runs alone. The number of
// calls in a task starts low, and doubles with each success.
#pragma once

#include "execution/frames/ready_queue.h"
#include "memory/transaction.h"

namespace neap {

/// All of it is soft state.
class FusionPlanner {
 public:
  explicit FusionPlanner(Duration max_call_time) : max_call_ns_(max_call_time.count()) {}

  bool is_fusible(const Frame& frame) const;
  /// Notes the declared reads of a frame that starts to run, as candidates for later plans.
  void record_reads(const Frame& frame);
  /// Fills `task.fusion` unless a read of `leader`, which is_fusible(), has been revoked. Returns the siblings, which
  /// it takes from `queue`.
  std::vector<Frame*> plan_task(const Frame& leader, size_t worker_count, ReadyQueue& queue, Transaction& transaction,
                                Task& task);

  void record_result(const Frame& frame, const TaskResult& result, bool has_requested_access, TimePoint now);
  void record_failure();

  /// Returns what it costs to move fused frames: a thief fetches their sources, and replicates and returns its deltas.
  Duration get_sharing_cost(TimePoint now) const { return now < cost_expiry_time_ ? sharing_cost_ : Duration(); }

 private:
  static constexpr uint32_t kInitialCallCount = 2;

  struct Series {
    uint32_t length = 0;
    uint32_t required_length = 16;
  };

  void restart_series(uint64_t microthreads, bool is_doubled);
  void record_read(const ItemId& item);

  uint64_t max_call_ns_;
  uint32_t max_call_count_ = kInitialCallCount;
  std::array<Series, 64> series_;  ///< By microthread.
  uint64_t fusible_microthreads_ = 0;
  uint64_t slow_microthreads_ = 0;    ///< Of the last fused task.
  std::vector<ItemId> recent_reads_;  ///< The most recent is last.
  size_t last_sibling_count_ = 0;
  Duration sharing_cost_{};
  TimePoint cost_expiry_time_ = TimePoint::min();
};

}  // namespace neap
