#include "cli/program_commands.h"

#include <absl/cleanup/cleanup.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <csignal>
#include <future>
#include <iostream>

#include "cli/interrupt.h"
#include "cli/json_output.h"
#include "cli/text_output.h"
#include "monitor/status_report.h"

namespace neap::cli {
namespace {

using State = ProgramInfo::State;

/// Prints the log lines of `program` from `next_index` on to stderr, and advances `next_index`.
void print_new_log_lines(const ProgramInfo& program, uint64_t& next_index, ProgressLine& progress_line) {
  const uint64_t first_index = program.dropped_log_line_count;
  for (; next_index < first_index + program.log_lines.size(); ++next_index) {
    progress_line.set_text("");
    if (next_index < first_index) {
      print_message(fmt::format("{} log lines were dropped", first_index - next_index));
      next_index = first_index;
    }
    std::cerr << escape_text(program.log_lines.at(next_index - first_index)) + '\n';
  }
}

/// Shows progress and the log until the program ends, and cancels it once is_interrupted().
ProgramInfo wait_until_ended(Client& client, const ClientOptions& options, const std::string& program_id,
                             const Client::ProgressHandler& on_update = {}) {
  ProgressLine progress_line;
  uint64_t next_log_index = 0;
  const auto on_progress = [&](const ProgramInfo& program) {
    print_new_log_lines(program, next_log_index, progress_line);
    progress_line.set_text(fmt::format("{}: {}", get_state_name(program.state), format_progress(program)));
    if (on_update) {
      on_update(program);
    }
    if (is_interrupted() && !program.has_ended()) {
      client.cancel_program(program_id);
    }
  };
  const auto timeout = options.has_explicit_timeout ? std::optional(options.connection.timeout) : std::nullopt;
  try {
    return client.wait_for_program(program_id, on_progress, timeout);
  } catch (const ClientError& error) {
    if (error.get_code() != ClientError::Code::kUnavailable) {
      throw;
    }
    throw CommandError(ExitCode::kOutcomeUnknown,
                       fmt::format("{}; resume with `neap result {}`", error.what(), program_id));
  }
}

/// Says why an ended program did not succeed, and returns the exit code for its state.
ExitCode report_outcome(const ProgramInfo& program) {
  if (program.state == State::kSucceeded) {
    return ExitCode::kSuccess;
  }
  const std::string outcome = program.state == State::kCancelled ? "was cancelled" : "failed: " + program.error;
  print_message(fmt::format("program {} ({}) {}", program.id, program.name, outcome));
  return is_interrupted() ? ExitCode::kInterrupted : ExitCode::kFailure;
}

ExitCode wait_and_print_output(Client& client, const ClientOptions& options, const std::string& program_id) {
  const ProgramInfo program = wait_until_ended(client, options, program_id);
  Json result = describe_program(program);
  if (program.state == State::kSucceeded) {
    Json& entries = result["output"] = Json::array();
    client.read_output(program_id, [&](std::string_view key, std::string_view value) {
      if (options.is_json) {
        Json& entry = entries.emplace_back();
        set_bytes_field(entry, "key", key);
        set_bytes_field(entry, "value", value);
      } else {
        std::cout << value;
      }
    });
  }
  if (options.is_json) {
    print_json(result);
  }
  return report_outcome(program);
}

void throw_if_interrupted() {
  if (is_interrupted()) {
    throw CommandError(ExitCode::kInterrupted, "interrupted; the program was not started");
  }
}

/// An interrupt can also end the producer of an input, whose pipe then looks complete.
std::string submit_unless_interrupted(Client& client, Submission submission) {
  for (SubmissionInput& input : submission.inputs) {
    input.produce_value = [produce_value = std::move(input.produce_value)] {
      throw_if_interrupted();
      return produce_value();
    };
  }
  return client.submit_program(submission, [] {
    throw_if_interrupted();
    return WorkDeclaration();
  });
}

/// A timeout's error names the awaited sites. Without a quorum no view records a crash, so only the status knows them.
std::vector<std::string> request_explanation(const ConnectOptions& options, const std::string& program_id) {
  auto lines = std::async(std::launch::async, [&] { return Client::connect(options).explain_program(program_id); });
  std::vector<std::string> awaited_addresses;
  if (lines.wait_for(options.timeout / 2) == std::future_status::timeout) {
    try {
      awaited_addresses =
          Client::connect({options.addresses, options.key_file, options.timeout / 2}).get_status().awaited_addresses;
    } catch (const ClientError&) {
      return lines.get();
    }
  }
  try {
    return lines.get();
  } catch (const ClientError& error) {
    if (error.get_code() != ClientError::Code::kUnavailable || awaited_addresses.empty()) {
      throw;
    }
    throw ClientError(error.get_code(),
                      fmt::format("{}; the cluster waits for {}", error.what(), fmt::join(awaited_addresses, ", ")));
  }
}

/// The local runtime has no stored data sets, so it gets copies of the cluster's.
std::string submit_locally(Client& local_client, const ConnectOptions& connection, Submission submission) {
  std::string temporary_directory;
  const absl::Cleanup remove_copies = [&temporary_directory] {
    std::error_code ignored;
    std::filesystem::remove_all(temporary_directory, ignored);
  };
  for (size_t index = 0; index < submission.data_sets.size(); ++index) {
    DataSetBinding& data_set = submission.data_sets[index];
    if (!data_set.directory.empty()) {
      continue;
    }
    if (temporary_directory.empty()) {
      std::string path = std::filesystem::temp_directory_path() / "neap-data-XXXXXX";
      if (::mkdtemp(path.data()) == nullptr) {
        throw std::system_error(errno, std::generic_category(), "cannot create " + path);
      }
      temporary_directory = path;
    }
    data_set.directory = std::filesystem::path(temporary_directory) / std::to_string(index);
    try {
      Client::connect(connection).get_data_set(data_set.name, data_set.directory);
    } catch (const ClientError& error) {
      throw ClientError(
          error.get_code(),
          fmt::format("cannot copy data set '{0}' from the cluster: {1}; --data-set {0}=DIR needs no cluster",
                      data_set.name, error.what()));
    }
    throw_if_interrupted();
  }
  return submit_unless_interrupted(local_client, std::move(submission));
}

}  // namespace

ExitCode run_program(const ClientOptions& options, const Submission& submission,
                     const std::optional<LocalOptions>& local) {
  Client client = local ? Client::start_local(*local) : Client::connect(options.connection);
  catch_interrupt(SIGINT);
  if (local) {
    return wait_and_print_output(client, options, submit_locally(client, options.connection, submission));
  }
  const std::string program_id = submit_unless_interrupted(client, submission);
  try {
    if (is_interrupted()) {
      client.cancel_program(program_id);
    }
    const ExitCode exit_code = wait_and_print_output(client, options, program_id);
    flush_confirmation(fmt::format("program {} has run", program_id));
    return exit_code;
  } catch (const ClientError& error) {
    throw CommandError(ExitCode::kOutcomeUnknown,
                       fmt::format("program {} was started, but {}", program_id, error.what()));
  }
}

void submit_program(const ClientOptions& options, const Submission& submission) {
  const std::string program_id = Client::connect(options.connection).submit_program(submission);
  if (options.is_json) {
    print_json({{"id", program_id}});
  } else {
    std::cout << program_id << '\n';
  }
  flush_confirmation(fmt::format("program {} was started", program_id));
}

ExitCode wait_for_program(const ClientOptions& options, const std::string& program_id) {
  Client client = Client::connect(options.connection);
  const ProgramInfo program = wait_until_ended(client, options, program_id);
  if (options.is_json) {
    print_json(describe_program(program));
  }
  return report_outcome(program);
}

ExitCode print_result(const ClientOptions& options, const std::string& program_id) {
  Client client = Client::connect(options.connection);
  return wait_and_print_output(client, options, program_id);
}

void cancel_program(const ClientOptions& options, const std::string& program_id) {
  const ProgramInfo program = Client::connect(options.connection).cancel_program(program_id);
  if (program.state != State::kCancelled) {
    throw std::runtime_error(fmt::format("program {} had already {}", program_id, get_state_name(program.state)));
  }
  if (options.is_json) {
    print_json(describe_program(program));
  }
  flush_confirmation(fmt::format("program {} is cancelled", program_id));
}

void remove_program(const ClientOptions& options, const std::string& program_id) {
  Client client = Client::connect(options.connection);
  // Throws kNotFound. The cluster confirms a second removal, which it cannot tell from a repeated request.
  client.get_program(program_id);
  client.remove_program(program_id);
  if (options.is_json) {
    print_json({{"id", program_id}});
  }
  flush_confirmation(fmt::format("program {} is removed", program_id));
}

void explain_program(const ClientOptions& options, const std::string& program_id) {
  const std::vector<std::string> lines = request_explanation(options.connection, program_id);
  if (options.is_json) {
    print_json({{"id", program_id}, {"lines", lines}});
    return;
  }
  for (const std::string& line : lines) {
    std::cout << escape_text(line) << '\n';
  }
}

void list_programs(const ClientOptions& options) {
  const std::vector<ProgramInfo> programs = Client::connect(options.connection).list_programs();
  if (options.is_json) {
    Json entries = Json::array();
    for (const ProgramInfo& program : programs) {
      entries.push_back(describe_program(program));
    }
    print_json({{"programs", entries}});
    return;
  }
  std::vector<TableRow> rows = {{"ID", "STATE", "PROGRESS", "SUBMITTED", "DEADLINE", "NAME"}};
  for (const ProgramInfo& program : programs) {
    rows.push_back({program.id, std::string(get_state_name(program.state)), format_progress(program),
                    format_time(program.submit_unix_ms), format_time(program.deadline_unix_ms), program.name});
  }
  std::cout << format_table(std::move(rows));
}

std::string submit_interruptibly(Client& client, const Submission& submission) {
  return submit_unless_interrupted(client, submission);
}

ProgramInfo watch_program(Client& client, const ClientOptions& options, const std::string& program_id,
                          const Client::ProgressHandler& on_update) {
  return wait_until_ended(client, options, program_id, on_update);
}

}  // namespace neap::cli
