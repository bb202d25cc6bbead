#include "platform/real/handshake_pool.h"

#include <sys/resource.h>
#include <asio/post.hpp>

namespace neap {
namespace {

constexpr size_t kMaxThreadCount = 4;
constexpr size_t kPendingStepsPerThread = 2;
constexpr int kNiceIncrement = 5;

}  // namespace

void HandshakePool::start_step(TlsStream& tls, ResultHandler on_result) {
  if (++pending_step_count_ > kPendingStepsPerThread * threads_.size() && threads_.size() < kMaxThreadCount &&
      !is_overloaded()) {
    threads_.emplace_back([this] {
      ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + kNiceIncrement);  // On Linux, of this thread.
      queue_.attach();
    });
  }
  asio::post(queue_, [this, &tls, start_time = Clock::now(), on_result = std::move(on_result)]() mutable {
    Result result;
    try {
      result.is_authenticated = tls.continue_handshake();
      tls.flush_output();
    } catch (const ConnectionError& error) {
      result.error = error;
    }
    if (const Clock::time_point now = Clock::now(); now > start_time + kHandshakeOverloadDelay) {
      overload_end_time_ = now + kHandshakeOverloadPeriod;
    }
    --pending_step_count_;
    loop_.post_callback(
        [on_result = std::move(on_result), result = std::move(result)]() mutable { on_result(result); });
  });
}

}  // namespace neap
