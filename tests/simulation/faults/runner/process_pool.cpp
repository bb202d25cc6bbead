#include "process_pool.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <fstream>

namespace neap::faults {
namespace {

std::string read_file(const FileDescriptor& file) {
  std::ifstream input(file.get_path());
  return {std::istreambuf_iterator<char>(input), {}};
}

double convert_to_seconds(const timeval& time) { return time.tv_sec + 1e-6 * time.tv_usec; }

}  // namespace

void ProcessPool::start_job(const std::function<std::string()>& job, OutcomeHandler on_outcome) {
  if (jobs_.size() == process_count_) {
    wait_for_job();
  }
  RunningJob running{{::memfd_create("result", 0), "memfd_create"},
                     {::memfd_create("errors", 0), "memfd_create"},
                     std::move(on_outcome)};
  const pid_t child = check_system_call(::fork(), "fork");
  if (child == 0) {
    run_child(job, running);
  }
  jobs_.emplace(child, std::move(running));
}

void ProcessPool::run_child(const std::function<std::string()>& job, const RunningJob& files) const noexcept {
  const rlimit cpu_limit{cpu_limit_s_, cpu_limit_s_ + 1};
  check_system_call(::setrlimit(RLIMIT_CPU, &cpu_limit), "setrlimit");
  if (captures_errors_) {
    const rlimit core_limit{};
    check_system_call(::setrlimit(RLIMIT_CORE, &core_limit), "setrlimit");
    check_system_call(::dup2(files.error_file.get_number(), STDERR_FILENO), "dup2");
  }
  std::ofstream(files.result_file.get_path()) << job();
  std::_Exit(EXIT_SUCCESS);
}

void ProcessPool::wait_for_all_jobs() {
  while (!jobs_.empty()) {
    wait_for_job();
  }
}

void ProcessPool::wait_for_job() {
  int status = 0;
  rusage usage{};
  const auto entry = jobs_.extract(check_system_call(::wait4(-1, &status, 0, &usage), "wait4"));
  if (!entry) {
    return;  // A child that this process inherited through exec.
  }
  const RunningJob& job = entry.mapped();
  Outcome outcome{status == 0, read_file(status == 0 ? job.result_file : job.error_file),
                  convert_to_seconds(usage.ru_utime) + convert_to_seconds(usage.ru_stime)};
  if (WIFSIGNALED(status)) {
    outcome.text.append(::strsignal(WTERMSIG(status))).push_back('\n');
  }
  job.on_outcome(outcome);
}

}  // namespace neap::faults
