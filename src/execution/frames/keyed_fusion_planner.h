// Decides which keyed frames run as one fused task (worker/keyed_fusion.h).
//
// A task takes the ready frames of its leader's collection and microthread, in the order of the ready queue:
//   - It ends before the first interior frame that follows a border frame, so that the tokens for other shards travel
//     while the interior runs. An interior that is too short for a task of its own is included.
//   - It takes one worker's share of them, and no more than fit in SiteLimits::max_keyed_fusion_time.
//   - It also gets the frames that wait on the same anchors, which its calls may complete.
//   - If no other shard waits for it, it also gets neighbouring anchors that have only waiting frames. Tiles that are a
//     step apart would otherwise take turns for ever, and no task would run a second step.
// While a site's only worker has such a task, frames that become ready are not queued one by one, but wait for its end.
// Several workers would idle for that (journal/keyed-fusion.md).
//
// A task delays the tokens of its first calls, so workers may idle that separate tasks would keep busy. Each call earns
// a credit, the time that fusion saves, and idle workers spend it. Without credit, tasks are limited to a short time.
//
// A microthread qualifies after a series of separate tasks whose effects a fused task permits. A task with other
// effects, or a fused task that fails, starts a series of twice the length, so the cause of a failure soon runs alone.
// Successful calls shorten the series again.
#pragma once

#include "execution/frames/frame_graph.h"
#include "memory/transaction.h"

namespace neap {

/// All of it is soft state.
class KeyedFusionPlanner {
 public:
  struct Plan {
    FusionPlan fusion;
    std::vector<ItemSnapshot> anchors;  ///< Without the leader's.
    std::vector<Frame*> siblings;       ///< The ready frames after the leader.
  };

  KeyedFusionPlanner(const Platform& platform, FrameGraph& graph) : platform_(platform), graph_(graph) {}

  /// Returns nullopt if `leader` should run separately. Otherwise it has taken the siblings from the ready queue, and
  /// acquired their anchors in `transaction`, and the caller must call end_task() later.
  std::optional<Plan> plan_task(const Frame& leader, uint32_t worker_count, Transaction& transaction);
  void end_task() { --task_count_; }
  /// Returns whether the ready frames should wait for the end of a fused task.
  bool is_saturated(uint32_t worker_count) const { return worker_count == 1 && task_count_ > 0 && !has_left_frames_; }

  /// Notes that the attempt's frames could now occupy `busy_count` workers.
  void record_busy_workers(size_t busy_count, uint32_t worker_count);
  /// `frame` is keyed.
  void record_result(const Frame& frame, const TaskResult& result, bool has_requested_access);
  void record_failure(uint32_t microthread);

 private:
  static constexpr uint32_t kMinSeriesLength = 8;

  struct Microthread {
    uint64_t series_length = 0;
    uint64_t required_length = kMinSeriesLength;
    uint64_t fused_call_count = 0;  ///< Since `required_length` has changed.
    Duration call_time{};           ///< A moving average.
    bool is_chain = false;          ///< Its last separate task has filled all slots of a frame on its own anchor.
  };

  Duration get_max_task_time() const;
  bool is_fusible(const Frame& frame) const;
  Duration estimate_call_time(const Frame& frame) const;
  /// Returns the queued frames that should run with `leader`.
  std::vector<Frame*> select_siblings(const Frame& leader, uint32_t worker_count) const;
  /// Returns a fusible frame that waits on `anchor`, or null if there is none or the anchor has a ready frame.
  const Frame* find_waiting_frame(const Frame& leader, const ItemId& anchor) const;
  /// Visits such a frame for each of the idle anchors nearest to `anchors`, and appends those that `offer_frame` takes.
  void add_idle_neighbours(const Frame& leader, uint32_t worker_count, std::vector<ItemId>& anchors,
                           absl::FunctionRef<bool(const Frame&)> offer_frame) const;
  size_t get_max_anchor_count(uint32_t worker_count) const;
  size_t get_max_input_bytes() const;
  void add_waiting_frames(const Frame& leader, const ItemId& anchor, FusionPlan& plan) const;

  const Platform& platform_;
  FrameGraph& graph_;
  std::array<Microthread, 64> microthreads_;
  uint32_t task_count_ = 0;
  Duration credit_{};
  TimePoint credit_time_;
  int64_t idle_worker_count_ = 0;  ///< Since `credit_time_`.
  bool has_left_frames_ = false;   ///< Whether the last plan has left keyed frames of its collection in the queue.
};

}  // namespace neap
