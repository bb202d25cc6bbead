#include "cli/run_command.h"

#include <fcntl.h>
#include <neap/client.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <iostream>

#include "cli/command_line.h"
#include "cli/json_output.h"
#include "cli/text_output.h"

namespace neap::cli {
namespace {

ExitCode get_exit_code(const std::exception& error) {
  if (const auto* command_error = dynamic_cast<const CommandError*>(&error)) {
    return command_error->get_exit_code();
  }
  if (const auto* client_error = dynamic_cast<const ClientError*>(&error)) {
    if (client_error->get_code() == ClientError::Code::kNotFound) {
      return ExitCode::kNotFound;
    }
    if (client_error->get_code() == ClientError::Code::kOutcomeUnknown) {
      return ExitCode::kOutcomeUnknown;
    }
  }
  return ExitCode::kFailure;
}

/// Keeps other files from getting the number of a closed standard stream, whose use still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) {
      ::open("/", O_PATH);
    }
  }
}

}  // namespace

ExitCode run_command(const std::vector<std::string>& arguments) {
  reserve_standard_descriptors();
  // A broken pipe must not end a command between its effect and the report or cancellation of that effect.
  std::signal(SIGPIPE, SIG_IGN);
  std::ios::sync_with_stdio(false);
  try {
    const ExitCode exit_code = dispatch_command_line(arguments);
    if (!std::cout.flush()) {
      throw std::runtime_error("cannot write to stdout");
    }
    return exit_code;
  } catch (const std::exception& error) {
    print_message(error.what());
    // This does not ask the parser, which may be what failed.
    const auto separator = std::ranges::find(arguments, "--");
    if (std::find(arguments.begin(), separator, "--json") != separator) {
      print_json({{"error", error.what()}});
    }
    return get_exit_code(error);
  }
}

}  // namespace neap::cli
