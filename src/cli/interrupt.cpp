#include "cli/interrupt.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <string_view>
#include <tuple>

namespace neap::cli {
namespace {

std::atomic<bool> was_signal_delivered = false;

void handle_signal(int /*signal_number*/) {
  constexpr std::string_view kMessage = "\nneap: stopping; interrupt again to exit at once\n";
  was_signal_delivered = true;
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
}

}  // namespace

void catch_interrupt(int signal_number) {
  struct sigaction action = {};
  action.sa_handler = handle_signal;
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  sigaction(signal_number, &action, nullptr);
}

bool is_interrupted() { return was_signal_delivered; }

}  // namespace neap::cli
