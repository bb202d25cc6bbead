#pragma once

#include <asio/thread_pool.hpp>

#include <atomic>
#include <optional>
#include <thread>
#include <vector>

#include "platform/real/connection_error.h"
#include "platform/real/real_event_loop.h"
#include "platform/real/tls_stream.h"

namespace neap {

/// Runs the steps of TLS handshakes off the loop's thread: a key exchange takes milliseconds of CPU time. Further
/// threads start only when steps queue up, and all yield to the loop's thread, which must keep answering probes.
class HandshakePool {
 public:
  struct Result {
    bool is_authenticated = false;
    std::optional<ConnectionError> error;
  };
  using ResultHandler = absl::AnyInvocable<void(const Result& result)>;

  explicit HandshakePool(RealEventLoop& loop) : loop_(loop) {}
  HandshakePool(const HandshakePool&) = delete;
  HandshakePool& operator=(const HandshakePool&) = delete;
  /// Awaits the running steps, and drops the others.
  ~HandshakePool() { queue_.stop(); }

  /// Calls `tls.continue_handshake()` and sends its output, then calls `on_result` on the loop. Until then `on_result`
  /// must keep `tls` and its socket alive, and nothing else may use `tls`. It is destroyed on the loop's thread.
  void start_step(TlsStream& tls, ResultHandler on_result);
  size_t get_pending_step_count() const { return pending_step_count_; }
  /// See Network::is_overloaded().
  bool is_overloaded() const { return Clock::now() < overload_end_time_.load(); }

 private:
  using Clock = std::chrono::steady_clock;

  RealEventLoop& loop_;
  std::atomic<Clock::time_point> overload_end_time_{Clock::time_point::min()};
  std::atomic<size_t> pending_step_count_ = 0;
  asio::thread_pool queue_{0};
  std::vector<std::jthread> threads_;
};

}  // namespace neap
