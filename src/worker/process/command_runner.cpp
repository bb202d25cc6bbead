#include "worker/process/command_runner.h"

#include <sys/socket.h>

#include <climits>

#include "base/system_call.h"
#include "worker/process/sandbox.h"

namespace neap {
namespace {

/// A site kills a worker that uses no CPU time for 10 s, or for 0.5 s if its task is cancelled. This timeout prevents
/// only the first.
constexpr timeval kSocketTimeout{.tv_sec = 2};

bool has_command_runner = false;

}  // namespace

void start_command_runner(const char* directory, const char* memory_cap_bytes) {
  lower_priority();
  const std::string executable = std::filesystem::read_symlink("/proc/self/exe").replace_filename("neap-runner");
  // Otherwise one of the sockets would get this number.
  check_system_call(::dup2(STDIN_FILENO, kCommandRunnerDescriptor), "dup2");
  std::array<int, 2> sockets{};
  check_system_call(::socketpair(AF_UNIX, SOCK_STREAM, 0, sockets.data()), "socketpair");
  const FileDescriptor own_socket(sockets[0]);
  const FileDescriptor runner_socket(sockets[1]);
  if (check_system_call(::fork(), "fork") == 0) {
    ::dup2(runner_socket.get_number(), kCommandRunnerDescriptor);
    ::close_range(kSharedStateDescriptor + 1, kCommandRunnerDescriptor - 1, 0);
    ::close_range(kCommandRunnerDescriptor + 1, UINT_MAX, 0);
    ::execl(executable.c_str(), executable.c_str(), kWorkerProtocolArgument.data(), directory, memory_cap_bytes,
            nullptr);
    ::_exit(EXIT_FAILURE);
  }
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    check_system_call(::setsockopt(own_socket.get_number(), SOL_SOCKET, option, &kSocketTimeout, sizeof kSocketTimeout),
                      "setsockopt");
  }
  check_system_call(::dup2(own_socket.get_number(), kCommandRunnerDescriptor), "dup2");
  has_command_runner = true;
}

extern "C" bool neap_has_command_runner() { return has_command_runner; }

}  // namespace neap
