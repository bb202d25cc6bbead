#include "platform/real/handshake_thread.h"

#include <asio/post.hpp>

namespace neap {

void HandshakeThread::start_step(TlsStream& tls, ResultHandler on_result) {
  if (!thread_) {
    thread_.emplace(1);
  }
  asio::post(*thread_, [&loop = loop_, &tls, on_result = std::move(on_result)]() mutable {
    Result result;
    try {
      result.is_authenticated = tls.continue_handshake();
      tls.flush_output();
    } catch (const ConnectionError& error) {
      result.error = error;
    }
    loop.post_callback([on_result = std::move(on_result), result = std::move(result)]() mutable { on_result(result); });
  });
}

}  // namespace neap
