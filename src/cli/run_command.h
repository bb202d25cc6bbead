#pragma once

#include <string>
#include <vector>

#include "cli/exit_code.h"

namespace neap::cli {

/// Runs the `neap` command with `arguments` (argv without the program name), and reports any failure.
ExitCode run_command(const std::vector<std::string>& arguments);

}  // namespace neap::cli
