// What an invalid command line of `run` or `collect` was meant to do. CLI11 may have assigned none of its options.
#pragma once

#include <neap/client.h>
#include <CLI/CLI.hpp>

#include <optional>
#include <string>
#include <vector>

namespace flood {

struct InvalidCommand {
  /// Scenario files or names. The first `certain_argument_count` cannot be the value of an unknown option.
  std::vector<std::string> arguments;
  size_t certain_argument_count = 0;
  std::string output_directory;
  std::string project;
  neap::ConnectOptions connection;
  std::optional<double> timeout_s;
  bool is_detached = false;
  bool uses_cluster = false;
};

/// `subcommand` supplies the names of the valid options. Any of them may lack its value.
InvalidCommand parse_invalid_command(int argc, char** argv, const CLI::App& subcommand);

}  // namespace flood
