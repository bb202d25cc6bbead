// The subcommands of neap-flood. Each prints results to stdout and the rest to stderr, and returns its exit code.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "tool/backend.h"

namespace flood {

struct CommandOptions {
  /// Scenario files, or for collect_forecasts, scenario names and program ids.
  std::vector<std::string> arguments;
  /// Unless there is exactly one argument, each forecast gets the subdirectory that is named after its scenario.
  std::filesystem::path output_directory;
  bool prints_json = false;
  std::optional<Deadline> deadline;  ///< For scenarios that have none.
  bool is_verified = false;          ///< This and the next are as in neap::Submission.
  bool is_verification_optional = false;
  bool removes_programs = false;  ///< After collect_forecasts has written their files.
  /// Of a forecast that is collected by name. It is under a day, so that the previous night's is refused.
  double max_age_hours = 20;
  std::atomic<bool> is_interrupted = false;
};

/// Moves the earlier forecasts that the command replaces to ".previous". Call it before anything that may fail, and
/// again if the command as a whole `has_failed`: until then, a `collect` without arguments keeps the recent ones.
void withdraw_forecasts(const CommandOptions& options, bool is_collect, bool has_failed);

/// An interrupt cancels the unfinished forecasts.
int run_forecasts(const CommandOptions& options, Backend& backend);

/// Submits the forecasts, which then run without this process.
int detach_forecasts(const CommandOptions& options, neap::Client client, const std::filesystem::path& module_path);

/// Records that the forecasts of a `run --detach` were not submitted, because of `error` in the command as a whole.
void record_invalid_command(const CommandOptions& options, neap::Client client, const std::string& error);

/// Waits for the forecasts of select_forecasts and writes their files. An interrupt leaves them running.
int collect_forecasts(const CommandOptions& options, neap::Client client);

/// Cancels and deletes all detached forecasts of the given names, and their attempt records.
int remove_forecasts(const CommandOptions& options, neap::Client client);

}  // namespace flood
