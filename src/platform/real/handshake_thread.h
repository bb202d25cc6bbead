#pragma once

#include <asio/thread_pool.hpp>

#include <optional>

#include "platform/real/connection_error.h"
#include "platform/real/real_event_loop.h"
#include "platform/real/tls_stream.h"

namespace neap {

/// Runs the steps of TLS handshakes in order, off the loop's thread: a key exchange takes milliseconds of CPU time.
class HandshakeThread {
 public:
  struct Result {
    bool is_authenticated = false;
    std::optional<ConnectionError> error;
  };
  using ResultHandler = absl::AnyInvocable<void(const Result& result)>;

  explicit HandshakeThread(RealEventLoop& loop) : loop_(loop) {}

  /// Calls `tls.continue_handshake()` and sends its output, then calls `on_result` on the loop. Until then `on_result`
  /// must keep `tls` and its socket alive, and nothing else may use `tls`. It is destroyed on the loop's thread.
  void start_step(TlsStream& tls, ResultHandler on_result);

 private:
  RealEventLoop& loop_;
  std::optional<asio::thread_pool> thread_;  ///< Its destructor awaits the running step, and drops the others.
};

}  // namespace neap
