#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "driver/core_set.h"

namespace neap::bench {

/// A process that cannot be left behind: it is killed by the destructor, and when the thread that started it ends.
class ChildProcess {
 public:
  struct Exit {
    int wait_status = 0;  ///< 0 for success.
    double cpu_s = 0;
  };

  /// Starts `arguments` in a process group of its own, appending its stdout to `output_path` and its stderr to
  /// `log_path`. It and its descendants run only on `cores`.
  ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& output_path,
               std::filesystem::path log_path, const CoreSet& cores = {});
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_pid() const { return pid_; }
  /// Does nothing if the process has exited.
  void send_signal(int signal_number) const;
  /// Does not block.
  const std::optional<Exit>& poll_exit();
  /// Returns false if the process still runs at `deadline_s`, a time of get_time_s().
  bool wait_for_exit(double deadline_s);
  /// Returns how the exited process ended, and the last line of its log.
  std::string describe_exit() const;

 private:
  std::filesystem::path log_path_;
  pid_t pid_ = 0;
  std::optional<Exit> exit_;
};

}  // namespace neap::bench
