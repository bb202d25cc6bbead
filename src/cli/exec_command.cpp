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
#include "cli/run_table.h"
#include "cli/text_output.h"
#include "command/client/job_builder.h"
#include "command/client/job_output.h"

namespace neap::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxReportedRunCount = 10;

/// DIRECTORY/N appears complete or not at all. The file .job has the job's fingerprint, so that jobs are never mixed.
class RunDirectories final : public command::JobOutputHandler {
 public:
  explicit RunDirectories(fs::path directory) : directory_(std::move(directory)) {}

  void handle_fingerprint(std::string_view fingerprint) override {
    if (!fs::exists(directory_) || fs::is_empty(directory_)) {
      fs::create_directories(directory_);
      replace_file(directory_ / ".job", fingerprint);
    } else if (!fs::exists(directory_ / ".job") || read_file(directory_ / ".job") != fingerprint) {
      throw CommandError(ExitCode::kUsage, fmt::format("--output-dir {} is not empty, and its files are not from this "
                                                       "command with these inputs",
                                                       directory_.string()));
    }
  }

  void handle_part(uint64_t /*index*/, std::string_view part) override {
    if (!writer_) {
      writer_.emplace(directory_ / ".partial");
    }
    writer_->write_part(part);
  }

  void handle_end(uint64_t index, const command::RunEnd& end) override {
    missing_reasons_[index] = end.missing_reason;
    if (end.missing_reason.empty()) {
      handle_part(index, encode_value(std::vector<command::FilePart>{
                             {.path = "exit_code", .data = fmt::format("{}\n", end.exit_code)}}));
      std::exchange(writer_, std::nullopt)->finish_tree();
      command::remove_tree(get_path(index));
      fs::rename(directory_ / ".partial", get_path(index));
    }
  }

  fs::path get_path(uint64_t index) const { return directory_ / std::to_string(index); }
  bool has_run(uint64_t index) const { return fs::exists(get_path(index) / "exit_code"); }
  /// Has an entry for each run that was read, which is empty if the run is not missing.
  const std::map<uint64_t, std::string>& get_missing_reasons() const { return missing_reasons_; }

 private:
  fs::path directory_;
  std::optional<command::TreeWriter> writer_;
  std::map<uint64_t, std::string> missing_reasons_;
};

uint64_t parse_task_timeout(const std::string& text) {
  absl::Duration timeout;
  if (!text.empty() && (!(absl::ParseDuration(text, &timeout) || absl::ParseDuration(text + "s", &timeout)) ||
                        timeout < absl::Milliseconds(1))) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--task-timeout: expected a duration such as 90 or 1h30m, got '{}'", text));
  }
  return absl::ToInt64Milliseconds(timeout);
}

std::pair<command::JobBuilder, size_t> build_job(const ExecOptions& options) {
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
  return {std::move(job), rows.size()};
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

/// Waits for the program, and writes its runs if it has succeeded.
ProgramInfo collect_runs(Client& client, const ClientOptions& options, const std::string& program_id,
                         RunDirectories& directories) {
  ProgramInfo program = watch_program(client, options, program_id);
  if (program.state == ProgramInfo::State::kSucceeded) {
    command::read_job_output(client, program_id, directories);
  }
  return program;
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
  ProgramInfo program;
  bool is_verified = true;
  if (!options.resumed_program_id.empty()) {
    program = collect_runs(client, client_options, options.resumed_program_id, directories);
    is_verified = program.is_verified || program.state != ProgramInfo::State::kSucceeded;
  }
  if (job) {
    directories.handle_fingerprint(job->first.compute_fingerprint());
    const auto is_complete = [&](uint64_t index) {
      return !options.resumed_program_id.empty() && directories.has_run(index);
    };
    if (std::optional<Submission> submission = job->first.make_submission(is_complete)) {
      submission->is_verified = submission->is_verification_optional = !options.is_local && !options.skips_verification;
      catch_interrupt(SIGINT);
      const std::string program_id = submit_interruptibly(client, *submission);
      if (options.is_detached) {
        client_options.is_json ? print_json({{"id", program_id}}) : void(std::cout << program_id << '\n');
        flush_confirmation(fmt::format("program {} was started", program_id));
        return ExitCode::kSuccess;
      }
      if (!options.is_local) {
        print_message(fmt::format("started program {}", program_id));
      }
      program = collect_runs(client, client_options, program_id, directories);
      is_verified = is_verified && program.is_verified;
    }
  }
  if (program.state != ProgramInfo::State::kSucceeded) {
    const bool was_verifying = program.state == ProgramInfo::State::kFailed && program.verification_run_count > 2;
    throw CommandError(
        is_interrupted() ? ExitCode::kInterrupted : ExitCode::kFailure,
        fmt::format("program {} {}{}", program.id, program.error.empty() ? "was cancelled" : "failed: " + program.error,
                    was_verifying ? "; --local --check names a file that differs between executions" : ""));
  }
  if (!is_verified && !options.is_local) {
    print_message("the results are not verified: they may depend on the machine, and a faulty one would go unnoticed");
  }
  Json result{{"id", program.id}, {"is_verified", is_verified}};
  const size_t run_count = job ? job->second : directories.get_missing_reasons().rbegin()->first + 1;
  const bool has_succeeded = report_runs(directories, run_count, result);
  if (client_options.is_json) {
    print_json(result);
  }
  return has_succeeded ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace neap::cli
