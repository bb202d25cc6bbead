#pragma once

#include <memory>

#include "task/executor.h"

namespace neap {

/// Returns an executor that runs each task with every Perturbation, and fails it unless all runs have the same effects.
/// The first run is on `first_executor` and the others are on `repeating_executor`, so that the addresses of code and
/// of global variables differ too.
std::unique_ptr<Executor> create_determinism_checking_executor(std::unique_ptr<Executor> first_executor,
                                                               std::unique_ptr<Executor> repeating_executor);

}  // namespace neap
