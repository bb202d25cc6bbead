#include "cli/exec_command.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <iostream>
#include <span>

#include "cli/files.h"
#include "cli/interrupt.h"
#include "cli/json_output.h"
#include "cli/program_commands.h"
#include "cli/run_directories.h"
#include "cli/run_table.h"
#include "cli/text_output.h"
#include "command/client/job_builder.h"
#include "command/client/job_output.h"

namespace neap::cli {
namespace {

constexpr size_t kMaxReportedRunCount = 10;
/// The runs of a job that fails its verification are submitted again in this many programs.
constexpr size_t kGroupCount = 16;

uint64_t parse_task_timeout(const std::string& text) {
  absl::Duration timeout;
  if (!text.empty() && (!(absl::ParseDuration(text, &timeout) || absl::ParseDuration(text + "s", &timeout)) ||
                        timeout < absl::Milliseconds(1))) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--task-timeout: expected a duration such as 90 or 1h30m, got '{}'", text));
  }
  return absl::ToInt64Milliseconds(timeout);
}

command::JobBuilder build_job(const ExecOptions& options) {
  const std::vector<std::string> arguments(options.command.begin() + 1, options.command.end());
  const auto rows = options.table_file.empty() ? std::vector<std::vector<std::string>>{arguments}
                                               : expand_arguments(options.table_file, arguments);
  command::CommandOptions command_options{.executable = options.command[0],
                                          .input_directories = options.input_directories,
                                          .excluded_directories = {options.output_directory},
                                          .environment = options.environment,
                                          .output_patterns = options.output_patterns,
                                          .timeout_ms = parse_task_timeout(options.task_timeout),
                                          .is_checked = options.is_checked};
  if (!options.image_directory.empty()) {
    command_options.image = {{options.image_directory, ""}};
  }
  command::JobBuilder job(command::pack_command(command_options));
  for (size_t index = 0; index < rows.size(); ++index) {
    job.add_run(index, rows[index]);
  }
  return job;
}

/// Returns whether every run has exit code 0.
bool report_runs(const RunDirectories& directories, size_t run_count, Json& result) {
  Json& failed_runs = result["failed_runs"] = Json::array();
  std::vector<uint64_t> missing_runs;
  const auto& missing_reasons = directories.get_missing_reasons();
  for (uint64_t index = 0; index < run_count; ++index) {
    std::string message;
    if (!directories.has_run(index)) {
      missing_runs.push_back(index);
      message = missing_reasons.contains(index) ? "is missing: it " + missing_reasons.at(index) : "is missing";
    } else if (const int exit_code = std::stoi(read_file(directories.get_path(index) / "exit_code")); exit_code != 0) {
      failed_runs.push_back(index);
      message =
          fmt::format("exited with code {}; see {}", exit_code, (directories.get_path(index) / "stderr").string());
    }
    if (!message.empty() && failed_runs.size() + missing_runs.size() <= kMaxReportedRunCount) {
      print_message(fmt::format("run {} {}", index, message));
    }
  }
  const size_t failed_count = failed_runs.size();
  print_message(fmt::format("{} of {} runs succeeded, {} failed and {} are missing",
                            run_count - failed_count - missing_runs.size(), run_count, failed_count,
                            missing_runs.size()));
  result["missing_runs"] = missing_runs;
  result["run_count"] = run_count;
  return failed_count == 0 && missing_runs.empty();
}

/// Returns whether each pattern matches a file of some run that has succeeded, if there is one.
bool report_unmatched_outputs(const RunDirectories& directories, const command::Job& job, Json& result) {
  const auto has_succeeded = [&](const command::Run& run) {
    return directories.has_run(run.index) && read_file(directories.get_path(run.index) / "exit_code") == "0\n";
  };
  Json& patterns = result["unmatched_outputs"] = Json::array();
  for (const std::string& pattern : job.command.output_patterns) {
    const auto has_match = [&](const command::Run& run) {
      return directories.has_run(run.index) && directories.has_matching_file(run.index, pattern);
    };
    if (std::ranges::none_of(job.runs, has_match) && std::ranges::any_of(job.runs, has_succeeded)) {
      print_message(fmt::format("--output '{}' matches no regular file of any run", pattern));
      patterns.push_back(pattern);
    }
  }
  return patterns.empty();
}

/// Waits for the program, and writes its runs if it has succeeded.
ProgramInfo collect_runs(Client& client, const ClientOptions& options, const std::string& program_id,
                         RunDirectories& directories) {
  ProgramInfo program = watch_program(client, options, program_id);
  if (program.state == ProgramInfo::State::kSucceeded) {
    command::read_job_output(client, program_id, directories);
    directories.publish_runs(program.is_verified);
  }
  return program;
}

/// A third run follows only if the first two disagree.
bool has_failed_verification(const ProgramInfo& program) {
  return program.state == ProgramInfo::State::kFailed && program.verification_run_count > 2;
}

[[noreturn]] void reject_program(const ProgramInfo& program) {
  throw CommandError(
      is_interrupted() ? ExitCode::kInterrupted : ExitCode::kFailure,
      fmt::format(
          "program {} {}{}", program.id, program.error.empty() ? "was cancelled" : "failed: " + program.error,
          has_failed_verification(program) ? "; --local --check names a file that differs between executions" : ""));
}

/// Submits runs of a job, and writes their directories.
struct JobSubmitter {
  Client& client;
  const ClientOptions& client_options;
  const command::JobBuilder& job;
  RunDirectories& directories;
  bool is_verified = false;

