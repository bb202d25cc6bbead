#include "platform/real/mapped_read_guard.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <mutex>
#include <tuple>
#include <utility>

namespace neap {
namespace {

thread_local const GuardedFile* current_file = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  const bool is_fault = information->si_code > 0;  // Otherwise the signal was sent, and has no address.
  if (const GuardedFile* file = std::exchange(current_file, nullptr)) {
    const size_t offset =
        reinterpret_cast<uintptr_t>(information->si_addr) - reinterpret_cast<uintptr_t>(file->map.data());
    const bool is_in_map = is_fault && offset < file->map.size();
    const std::string& line = is_in_map ? file->fault_line : file->crash_line;
    std::ignore = ::write(STDERR_FILENO, line.data(), line.size());
    if (is_in_map) {
      ::_exit(EXIT_FAILURE);
    }
  }
  ::sigaction(signal_number, &previous_actions[signal_number], nullptr);
  if (!is_fault) {  // A fault repeats by itself.
    std::ignore = std::raise(signal_number);
  }
}

void install_handlers() {
  struct sigaction action = {};
  action.sa_sigaction = handle_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : {SIGBUS, SIGSEGV, SIGABRT}) {
    ::sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

}  // namespace

MappedReadGuard::MappedReadGuard(const GuardedFile* file) : outer_file_(std::exchange(current_file, file)) {
  static std::once_flag installation;
  std::call_once(installation, install_handlers);
}

MappedReadGuard::~MappedReadGuard() { current_file = outer_file_; }

}  // namespace neap
