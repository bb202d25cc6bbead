#pragma once

#include "worker/ring/worker_protocol.h"

namespace neap {

struct WorkerExit {
  /// The worker was ended by a signal that its module cannot have caused, such as SIGKILL or SIGTERM.
  bool is_external = false;
  /// A phrase that follows the microthread's name, such as "overflowed its stack of 8 MiB".
  std::string description;
  bool is_voluntary = false;  ///< It exited between two tasks, to be replaced.
};

/// `wait_status` is from waitpid().
WorkerExit classify_worker_exit(int wait_status, const FaultReport& fault);

WorkerExit make_corruption_exit(std::string_view evidence);

}  // namespace neap
