#pragma once

#include <absl/container/flat_hash_map.h>

#include "execution/frames/frame_runner.h"
#include "task/executor.h"

namespace neap {

/// Polls a site's tasks, so that those that wait for a worker release their pins, and so that other work avoids the
/// workers that long tasks block. Short tasks cost it nothing.
class TaskMonitor {
 public:
  using RunningTasks = absl::flat_hash_map<TaskId, FrameRunner*>;

  /// `on_blocked` is called at each poll that finds a blocked worker.
  TaskMonitor(EventLoop& loop, const Executor& executor, const std::vector<FrameRunner*>& runners,
              const RunningTasks& running_tasks, Callback on_blocked)
      : executor_(executor),
        runners_(runners),
        running_tasks_(running_tasks),
        on_blocked_(std::move(on_blocked)),
        poll_timer_(loop) {}

  /// Call it after each dispatch. The polls end when no run has a worker or waits for one.
  void schedule_poll();
  /// Returns the number of workers that long tasks of attempts other than `attempt` occupy.
  uint32_t count_blocked_workers(const AttemptId& attempt) const;

 private:
  void poll_tasks();

  const Executor& executor_;
  const std::vector<FrameRunner*>& runners_;
  const RunningTasks& running_tasks_;
  Callback on_blocked_;
  absl::flat_hash_map<TaskId, Duration> run_times_;  ///< Of the tasks that had a worker at the last poll.
  std::vector<TaskId> long_tasks_;
  Timer poll_timer_;
};

}  // namespace neap
