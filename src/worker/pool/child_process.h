#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <vector>

#include "base/system_call.h"

namespace neap {

/// Returns the anonymous memory of `process`, resident or swapped, or 0 if it has ended.
uint64_t measure_process_memory(pid_t process);

/// A process with no variable but TZ, and default signal handling. It starts in its parent's process group, with all
/// signals blocked except SIGSYS, which the sandbox needs.
class ChildProcess {
 public:
  /// Starts `arguments[0]`. `descriptors[i]` becomes its descriptor i, and it inherits no other. Throws
  /// std::system_error.
  ChildProcess(std::vector<std::string> arguments, std::span<const int> descriptors);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills the process and blocks until it has ended.
  ~ChildProcess();

  /// Becomes readable when the process ends.
  int get_exit_descriptor() const { return exit_descriptor_.get_number(); }
  /// Sets whether the main thread, which has the lowest priority, takes a core from another such thread when it wakes.
  void set_preempting(bool is_preempting);
  pid_t get_id() const { return pid_; }
  uint64_t measure_memory_bytes() const { return measure_process_memory(pid_); }
  /// Returns the sum over all threads, or nullopt if the kernel does not tell.
  std::optional<std::chrono::nanoseconds> measure_cpu_time() const;
  void kill_process() const;
  /// Continues the process if it is stopped.
  void resume_process() const;
  /// Blocks until the process has ended, and returns its status as waitpid() does.
  int wait_for_exit();

 private:
  void send_signal(int signal_number) const;

  pid_t pid_ = 0;
  FileDescriptor exit_descriptor_;
  std::optional<int> wait_status_;
  bool is_preempting_ = false;
};

}  // namespace neap
