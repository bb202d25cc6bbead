#include "driver/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <fstream>

#include "base/system_call.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr int kExecFailureCode = 127;

/// posix_spawn cannot set the parent-death signal.
pid_t start_process(char* const* argv, int output_descriptor, int log_descriptor, const CoreSet& cores) {
  cpu_set_t core_mask;
  CPU_ZERO(&core_mask);
  for (const int core : cores) {
    CPU_SET(core, &core_mask);
  }
  const bool is_confined = !cores.empty();
  const pid_t pid = vfork();
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    setpgid(0, 0);
    dup2(output_descriptor, STDOUT_FILENO);
    dup2(log_descriptor, STDERR_FILENO);
    close_range(STDERR_FILENO + 1, ~0U, 0);
    if (!is_confined || sched_setaffinity(0, sizeof core_mask, &core_mask) == 0) {
      execv(argv[0], argv);
    }
    _exit(kExecFailureCode);
  }
  return pid;
}

double to_seconds(const timeval& time) { return time.tv_sec + time.tv_usec / 1e6; }

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, const std::filesystem::path& output_path,
                           std::filesystem::path log_path, const CoreSet& cores)
    : log_path_(std::move(log_path)) {
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });
  constexpr int kFlags = O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC;
  const FileDescriptor output(open(output_path.c_str(), kFlags, 0644));
  const FileDescriptor log(open(log_path_.c_str(), kFlags, 0644));
  const bool can_start = output.is_open() && log.is_open() && access(argv[0], X_OK) == 0;
  pid_ = can_start ? start_process(argv.data(), output.get_number(), log.get_number(), cores) : -1;
  if (pid_ < 0) {
    throw fmt::system_error(errno, "cannot start {} with log {}", arguments[0], log_path_.string());
  }
}

ChildProcess::~ChildProcess() {
  if (!exit_) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
}

void ChildProcess::send_signal(int signal_number) const {
  if (!exit_) {
    kill(pid_, signal_number);
  }
}

const std::optional<ChildProcess::Exit>& ChildProcess::poll_exit() {
  int wait_status = 0;
  rusage usage{};
  if (!exit_ && wait4(pid_, &wait_status, WNOHANG, &usage) == pid_) {
    exit_ = {wait_status, to_seconds(usage.ru_utime) + to_seconds(usage.ru_stime)};
  }
  return exit_;
}

bool ChildProcess::wait_for_exit(double deadline_s) {
  while (!poll_exit() && get_time_s() < deadline_s) {
    sleep_interruptibly(0.005);
  }
  return exit_.has_value();
}

std::string ChildProcess::describe_exit() const {
  std::ifstream log(log_path_);
  std::string last_line;
  for (std::string line; std::getline(log, line);) {
    last_line = line;
  }
  const int status = exit_->wait_status;
  return fmt::format("{} {}; {} ends with: {}", WIFSIGNALED(status) ? "signal" : "exit code",
                     WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status), log_path_.filename().string(),
                     last_line);
}

}  // namespace neap::bench
