#pragma once

#include "execution/engine_counters.h"
#include "task/executor.h"

namespace neap {

class AuditSender;
class FrameRunner;
class RepetitionQueue;
class ResultChecker;

/// The site's workers, as the attempts in its shards use them. The scheduler decides whose task is next.
class TaskDispatcher {
 public:
  virtual ~TaskDispatcher() = default;

  virtual void add_runner(FrameRunner& runner) = 0;
  virtual void remove_runner(FrameRunner& runner) = 0;
  /// Dispatches once the current event loop callback has returned.
  virtual void request_dispatch() = 0;
  /// Returns 0 once the workers are stopped.
  virtual uint32_t get_worker_count() const = 0;
  /// Returns whether the workers have stopped, and the site's anchors are about to leave ahead of its shards.
  virtual bool is_evacuating() const = 0;

  virtual Executor& get_executor() = 0;
  virtual RepetitionQueue& get_repetition_queue() = 0;
  virtual ResultChecker& get_result_checker() = 0;
  virtual AuditSender& get_audit_sender() = 0;
  /// As in Executor, but several runners of one program may each open and close it.
  virtual bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) = 0;
  virtual void close_program(const ProgramUid& program) = 0;
  /// Returns the Task::priority that a task of `runner` would get now.
  virtual uint8_t compute_priority(const FrameRunner& runner) const = 0;
  virtual TaskId allocate_task_id() = 0;
  virtual void submit_task(FrameRunner& runner, Task task) = 0;
  virtual void resume_task(FrameRunner& runner, TaskId task, ItemSnapshot snapshot) = 0;
  virtual void cancel_task(TaskId task) = 0;
  virtual void count_commits(uint64_t frame_count) = 0;
};

}  // namespace neap
