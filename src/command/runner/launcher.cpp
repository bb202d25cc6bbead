#include "command/runner/launcher.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "worker/pool/child_process.h"

namespace neap::command {
namespace {

constexpr std::chrono::milliseconds kCheckInterval(50);
/// Fortran models keep large arrays on the stack.
constexpr rlim_t kStackBytes = rlim_t{256} << 20;
/// As in a shell.
constexpr int kCannotExecuteExitCode = 126;

/// A message from the child: an error's text, or else the listener of its signal calls.
struct SetupMessage {
  SetupMessage() = default;
  SetupMessage(const SetupMessage&) = delete;
  SetupMessage& operator=(const SetupMessage&) = delete;

  std::array<char, 512> text{};
  iovec vector{text.data(), text.size() - 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

void send_listener(int socket, int listener) {
  SetupMessage message;
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(sizeof listener), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(CMSG_DATA(control), &listener, sizeof listener);
  check_system_call(::sendmsg(socket, &message.header, 0), "sendmsg");
}

FileDescriptor receive_listener(int socket) {
  SetupMessage message;
  check_system_call(::recvmsg(socket, &message.header, MSG_CMSG_CLOEXEC), "recvmsg");
  const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  if (control == nullptr) {
    throw std::runtime_error(fmt::format("cannot start the command's sandbox: {}", message.text.data()));
  }
  int listener = -1;
  std::memcpy(&listener, CMSG_DATA(control), sizeof listener);
  return FileDescriptor(listener);
}

std::vector<char*> list_pointers(const std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(),
                         [](const std::string& text) { return const_cast<char*>(text.c_str()); });
  return pointers;
}

void configure_process(const Launch& launch) {
  check_system_call(::setsid(), "setsid");
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::signal(SIGPIPE, SIG_DFL);
  ::umask(022);
  check_system_call(::personality(ADDR_NO_RANDOMIZE), "personality");
  // Either fails only if the hard limit is lower. A core limit of 1, unlike 0, also stops piped dumps.
  const rlimit core_limit{1, 1};
  ::setrlimit(RLIMIT_CORE, &core_limit);
  const rlimit stack_limit{kStackBytes, kStackBytes};
  ::setrlimit(RLIMIT_STACK, &stack_limit);
  check_system_call(::chdir(launch.working_directory.c_str()), "chdir");
  const auto redirect_stream = [](int stream, const std::filesystem::path& path, int flags) {
    check_system_call(::dup2(FileDescriptor(path, flags).get_number(), stream), path.c_str());
  };
  redirect_stream(STDIN_FILENO, "/dev/null", O_RDONLY);
  redirect_stream(STDOUT_FILENO, launch.output_file, O_WRONLY | O_APPEND);
  redirect_stream(STDERR_FILENO, launch.error_file, O_WRONLY | O_APPEND);
  check_system_call(::close_range(STDERR_FILENO + 1, UINT_MAX, CLOSE_RANGE_CLOEXEC), "close_range");
}

[[noreturn]] void execute_in_child(const Launch& launch, int setup_socket) {
  try {
    configure_process(launch);
    send_listener(setup_socket, enter_command_sandbox(launch.paths).get_number());
  } catch (const std::exception& error) {
    ::send(setup_socket, error.what(), std::strlen(error.what()), 0);
    ::_exit(EXIT_FAILURE);
  }
  ::execve(launch.arguments.at(0).c_str(), list_pointers(launch.arguments).data(),
           list_pointers(launch.environment).data());
  fmt::print(stderr, "neap: cannot execute {}: {}\n", launch.arguments[0], std::generic_category().message(errno));
  ::_exit(kCannotExecuteExitCode);
}

uint64_t measure_descendant_memory(pid_t process) {
  uint64_t byte_count = 0;
  std::error_code error;  // The process may end at any time.
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process), error), end; task != end;
       task.increment(error)) {
    std::ifstream children(task->path() / "children");
    for (pid_t child = 0; children >> child;) {
      byte_count += measure_process_memory(child) + measure_descendant_memory(child);
    }
  }
  return byte_count;
}

/// Returns why the command must stop, or an empty string once its first process has ended.
std::string supervise_command(pid_t process, const FileDescriptor& listener, const LimitCheck& check_limits) {
  const FileDescriptor exit_event(::syscall(SYS_pidfd_open, process, 0), "pidfd_open");
  std::array<pollfd, 3> events{
      {{exit_event.get_number(), POLLIN}, {listener.get_number(), POLLIN}, {kRunnerDescriptor, POLLRDHUP}}};
  auto check_time = std::chrono::steady_clock::now() + kCheckInterval;
  while (true) {
    check_system_call(TEMP_FAILURE_RETRY(::poll(events.data(), events.size(), kCheckInterval.count())), "poll");
    if (events[0].revents != 0) {
      return {};
    }
    if ((events[1].revents & POLLIN) != 0) {
      answer_signal_request(listener, process);
    }
    if (events[2].revents != 0) {
      throw std::runtime_error("the worker has ended");
    }
    if (const auto now = std::chrono::steady_clock::now(); now >= check_time) {
      check_time = now + kCheckInterval;
      if (std::string reason = check_limits(measure_descendant_memory(::getpid())); !reason.empty()) {
        return reason;
      }
    }
  }
}

}  // namespace

RunEnd launch_command(const Launch& launch, const LimitCheck& check_limits) {
  // Orphans then stay visible to measure_descendant_memory() and to waitpid().
  check_system_call(::prctl(PR_SET_CHILD_SUBREAPER, 1), "prctl");
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()), "socketpair");
  const FileDescriptor parent_socket(sockets[0]);
  FileDescriptor child_socket(sockets[1]);
  const pid_t process = check_system_call(::fork(), "fork");
  if (process == 0) {
    execute_in_child(launch, child_socket.get_number());
  }
  child_socket = {};
  int wait_status = 0;
  absl::Cleanup end_processes = [process, &wait_status] {
    // The first process is not reaped yet, so its id still names this group.
    ::kill(-process, SIGKILL);
    ::waitpid(process, &wait_status, 0);
    while (::waitpid(-1, nullptr, __WALL) > 0) {
    }
  };
  const std::string stop_reason =
      supervise_command(process, receive_listener(parent_socket.get_number()), check_limits);
  std::move(end_processes).Invoke();
  if (!stop_reason.empty() || (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) == SIGKILL)) {
    return {.missing_reason = stop_reason.empty() ? "was killed, probably for lack of memory" : stop_reason};
  }
  return {.exit_code = WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : 128 + WTERMSIG(wait_status)};
}

}  // namespace neap::command
