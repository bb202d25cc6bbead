#pragma once

#include "task/task.h"

namespace neap {

/// Receives an Executor's events on the event loop, never inside a call of the Executor. It may call the Executor.
class ExecutorListener {
 public:
  virtual ~ExecutorListener() = default;

  virtual void handle_task_result(TaskResult result) = 0;
  /// The task is suspended until resume_task() or cancel_task(), and uses no capacity meanwhile.
  virtual void handle_access_request(TaskId task, const abi::Access& access) = 0;
  /// Offers back a task that was queued behind an unexpectedly long one, and has not started. If this returns true, no
  /// more events arrive for it; otherwise it waits for the next free worker.
  virtual bool take_back_task(TaskId /*task*/) { return false; }
  /// has_capacity() may have become true. It follows each batch of the other events.
  virtual void handle_capacity_change() = 0;
};

/// Runs tasks: in sandboxed worker processes on a site, in the same process in the simulator.
class Executor {
 public:
  virtual ~Executor() = default;

  virtual void set_listener(ExecutorListener* listener) = 0;
  virtual uint32_t get_worker_count() const = 0;

  /// Prepares to run tasks of `program` with a cached module, which then stays cached until close_program(). Returns
  /// false if the module is not cached.
  virtual bool open_program(const ProgramUid& program, const Sha256Digest& module_digest) = 0;
  /// Caches a module, so that an immediately following open_program() succeeds. If `code` does not match the digest or
  /// cannot be loaded, its tasks fail with the reason.
  virtual void add_module(const Sha256Digest& module_digest, const Buffer& code) = 0;
  /// Stops the tasks of an open program, running ones included, and its workers. No more events arrive for them.
  virtual void close_program(const ProgramUid& program) = 0;

  /// Whether to submit another task. The executor queues just enough measured run time to keep its workers busy, since
  /// a submitted task can no longer be stolen.
  virtual bool has_capacity() const = 0;
  /// Returns the bits of the microthreads of which one task may be submitted even without capacity. They are short, and
  /// would otherwise wait for long tasks, so such a task interrupts one of those.
  virtual uint64_t get_interrupting_microthreads(const ProgramUid& /*program*/) const { return 0; }
  /// The task's program is open. Tasks submitted in one event loop callback travel as one batch.
  virtual void submit_task(Task task) = 0;
  virtual void resume_task(TaskId task, ItemSnapshot snapshot) = 0;
  /// No more events arrive for `task`. If it is running, it may run to its end.
  virtual void cancel_task(TaskId task) = 0;
  /// Frees the worker that runs `task`, at the cost of a new process. The caller cancels the task next.
  virtual void interrupt_task(TaskId /*task*/) {}
  /// Whether the submitted or resumed `task` waits for a worker.
  virtual bool is_task_queued(TaskId /*task*/) const { return false; }
  /// Returns a phrase that follows the microthread's name. `task` is not suspended.
  virtual std::string explain_task(TaskId /*task*/) const { return "is running"; }
  /// Whether a task of the open `program` waits for a new worker to load the module.
  virtual bool is_loading_module(const ProgramUid& /*program*/) const { return false; }
  /// Whether a task may be fused. The result of such a task does not list its calls.
  virtual bool can_fuse_tasks() const { return true; }
  /// Whether that includes tasks with FusionPlan::keyed_frames.
  virtual bool can_fuse_keyed_frames() const { return can_fuse_tasks(); }
  /// Whether equal inputs must give equal results in `program`, which is open and has had a result.
  virtual bool is_auditable(const ProgramUid& /*program*/) const { return true; }
  /// Called when `result` commits; a stale result never does. Returns an error message to fail the program.
  virtual std::optional<std::string> check_commit(const TaskResult& /*result*/) { return std::nullopt; }
};

}  // namespace neap
