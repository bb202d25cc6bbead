// The subcommands of neap-flood. Each prints results to stdout and the rest to stderr, and returns its exit code.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "tool/attempt_record.h"
#include "tool/backend.h"
#include "tool/pending_attempts.h"

namespace flood {

struct CommandOptions {
  /// Scenario files, or for collect_forecasts, scenario names and program ids.
  std::vector<std::string> arguments;
  /// Unless there is exactly one argument, each forecast gets the subdirectory that is named after its scenario.
  std::filesystem::path output_directory;
  std::string project;              ///< The namespace of the names of detached forecasts. It may be empty.
  bool replaces_catchment = false;  ///< See acquire_name.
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

/// Starts a `run --detach`. Its names are pending until the cluster has recorded the attempt.
AttemptRecord start_attempts(const CommandOptions& options, const PendingAttempts& pending);

/// Records `attempt` for each of the scenarios of a command that has failed as a whole.
void write_attempt_records(const CommandOptions& options, neap::Client& client, const PendingAttempts& pending,
                           const AttemptRecord& attempt);

/// Submits the forecasts, which then run without this process.
int detach_forecasts(const CommandOptions& options, neap::Client client, const PendingAttempts& pending,
                     AttemptRecord attempt, const std::filesystem::path& module_path);

/// Adds a failed program to the cluster's history for each argument, or one for `subcommand` if there is none.
void report_command_failure(const CommandOptions& options, neap::Client client, const std::string& subcommand,
                            const std::string& error);

/// Waits for the forecasts of select_forecasts and writes their files. An interrupt leaves them running.
int collect_forecasts(const CommandOptions& options, neap::Client client, const PendingAttempts& pending);

/// Cancels and deletes all detached forecasts of the given names, and their attempt records.
int remove_forecasts(const CommandOptions& options, neap::Client client, const PendingAttempts& pending);

}  // namespace flood
