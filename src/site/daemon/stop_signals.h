#pragma once

#include <csignal>

namespace neap {

/// Applies `operation`, SIG_BLOCK or SIG_UNBLOCK, to SIGTERM and SIGINT in the calling thread.
inline void mask_stop_signals(int operation) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  ::sigaddset(&signals, SIGINT);
  ::pthread_sigmask(operation, &signals, nullptr);
}

}  // namespace neap
