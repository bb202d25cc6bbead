#pragma once

#include <sys/types.h>

#include <functional>
#include <map>
#include <string>

#include "base/system_call.h"

namespace neap::faults {

/// Runs each job in a forked process, so that a failed assertion, a crash or an endless loop fails only that job.
class ProcessPool {
 public:
  struct Outcome {
    bool is_success = false;
    /// What the job returned or, after a failure, its standard error.
    std::string text;
    double cpu_time_s = 0;
  };

  using OutcomeHandler = std::function<void(const Outcome& outcome)>;

  /// Unless `captures_errors` is set, the jobs share this process's standard error.
  ProcessPool(size_t process_count, uint32_t cpu_limit_s, bool captures_errors)
      : process_count_(process_count), cpu_limit_s_(cpu_limit_s), captures_errors_(captures_errors) {}

  /// First waits for an earlier job if `process_count` are running.
  void start_job(const std::function<std::string()>& job, OutcomeHandler on_outcome);
  void wait_for_all_jobs();

 private:
  struct RunningJob {
    FileDescriptor result_file;
    FileDescriptor error_file;
    OutcomeHandler on_outcome;
  };

  [[noreturn]] void run_child(const std::function<std::string()>& job, const RunningJob& files) const noexcept;
  void wait_for_job();

  size_t process_count_;
  uint32_t cpu_limit_s_;
  bool captures_errors_;
  std::map<pid_t, RunningJob> jobs_;
};

}  // namespace neap::faults
