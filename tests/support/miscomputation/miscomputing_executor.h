// A machine that computes wrongly. Its results have valid checksums.
#pragma once

#include <functional>
#include <memory>

#include "task/executor.h"

namespace neap {

/// This error changes no value. It invalidates the handles of the task's undeclared accesses and deltas.
inline constexpr uint8_t kHandleError = 255;
/// This error replaces the text "right" by "wrong" in the task's arguments, and does not change its result further.
inline constexpr uint8_t kArgumentError = 254;

/// Adds `error` to the first byte of the first written item, or else of the first token, if there is one.
void falsify_result(TaskResult& result, uint8_t error = 1);

/// Returns an executor that falsifies each result by the error that `select_error` returns for its task, unless it is
/// 0.
std::unique_ptr<Executor> create_miscomputing_executor(Executor& executor,
                                                       std::function<uint8_t(const Task& task)> select_error);

}  // namespace neap
