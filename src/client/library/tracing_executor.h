#pragma once

#include <filesystem>
#include <memory>

#include "task/executor.h"

namespace neap {

/// Returns a decorator that writes one event for each task of `executor` to `trace_file`, in the Chrome trace format.
/// The file is complete once the decorator is destroyed. Throws std::runtime_error if the file cannot be created.
std::unique_ptr<Executor> create_tracing_executor(std::unique_ptr<Executor> executor,
                                                  const std::filesystem::path& trace_file);

}  // namespace neap
