#pragma once

#include "repetition/task_description.h"

namespace neap {

/// What retries need to know of a site's own tasks. They ask for it only once a task has failed or is late, so other
/// tasks cost them nothing.
class TaskSource {
 public:
  virtual ~TaskSource() = default;

  /// Returns the submitted tasks that wait for no item.
  virtual std::vector<TaskId> list_running_tasks() const = 0;
  /// `task` is running.
  virtual TaskDescription describe_task(TaskId task) const = 0;
  /// Returns whether the running `task` is part of a replay, which no other site can steal.
  virtual bool is_replayed_task(TaskId task) const = 0;
  /// Precedes a result of `task` that another site has computed.
  virtual void set_result_site(TaskId task, SiteId site) = 0;
  /// Precedes each access request of `task` once it may have runs on other sites.
  virtual void set_request_site(TaskId task, SiteId site) = 0;
  /// Returns about the longest recent run time of `microthread` on this site, or 0 if it has not run here.
  virtual Duration get_peak_run_time(const ProgramUid& program, uint32_t microthread) const = 0;
  /// Returns whether frames or a replay wait for a worker.
  virtual bool has_ready_frames() const = 0;
  /// Sets the number of workers that tasks of other sites occupy, and will not give up for a ready frame.
  virtual void set_reserved_worker_count(size_t count) = 0;
  /// No further task of `programs` is to start, since one of each waits for another site to join.
  virtual void set_blocked_programs(std::set<ProgramUid> programs) = 0;
};

}  // namespace neap