  /// `indexes` is sorted, and not empty. Returns the program's id.
  std::string submit_runs(std::span<const uint64_t> indexes) const {
    Submission submission =
        job.make_submission([&](uint64_t index) { return !std::ranges::binary_search(indexes, index); })
            .value_or(Submission{});
    submission.is_verified = submission.is_verification_optional = is_verified;
    return submit_interruptibly(client, submission);
  }

  /// A program is verified as a whole, so one run that is irreproducible, or that only some sites finish within its
  /// limits, fails it. This repeats `indexes` in ever smaller groups, and leaves those of a group missing once none of
  /// its parts succeeds. Returns whether any run has succeeded.
  bool isolate_disagreement(std::span<const uint64_t> indexes) const {
    const size_t group_size = (indexes.size() + kGroupCount - 1) / kGroupCount;
    std::vector<std::pair<std::span<const uint64_t>, std::string>> groups;
    for (size_t offset = 0; indexes.size() > 1 && offset < indexes.size(); offset += group_size) {
      const std::span group = indexes.subspan(offset, std::min(group_size, indexes.size() - offset));
      groups.emplace_back(group, submit_runs(group));
    }
    std::vector<std::span<const uint64_t>> failed_groups;
    std::optional<ProgramInfo> other_failure;
    // After an interrupt, each wait cancels its program.
    for (const auto& [group, program_id] : groups) {
      if (const ProgramInfo program = collect_runs(client, client_options, program_id, directories);
          has_failed_verification(program)) {
        failed_groups.push_back(group);
      } else if (program.state != ProgramInfo::State::kSucceeded) {
        other_failure = program;
      }
    }
    if (other_failure) {
      reject_program(*other_failure);
    }
    if (failed_groups.size() == groups.size()) {
      for (const uint64_t index : indexes) {
        directories.handle_end(
            index,
            {.missing_reason = "gave different results on different sites, or shared a program with a run that did"});
      }
      return false;
    }
    std::ranges::for_each(failed_groups, std::bind_front(&JobSubmitter::isolate_disagreement, this));
    return true;
  }

  /// Throws unless some of the runs of the program, which are `indexes`, have ended or are missing.
  void collect_program(const std::string& program_id, std::span<const uint64_t> indexes) const {
    const ProgramInfo program = collect_runs(client, client_options, program_id, directories);
    if (program.state == ProgramInfo::State::kSucceeded) {
      return;
    }
    if (!has_failed_verification(program) || indexes.size() == 1) {
      reject_program(program);
    }
    print_message(fmt::format("the sites disagree on program {}; its runs are repeated in groups", program_id));
    if (!isolate_disagreement(indexes)) {
      reject_program(program);
    }
  }
};

}  // namespace

