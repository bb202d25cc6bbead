#include "cli/exec_command.h"

#include <absl/time/time.h>
#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include <csignal>
#include <iostream>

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

/// Writes the runs of the program as they end, until it has ended.
ProgramInfo collect_runs(Client& client, const ClientOptions& options, const std::string& program_id,
                         RunDirectories& directories, size_t& run_count) {
  command::JobReader reader(program_id);
  const auto write_runs = [&](const ProgramInfo& program) {
    reader.read_runs(client, program, directories);
    directories.publish_runs();
    run_count = reader.get_run_count();
  };
  ProgramInfo program = watch_program(client, options, program_id, [&](const ProgramInfo& current) {
    if (!current.has_ended()) {
      write_runs(current);
    }
  });
  write_runs(program);
  return program;
}

void check_success(const ProgramInfo& program) {
  if (program.state != ProgramInfo::State::kSucceeded) {
    throw CommandError(
        is_interrupted() ? ExitCode::kInterrupted : ExitCode::kFailure,
        fmt::format("program {} {}", program.id, program.error.empty() ? "was cancelled" : "failed: " + program.error));
  }
}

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
  size_t run_count = 0;
  if (!program_id.empty()) {
    if (const ProgramInfo program = collect_runs(client, client_options, program_id, directories, run_count); !job) {
      check_success(program);
    }
  }
  std::optional<Submission> submission;
  if (job) {
    directories.handle_fingerprint(job->compute_fingerprint());
    run_count = job->get_job().runs.size();
    submission = job->make_submission(
        [&](uint64_t index) { return !options.resumed_program_id.empty() && directories.has_run(index); },
        !options.is_local && !options.skips_verification);
  }
  if (submission) {
    catch_interrupt(SIGINT);
    program_id = submit_interruptibly(client, *submission);
    if (options.is_detached) {
      client_options.is_json ? print_json({{"id", program_id}}) : void(std::cout << program_id << '\n');
      flush_confirmation(fmt::format("program {} was started", program_id));
      return ExitCode::kSuccess;
    }
    if (!options.is_local) {
      print_message(fmt::format("started program {}", program_id));
    }
    try {
      check_success(collect_runs(client, client_options, program_id, directories, run_count));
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
