// The confinement of a command, which needs no namespaces and no privileges.
//
// Landlock limits which files it can open. Only the rights of ABI 2 are used, which is what Debian 12's kernel has, so
// the sandbox is the same on newer kernels. A seccomp allow-list covers the rest: truncation by path, metadata, sockets
// and other processes. A filter cannot tell the command's processes from others, so it passes signals to the runner.
#pragma once

#include <vector>

#include "base/system_call.h"

namespace neap::command {

struct SandboxPaths {
  std::vector<std::filesystem::path> readable;  ///< Files and trees, which may also be executed.
  std::vector<std::filesystem::path> writable;
};

/// Irreversibly confines this process and its descendants, which cannot leave its process group. Returns the descriptor
/// for answer_signal_request(), which is closed by exec. Throws std::runtime_error.
FileDescriptor enter_command_sandbox(const SandboxPaths& paths);

/// Lets the pending signal call of a confined process proceed only if its target is in `process_group`.
void answer_signal_request(const FileDescriptor& listener, pid_t process_group);

}  // namespace neap::command
