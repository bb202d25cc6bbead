// Speculation: a keyed frame's task runs while the senders of its last tokens are still saving them.
//
//   1. The tokens arrive as previews (replication/preview_buffer.h), and wait in TokenPreviews.
//   2. Once each empty slot of a frame has a preview, and its declared items are here, its task starts. It acquires
//      nothing, and its result is held.
//   3. When the saved tokens have filled the frame, a run acquires its items as usual. If all inputs equal those of the
//      speculative task, the run takes that task over. Otherwise the task is discarded.
//
// A task that writes no item, such as a node of a reduction, passes the speculation on: its own tokens become previews
// at once. A value then climbs and descends a tree in one transfer for each level, while the saves follow behind.
//
// Tasks are deterministic, so speculation changes only when a result is available. It has no replicated state.
#pragma once

#include <absl/container/btree_map.h>

#include "execution/frames/frame_graph.h"
#include "memory/transaction.h"

namespace neap {

class TaskDispatcher;

/// The speculative tasks of one attempt in one shard.
class Speculator {
 public:
  struct Speculation {
    Task task;
    ItemId anchor;
    std::optional<TaskResult> result = {};
    SiteId remote_site = kNoSite;  ///< Set if the result is from another site.
  };

  Speculator(TaskDispatcher& dispatcher, AttemptLink& link, FrameGraph& graph, const ProgramMemory& memory)
      : dispatcher_(dispatcher), link_(link), graph_(graph), memory_(memory) {}

  /// Returns a task that the caller must submit, or nullopt if no frame is fit for speculation.
  std::optional<Task> start_speculation();
  void record_result(Speculation& speculation, TaskResult result);
  /// Returns null unless `task` is speculative.
  Speculation* find_speculation(TaskId task);
  const Task& get_task(TaskId task) const { return speculations_.at(task).task; }
  /// Takes a frame that has a speculative task from the ready queue, and returns it with the task's id. On the way, it
  /// discards the tasks of frames that have left the shard or started to run.
  std::optional<std::pair<Frame*, TaskId>> take_ready_frame();
  /// Ends the speculation with the id of `task`. Returns it if it had the inputs of `task`, and else discards it.
  std::optional<Speculation> confirm_speculation(const Task& task);
  /// Cancels the task, unless it has a result.
  void discard_speculation(TaskId task);
  void discard_all();

 private:
  size_t get_max_count() const;

  TaskDispatcher& dispatcher_;
  AttemptLink& link_;
  FrameGraph& graph_;
  const ProgramMemory& memory_;
  absl::btree_map<TaskId, Speculation> speculations_;
  /// Of frames that are not tried. It doubles with each discarded task, and halves with each confirmed one.
  uint32_t backoff_count_ = 0;
  uint32_t skipped_count_ = 0;
  Duration mean_run_time_ = std::chrono::seconds(1);  ///< Of the recent speculative tasks that have written items.
};

/// Returns the task of `header` without its slots and items.
Task make_frame_task(TaskId id, const FrameHeader& header, AttemptLink& link);

}  // namespace neap
