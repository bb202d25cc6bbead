#pragma once

#include <string>
#include <vector>

#include "cli/exit_code.h"

namespace neap::cli {

/// Parses `arguments` and runs the command that they name.
ExitCode dispatch_command_line(std::vector<std::string> arguments);

}  // namespace neap::cli