void add_exec_options(CLI::App& command, ExecOptions& options) {
  const auto add_repeated_option = [&command](const char* name, auto& values, const char* type,
                                              const char* description) {
    return command.add_option(name, values, description)->type_name(type)->allow_extra_args(false);
  };
  command.add_option("--image", options.image_directory, "An environment with bin and lib, which sites unpack once")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory.description(""));
  add_repeated_option("--input", options.input_directories, "DIR", "Its files are copied to each working directory")
      ->check(CLI::ExistingPath.description(""));
  command.add_option("--each", options.table_file, "Run once for each row; {column} in an argument is its value")
      ->type_name("FILE.csv");
  // CLI11 would split a value such as "[a,b]" of a vector option.
  const auto add_text_option = [&command](const char* name, std::vector<std::string>& values, const char* type,
                                          const char* description) {
    command
        .add_option_function<std::string>(
            name, [&values](const std::string& value) { values.push_back(value); }, description)
        ->type_name(type)
        ->trigger_on_parse();
  };
  add_text_option("--output", options.output_patterns, "GLOB", "Files of the working directory to return");
  add_text_option("--env", options.environment, "NAME=VALUE", "A variable; {image} is the image's directory");
  command.add_option("--output-dir", options.output_directory, "Run N writes to DIR/N")->type_name("DIR")->required();
  command.add_option("--task-timeout", options.task_timeout, "Stop a run after this long, such as 90 or 1h30m")
      ->type_name("DURATION");
  CLI::Option* local = command.add_flag("--local", options.is_local, "Run on this machine, without a cluster");
  command.add_option("--workers", options.worker_count, "Cores to use (default: all)")
      ->check(CLI::Range(1, 1024))
      ->needs(local);
  command.add_flag("--check", options.is_checked, "Run each command twice, and name a file that differs")->needs(local);
  command.add_flag("--no-verify", options.skips_verification, "Do not repeat the runs on other sites");
  command.add_flag("--detach", options.is_detached, "Print the program's id, and do not wait")->excludes(local);
  command
      .add_option("--resume", options.resumed_program_id,
                  "Collect this program; with a command, also run what is missing")
      ->type_name("ID")
      ->excludes(local);
  command.footer("The command and its arguments follow --.");
}

ExitCode execute_commands(const ClientOptions& client_options, const ExecOptions& options) {
  if (options.command.empty() && options.resumed_program_id.empty()) {
    throw CommandError(ExitCode::kUsage, "expected a command after -- (see --help)");
  }
  RunDirectories directories(options.output_directory);
  const auto job = options.command.empty() ? std::nullopt : std::optional(build_job(options));
  Client client = options.is_local ? Client::start_local({.worker_count = options.worker_count})
                                   : Client::connect(client_options.connection);
  std::string program_id = options.resumed_program_id;
  if (!program_id.empty()) {
    if (const ProgramInfo program = collect_runs(client, client_options, program_id, directories);
        !job && program.state != ProgramInfo::State::kSucceeded) {
      reject_program(program);
    }
  }
  std::vector<uint64_t> indexes;
  if (job) {
    directories.handle_fingerprint(job->compute_fingerprint());
    for (const command::Run& run : job->get_job().runs) {
      if (options.resumed_program_id.empty() || !directories.has_run(run.index)) {
        indexes.push_back(run.index);
      }
    }
  }
  if (job && !indexes.empty()) {
    const JobSubmitter submitter{client, client_options, *job, directories,
                                 !options.is_local && !options.skips_verification};
    catch_interrupt(SIGINT);
    program_id = submitter.submit_runs(indexes);
    if (options.is_detached) {
      client_options.is_json ? print_json({{"id", program_id}}) : void(std::cout << program_id << '\n');
      flush_confirmation(fmt::format("program {} was started", program_id));
      return ExitCode::kSuccess;
    }
    if (!options.is_local) {
      print_message(fmt::format("started program {}", program_id));
    }
    try {
      submitter.collect_program(program_id, indexes);
    } catch (const std::runtime_error& error) {
      const auto* command_error = dynamic_cast<const CommandError*>(&error);
      if (options.is_local ||
          (command_error != nullptr && command_error->get_exit_code() != ExitCode::kOutcomeUnknown)) {
        throw;
      }
      throw CommandError(ExitCode::kOutcomeUnknown,
                         fmt::format("program {0} was started, but {1}; `neap exec --resume {0}` writes its runs",
                                     program_id, error.what()));
    }
  }
  const bool is_verified = directories.are_all_verified();
  if (!is_verified && !options.is_local) {
    print_message("the results are not verified: they may depend on the machine, and a faulty one would go unnoticed");
  }
  Json result{{"id", program_id}, {"is_verified", is_verified}};
  const size_t run_count = job ? job->get_job().runs.size() : directories.get_missing_reasons().rbegin()->first + 1;
  bool has_succeeded = report_runs(directories, run_count, result);
  if (job && !report_unmatched_outputs(directories, job->get_job(), result)) {
    has_succeeded = false;
  }
  if (client_options.is_json) {
    print_json(result);
  }
  return has_succeeded ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace neap::cli
