#include "platform/real/handshake_pool.h"

#include <asio/post.hpp>

namespace neap {
namespace {

constexpr size_t kMaxThreadCount = 4;
constexpr size_t kPendingStepsPerThread = 2;

}  // namespace

void HandshakePool::start_step(TlsStream& tls, ResultHandler on_result) {
  if (++pending_step_count_ > kPendingStepsPerThread * threads_.size() && threads_.size() < kMaxThreadCount) {
    threads_.emplace_back([this] { queue_.attach(); });
  }
  asio::post(queue_, [this, &tls, on_result = std::move(on_result)]() mutable {
    Result result;
    try {
      result.is_authenticated = tls.continue_handshake();
      tls.flush_output();
    } catch (const ConnectionError& error) {
      result.error = error;
    }
    --pending_step_count_;
    loop_.post_callback(
        [on_result = std::move(on_result), result = std::move(result)]() mutable { on_result(result); });
  });
}

}  // namespace neap
