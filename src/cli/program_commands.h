// `neap run`, `submit`, `wait`, `result`, `cancel`, `remove`, `explain` and `programs`.
#pragma once

#include "cli/client_options.h"
#include "cli/exit_code.h"

namespace neap::cli {

/// Submits, waits and prints the output; SIGINT cancels the program. With `local`, it runs on this machine alone.
ExitCode run_program(const ClientOptions& options, const Submission& submission,
                     const std::optional<LocalOptions>& local);
/// Prints the id of the new program.
void submit_program(const ClientOptions& options, const Submission& submission);
/// Returns kSuccess only if the program succeeded.
ExitCode wait_for_program(const ClientOptions& options, const std::string& program_id);
/// Waits as wait_for_program() does, then prints the output.
ExitCode print_result(const ClientOptions& options, const std::string& program_id);
/// Fails if the program had already succeeded or failed.
void cancel_program(const ClientOptions& options, const std::string& program_id);
void remove_program(const ClientOptions& options, const std::string& program_id);
void explain_program(const ClientOptions& options, const std::string& program_id);
void list_programs(const ClientOptions& options);

/// Returns the id. Throws instead of starting the program once is_interrupted().
std::string submit_interruptibly(Client& client, const Submission& submission);
/// Shows progress and the log until the program ends, and cancels it once is_interrupted().
ProgramInfo watch_program(Client& client, const ClientOptions& options, const std::string& program_id,
                          const Client::ProgressHandler& on_update);

}  // namespace neap::cli
