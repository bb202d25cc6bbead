#include "command/runner/sandbox.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/landlock.h>
#include <sched.h>
#include <seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <memory>

namespace neap::command {
namespace {

constexpr uint64_t kAllRights = (LANDLOCK_ACCESS_FS_REFER << 1U) - 1;
constexpr uint64_t kReadRights =
    LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_READ_DIR;
constexpr uint64_t kWriteRights = kAllRights & ~(LANDLOCK_ACCESS_FS_MAKE_CHAR | LANDLOCK_ACCESS_FS_MAKE_BLOCK);
constexpr uint64_t kFileRights =
    LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_READ_FILE | LANDLOCK_ACCESS_FS_WRITE_FILE;

/// Calls that affect only the command's own processes and descriptors, or paths that Landlock checks, or that only read
/// metadata. Any call that is not listed in this file fails with ENOSYS.
constexpr std::string_view kAllowedCalls =
    "brk mmap munmap mremap mprotect madvise msync mincore membarrier memfd_create "
    "read write readv writev pread64 pwrite64 preadv pwritev preadv2 pwritev2 lseek sendfile copy_file_range splice "
    "close close_range dup dup2 dup3 pipe pipe2 flock fsync fdatasync ftruncate fallocate fadvise64 creat "
    "stat lstat fstat newfstatat statx statfs fstatfs access faccessat faccessat2 readlink readlinkat getdents "
    "getdents64 "
    "getcwd chdir fchdir umask mkdir mkdirat rmdir unlink unlinkat rename renameat renameat2 link linkat symlink "
    "symlinkat mknod mknodat "
    "poll ppoll select pselect6 epoll_create epoll_create1 epoll_ctl epoll_wait epoll_pwait eventfd eventfd2 "
    "sendmsg recvmsg sendto recvfrom shutdown getsockname getsockopt "
    "fork vfork execve execveat wait4 waitid exit exit_group arch_prctl prctl set_tid_address set_robust_list rseq "
    "futex "
    "rt_sigaction rt_sigprocmask rt_sigreturn rt_sigpending rt_sigsuspend rt_sigtimedwait sigaltstack restart_syscall "
    "pause alarm setitimer getitimer timer_create timer_settime timer_delete timerfd_create timerfd_settime signalfd4 "
    "nanosleep clock_nanosleep clock_gettime clock_getres gettimeofday time times getrusage getrandom "
    "getpid getppid gettid getpgrp getpgid getsid getuid geteuid getresuid getgid getegid getresgid getgroups "
    "getrlimit setrlimit getpriority sched_yield sched_getaffinity sched_getparam sched_getscheduler "
    "sched_get_priority_min sched_get_priority_max getcpu uname sysinfo";
/// Landlock does not restrict these, so they must have no effect. They succeed, since copying a file makes them.
constexpr std::string_view kIgnoredCalls =
    "chmod fchmod fchmodat chown fchown lchown fchownat utime utimes futimesat utimensat sched_setaffinity";
constexpr std::string_view kAttributeCalls =
    "getxattr lgetxattr fgetxattr listxattr llistxattr flistxattr setxattr lsetxattr fsetxattr removexattr "
    "lremovexattr fremovexattr";
constexpr std::string_view kSignalCalls = "kill tkill tgkill";

void restrict_paths(const SandboxPaths& paths) {
  const landlock_ruleset_attr attributes{kAllRights};
  const FileDescriptor ruleset(::syscall(SYS_landlock_create_ruleset, &attributes, sizeof attributes, 0),
                               "landlock_create_ruleset");
  for (const auto& [list, rights] : {std::pair(&paths.readable, kReadRights), {&paths.writable, kWriteRights}}) {
    for (const std::filesystem::path& path : *list) {
      const FileDescriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC), path.c_str());
      const landlock_path_beneath_attr rule{is_directory(path) ? rights : rights & kFileRights, file.get_number()};
      check_system_call(::syscall(SYS_landlock_add_rule, ruleset.get_number(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0),
                        "landlock_add_rule");
    }
  }
  check_system_call(::syscall(SYS_landlock_restrict_self, ruleset.get_number(), 0), "landlock_restrict_self");
}

int check_filter_call(int result) {
  if (result < 0) {
    throw std::system_error(-result, std::generic_category(), "cannot install the command's seccomp filter");
  }
  return result;
}

FileDescriptor restrict_system_calls() {
  const std::unique_ptr<void, void (*)(void*)> filter(::seccomp_init(SCMP_ACT_ERRNO(ENOSYS)), ::seccomp_release);
  const auto add_rules = [&filter](uint32_t action, std::string_view names, std::vector<scmp_arg_cmp> conditions = {}) {
    for (const std::string& name : std::vector<std::string>(absl::StrSplit(std::string(names), ' '))) {
      check_filter_call(::seccomp_rule_add_array(filter.get(), action, ::seccomp_syscall_resolve_name(name.c_str()),
                                                 conditions.size(), conditions.data()));
    }
  };
  // The kernel ignores the upper half of these arguments.
  const auto match_bits = [](unsigned index, uint32_t value, uint32_t mask = UINT32_MAX) {
    return scmp_arg_cmp{index, SCMP_CMP_MASKED_EQ, mask, value};
  };
  add_rules(SCMP_ACT_ALLOW, kAllowedCalls);
  add_rules(SCMP_ACT_ERRNO(0), kIgnoredCalls);
  add_rules(SCMP_ACT_ERRNO(ENOTSUP), kAttributeCalls);
  add_rules(SCMP_ACT_ERRNO(EPERM), "socket connect bind setsid setpgid truncate ptrace");
  add_rules(SCMP_ACT_NOTIFY, kSignalCalls);
  // O_RDONLY | O_TRUNC would truncate a file that Landlock lets the command only read.
  for (const int mode : {O_RDONLY, O_WRONLY, O_RDWR, O_WRONLY | O_TRUNC, O_RDWR | O_TRUNC}) {
    add_rules(SCMP_ACT_ALLOW, "open", {match_bits(1, mode, O_ACCMODE | O_TRUNC)});
    add_rules(SCMP_ACT_ALLOW, "openat", {match_bits(2, mode, O_ACCMODE | O_TRUNC)});
  }
  // This omits F_SETOWN, which directs signals to any process, and F_SETLEASE, which blocks others' opens.
  for (const int command : {F_DUPFD, F_DUPFD_CLOEXEC, F_GETFD, F_SETFD, F_GETFL, F_SETFL, F_GETLK, F_SETLK, F_SETLKW,
                            F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_GETPIPE_SZ, F_SETPIPE_SZ}) {
    add_rules(SCMP_ACT_ALLOW, "fcntl", {match_bits(1, command)});
  }
  for (const int request : {TCGETS, TIOCGWINSZ, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX}) {
    add_rules(SCMP_ACT_ALLOW, "ioctl", {match_bits(1, request)});
  }
  // A datagram socket could send to any named socket.
  add_rules(SCMP_ACT_ALLOW, "socketpair",
            {match_bits(0, AF_UNIX), match_bits(1, SOCK_STREAM, ~static_cast<uint32_t>(SOCK_CLOEXEC | SOCK_NONBLOCK))});
  add_rules(SCMP_ACT_ALLOW, "prlimit64", {match_bits(0, 0)});
  constexpr uint32_t kRefusedCloneFlags = CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | CLONE_NEWUSER |
                                          CLONE_NEWPID | CLONE_NEWNET | CLONE_PARENT;
  add_rules(SCMP_ACT_ALLOW, "clone", {match_bits(0, 0, kRefusedCloneFlags)});
  check_filter_call(::seccomp_load(filter.get()));
  return FileDescriptor(check_filter_call(::seccomp_notify_fd(filter.get())));
}

}  // namespace

FileDescriptor enter_command_sandbox(const SandboxPaths& paths) {
  check_system_call(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "prctl");
  restrict_paths(paths);
  return restrict_system_calls();
}

void answer_signal_request(const FileDescriptor& listener, pid_t process_group) {
  seccomp_notif request{};
  // Both calls fail only if the requesting process has died or was interrupted.
  if (::ioctl(listener.get_number(), SECCOMP_IOCTL_NOTIF_RECV, &request) != 0) {
    return;
  }
  const auto target = static_cast<pid_t>(request.data.args[0]);
  const pid_t target_group = target > 0                                ? ::getpgid(target)
                             : target == 0 || target == -process_group ? process_group
                                                                       : 0;
  seccomp_notif_resp response{.id = request.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
  if (target_group != process_group) {
    response = {.id = request.id, .error = target_group < 0 ? -ESRCH : -EPERM};
  }
  ::ioctl(listener.get_number(), SECCOMP_IOCTL_NOTIF_SEND, &response);
}

}  // namespace neap::command
