#pragma once

#include <memory>

#include "task/executor.h"

namespace neap {

/// Returns an executor that runs tasks on `executor`, and fails a program if a RaceDetector finds a race among its
/// committed tasks. It must run all tasks of the program, so it suits only the single-machine runtime.
std::unique_ptr<Executor> create_race_checking_executor(std::unique_ptr<Executor> executor);

}  // namespace neap
