// The forecasts of one command. Each has a thread, and one that fails does not stop the others.
#pragma once

#include <nlohmann/json.hpp>

#include <atomic>
#include <filesystem>
#include <functional>
#include <vector>

#include "tool/backend.h"
#include "tool/progress_display.h"

namespace flood {

/// A job's calls to the SubmissionQueue.
struct SubmissionSteps {
  std::function<void()> wait_to_upload;  ///< Throws once the command has been interrupted.
  SubmissionHandlers handlers;           ///< They let later jobs proceed before this one returns.
};

struct BatchJob {
  std::string name;
  size_t cell_count = 0;
  /// Returns the forecast's JSON fields, or throws.
  std::function<nlohmann::ordered_json(const SubmissionSteps&)> execute;
  /// Runs before `execute`, as soon as the batch starts.
  std::function<void()> prepare = [] {};
  /// Receives the message of an exception from either.
  std::function<void(const std::string& error)> on_failure = [](const std::string&) {};
};

/// Returns whether `name` can name a forecast's output directory.
bool is_scenario_name(const std::string& name);

class Batch {
 public:
  /// Throws if there are too many forecasts.
  Batch(size_t forecast_count, bool prints_json, const std::atomic<bool>& is_interrupted);

  /// Starts the jobs in the order of a SubmissionQueue, and waits for all.
  /// Returns the exit code: 0 if all succeeded, 4 if the outcome of a submission is unknown, and otherwise 1.
  int run_jobs(const std::vector<BatchJob>& jobs);

  /// Throws once the command has been interrupted.
  void add_progress(double fraction);
  void print_warning(const std::string& name, const std::string& text);
  /// Does nothing if the command prints JSON.
  void print_result(std::FILE* stream, const std::string& name, const std::string& text);

 private:
  bool prints_json_;
  const std::atomic<bool>& is_interrupted_;
  ProgressDisplay display_;
};

}  // namespace flood
