// Runs the tasks of one module on one thread, each on a fiber.
//
// A task runs until it ends (TaskResult) or makes an access that is not covered (AccessRequest); it is then suspended
// until it is resumed or cancelled. At most kMaxSuspendedFiberCount suspended tasks keep their stacks. Any other is
// unwound, and on resumption is replayed from its start with the answers that it has had. So the runner never refuses a
// task, and no task waits for another's stack.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <variant>

#include "task/chunk_hashes.h"
#include "worker/fused_task.h"

namespace neap {

inline constexpr size_t kMaxSuspendedFiberCount = 256;

struct AccessRequest {
  TaskId task = 0;
  abi::Access access;
  uint64_t run_time_ns = 0;  ///< Of the task so far: the cost of replaying it.
};

struct AccessAnswer {
  abi::Access request;
  ItemSnapshot snapshot;
};

/// The snapshots may omit repeated bodies; see SnapshotBodies.
bool are_large_inputs_intact(Task task, std::vector<AccessAnswer> answers);

using RunOutcome = std::variant<TaskResult, AccessRequest>;

/// Runs on the fiber of a task, and calls `suspend`, which returns once the task is resumed or cancelled.
using SuspensionWrapper = void (*)(absl::FunctionRef<void()> suspend);

class TaskRunner {
 public:
  TaskRunner(
      const abi::Module& module, CallTimer measure_call,
      SuspensionWrapper wrap_suspension = [](absl::FunctionRef<void()> suspend) { suspend(); });
  /// Cancels the suspended tasks.
  ~TaskRunner();

  /// For a module whose tasks, except the entry, check the digests of the large items that they use. These are then
  /// verified only after a failure, since a command's image is large and mostly unused.
  void leave_item_checks_to_module() { module_checks_items_ = true; }

  /// `answers` are those to the requests of an earlier, lost run of `task`, in order. They are not requested again.
  RunOutcome start_task(Task task, std::vector<AccessAnswer> answers = {});
  /// `task` must be suspended.
  RunOutcome resume_task(TaskId task, ItemSnapshot snapshot);
  /// Lets the module unwind `task`, if it is suspended.
  void cancel_task(TaskId task);

  /// Adds the duration of the run that has just returned `outcome` to its task's run time, and stores the sum in it.
  void add_run_time(RunOutcome& outcome, uint64_t duration_ns);

 private:
  struct Execution;

  RunOutcome run_execution(std::unique_ptr<Execution> execution);
  std::unique_ptr<Execution> take_suspended_execution(TaskId task);

  const abi::Module& module_;
  CallTimer measure_call_;
  SuspensionWrapper wrap_suspension_;
  absl::btree_map<TaskId, std::unique_ptr<Execution>> suspended_executions_;
  size_t suspended_fiber_count_ = 0;
  bool module_checks_items_ = false;
};

}  // namespace neap
