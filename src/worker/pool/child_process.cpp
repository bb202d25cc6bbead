#include "worker/pool/child_process.h"

#include <sched.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <memory>

namespace neap {
namespace {

/// The kernel's sched_attr, whose header conflicts with glibc's.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_BATCH;
  uint64_t flags = 0;
  int32_t nice = PRIO_MAX - 1;
  uint32_t priority = 0;
  uint64_t slice_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

void check_spawn_call(int error_number) {
  if (error_number != 0) {
    throw std::system_error(error_number, std::generic_category(), "posix_spawn");
  }
}

pid_t spawn_process(std::vector<std::string> arguments, std::span<const int> descriptors) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  const std::shared_ptr<posix_spawn_file_actions_t> actions_owner(&actions, ::posix_spawn_file_actions_destroy);
  // A source may have the number of an earlier target, so all first go to numbers that are neither.
  const int count = static_cast<int>(descriptors.size());
  std::vector<int> temporaries;
  for (int number = count; temporaries.size() < descriptors.size(); ++number) {
    if (std::ranges::count(descriptors, number) == 0) {
      check_spawn_call(::posix_spawn_file_actions_adddup2(&actions, descriptors[temporaries.size()], number));
      temporaries.push_back(number);
    }
  }
  for (int target = 0; target < count; ++target) {
    check_spawn_call(::posix_spawn_file_actions_adddup2(&actions, temporaries[target], target));
  }
  check_spawn_call(::posix_spawn_file_actions_addclosefrom_np(&actions, count));

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  const std::shared_ptr<posix_spawnattr_t> attributes_owner(&attributes, ::posix_spawnattr_destroy);
  sigset_t signals;
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::sigdelset(&signals, SIGSYS);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  // With POSIX_SPAWN_SETPGROUP, the child could get the old group's SIGSTOP but not its SIGCONT. This thread would then
  // wait for its exec for ever.
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  std::vector<char*> argument_pointers(arguments.size() + 1);
  std::ranges::transform(arguments, argument_pointers.begin(), [](std::string& argument) { return argument.data(); });
  // Without TZ, each call of mktime would examine /etc/localtime.
  std::string time_zone = "TZ=UTC0";
  const std::array<char*, 2> environment{time_zone.data(), nullptr};
  pid_t pid = 0;
  check_spawn_call(
      ::posix_spawn(&pid, arguments[0].c_str(), &actions, &attributes, argument_pointers.data(), environment.data()));
  return pid;
}

}  // namespace

ChildProcess::ChildProcess(std::vector<std::string> arguments, std::span<const int> descriptors)
    : pid_(spawn_process(std::move(arguments), descriptors)) {
  try {
    exit_descriptor_ = FileDescriptor(::syscall(SYS_pidfd_open, pid_, 0), "pidfd_open");
  } catch (const std::system_error&) {
    kill_process();
    wait_for_exit();
    throw;
  }
}

ChildProcess::~ChildProcess() {
  kill_process();
  wait_for_exit();
}

void ChildProcess::set_preempting(bool is_preempting) {
  if (!wait_status_ && std::exchange(is_preempting_, is_preempting) != is_preempting) {
    // Since Linux 6.12, the shorter slice preempts. A failure costs only latency.
    const auto attributes =
        is_preempting ? SchedulingAttributes{.policy = SCHED_OTHER, .slice_ns = 500'000} : SchedulingAttributes{};
    ::syscall(SYS_sched_setattr, pid_, &attributes, 0);
  }
}

uint64_t measure_process_memory(pid_t process) {
  std::ifstream status("/proc/" + std::to_string(process) + "/status");
  uint64_t size_kib = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("RssAnon:") || line.starts_with("VmSwap:")) {
      size_kib += std::stoull(line.substr(line.find(':') + 1));
    }
  }
  return size_kib << 10U;
}

std::optional<std::chrono::nanoseconds> ChildProcess::measure_cpu_time() const {
  clockid_t clock = 0;
  timespec time{};
  if (::clock_getcpuclockid(pid_, &clock) != 0 || ::clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

void ChildProcess::kill_process() const { send_signal(SIGKILL); }

void ChildProcess::resume_process() const { send_signal(SIGCONT); }

void ChildProcess::send_signal(int signal_number) const {
  if (!wait_status_) {  // Once the process is reaped, its id may be reused.
    ::kill(pid_, signal_number);
  }
}

int ChildProcess::wait_for_exit() {
  if (!wait_status_) {
    int status = 0;
    TEMP_FAILURE_RETRY(::waitpid(pid_, &status, 0));
    wait_status_ = status;
  }
  return *wait_status_;
}

}  // namespace neap
