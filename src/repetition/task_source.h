#pragma once

#include "repetition/task_description.h"

namespace neap {

/// The ids of repetitions are above those of a site's own tasks.
inline constexpr TaskId kMaxOwnTaskId = TaskId{1} << 61U;

constexpr bool is_repetition(TaskId task) { return task > kMaxOwnTaskId; }

/// The site's dispatcher, as repetitions see it. Retries ask about a task only once it has failed or is late, so other
/// tasks cost them nothing.
class TaskSource {
 public:
  virtual ~TaskSource() = default;

  /// Dispatches once the current event loop callback has returned.
  virtual void request_dispatch() = 0;
  /// Returns the number of the site's own tasks that are submitted and wait for no item.
  virtual size_t get_own_task_count() const = 0;
  /// Returns whether a worker is free for a frame, possibly by a preemption.
  virtual bool has_idle_worker() const = 0;
  /// Returns whether `task` is the site's own, or for one of its replicas.
  virtual bool is_retriable(TaskId task) const = 0;
  /// Returns the retriable tasks that are submitted and wait for no item.
  virtual std::vector<TaskId> list_running_tasks() const = 0;
  /// `task` is running.
  virtual TaskDescription describe_task(TaskId task) const = 0;
  /// Precedes a result of `task` that another site has computed in `run_time`. The result itself has the age of an
  /// overdue local run.
  virtual void set_result_site(TaskId task, SiteId site, Duration run_time) = 0;
  /// Precedes each access request of `task` once it may have runs on other sites.
  virtual void set_request_site(TaskId task, SiteId site) = 0;
  /// Returns about the longest recent run time of `microthread` on this site, or 0 if it has not run here.
  virtual Duration get_peak_run_time(const ProgramUid& program, uint32_t microthread) const = 0;
  /// Returns whether frames, a replay or a backup wait for a worker.
  virtual bool has_ready_frames() const = 0;
  /// No further task of `programs` is to start, since one of each waits for another site to join.
  virtual void set_blocked_programs(std::set<ProgramUid> programs) = 0;
};

}  // namespace neap
