#include "cli/run_command.h"

#include <neap/client.h>

#include <algorithm>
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

}  // namespace

ExitCode run_command(const std::vector<std::string>& arguments) {
  // A synchronized std::cin reports a read error as the end of the input, so `put` would store a truncated value.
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
