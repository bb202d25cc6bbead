#include "platform/real/mapped_read_guard.h"

#include <unistd.h>

#include <array>
#include <csignal>
#include <mutex>
#include <tuple>
#include <utility>

namespace neap {
namespace {

thread_local const std::string* current_error_line = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  if (current_error_line != nullptr) {
    std::ignore = ::write(STDERR_FILENO, current_error_line->data(), current_error_line->size());
    ::_exit(EXIT_FAILURE);
  }
  ::sigaction(signal_number, &previous_actions[signal_number], nullptr);
  if (information->si_code <= 0) {  // A fault repeats by itself.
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

MappedReadGuard::MappedReadGuard(const std::string* error_line)
    : outer_error_line_(std::exchange(current_error_line, error_line)) {
  static std::once_flag installation;
  std::call_once(installation, install_handlers);
}

MappedReadGuard::~MappedReadGuard() { current_error_line = outer_error_line_; }

}  // namespace neap
