#pragma once

#include <csignal>

#include "base/system_call.h"

namespace neap {

/// As fork(), but the child leads a new process group. Throws std::system_error.
inline pid_t fork_process_group() {
  const pid_t pid = check_system_call(::fork(), "fork");
  ::setpgid(pid, 0);  // In both processes, since either may run first.
  if (pid != 0) {
    ::kill(pid, SIGCONT);  // The child may have left the old group between that group's SIGSTOP and SIGCONT.
  }
  return pid;
}

}  // namespace neap
