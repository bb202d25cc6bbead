#include "client/library/session_thread.h"

#include <neap/stop_scope.h>

#include <future>

namespace neap {
namespace {

constexpr Duration kStopCheckInterval = std::chrono::milliseconds(50);

}  // namespace

SessionThread::SessionThread(const NetworkFactory& create_network, const SessionOptions& options,
                             Duration default_timeout)
    : default_timeout_(default_timeout),
      network_(create_network(loop_, logger_)),
      session_(loop_, *network_, options),
      thread_([this] { run_thread(); }) {}

SessionThread::~SessionThread() {
  loop_.stop_loop();
  thread_.join();
}

ReplyFuture SessionThread::start_timed_request(client_protocol::Request request, Duration timeout) {
  std::promise<client_protocol::Reply> promise;
  ReplyFuture reply_future = [future = promise.get_future()]() mutable {
    do {
      StopScope::throw_if_stopped();
    } while (future.wait_for(kStopCheckInterval) != std::future_status::ready);
    return future.get();
  };
  auto on_reply = [this, promise = std::move(promise)](client_protocol::Reply reply) mutable {
    // After a failure there is no site to wait for.
    has_reached_site_ = !failure_ && session_.get_selector().has_reached_site();
    promise.set_value(std::move(reply));
  };
  loop_.post_callback([this, request = std::move(request), timeout, on_reply = std::move(on_reply)]() mutable {
    if (failure_) {
      on_reply(client_protocol::Error{ClientError::Code::kUnavailable, *failure_});
    } else {
      session_.send_request(std::move(request), timeout, std::move(on_reply));
    }
  });
  return reply_future;
}

void SessionThread::run_thread() {
  while (true) {
    try {
      loop_.run_loop();
      return;
    } catch (const std::exception& error) {
      failure_ = fmt::format("the client's runtime failed: {}", error.what());
      session_.fail_calls(ClientError::Code::kUnavailable, *failure_);
    }
  }
}

}  // namespace neap
