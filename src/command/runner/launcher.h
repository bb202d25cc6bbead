// Starts a command in its sandbox, and supervises it.
#pragma once

#include <chrono>
#include <functional>

#include "command/protocol.h"
#include "command/runner/sandbox.h"

namespace neap::command {

struct Launch {
  std::vector<std::string> arguments;  ///< The first is the executable's path.
  std::vector<std::string> environment;
  std::filesystem::path working_directory;
  std::filesystem::path output_file;
  std::filesystem::path error_file;
  SandboxPaths paths;
};

/// Returns why the command must stop, or an empty string. `memory_bytes` is the sum over its processes.
using LimitCheck = std::function<std::string(uint64_t memory_bytes)>;

/// Returns once the first process has ended and all others are killed. Calls `check_limits` every 50 ms. Throws if the
/// sandbox cannot be entered, and if the peer of kRunnerDescriptor closes it. The caller has no other thread or child.
RunEnd launch_command(const Launch& launch, const LimitCheck& check_limits);

}  // namespace neap::command
