// Runs the scenarios of one command together, each from its input files to its output directory.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "tool/backend.h"

namespace flood {

struct BatchOptions {
  std::vector<std::filesystem::path> scenario_paths;
  /// With several scenarios, each gets the subdirectory named after the stem of its file.
  std::filesystem::path output_directory;
  bool prints_json = false;
};

/// Prints results to stdout, and progress and errors to stderr. A scenario that fails does not stop the others. Once
/// `is_interrupted` is set, unfinished forecasts are cancelled. Returns the exit code: 0 if all succeeded, 4 if the
/// outcome of a submission is unknown, and otherwise 1.
int run_batch(const BatchOptions& options, Backend& backend, const std::atomic<bool>& is_interrupted);

}  // namespace flood
