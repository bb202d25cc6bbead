#pragma once

#include "worker/task_items.h"

namespace neap {

/// Runs the microthread of `task` on the current stack, as its abi::Host, and returns its buffered effects or its
/// error. Calls `request_snapshot` for each access that is not covered, which may throw TaskError to end the task. The
/// result has no run time.
TaskResult run_microthread(const abi::Module& module, const Task& task, TaskItems::RequestFunction request_snapshot);

std::vector<std::string> get_microthread_names(const abi::Module& module);

/// Returns a result that has only the error `reason`, preceded by the microthread's name if `names` has it.
TaskResult make_failed_result(const Task& task, std::span<const std::string> names, std::string_view reason);

}  // namespace neap
