#pragma once

#include <spdlog/logger.h>

#include <atomic>
#include <thread>

#include "client/client_session.h"
#include "client/request_channel.h"
#include "platform/real/real_event_loop.h"

namespace neap {

/// A ClientSession on an event loop thread of its own. Any thread may use it.
class SessionThread final : public RequestChannel {
 public:
  using NetworkFactory = std::function<std::unique_ptr<Network>(RealEventLoop& loop, spdlog::logger& logger)>;

  SessionThread(const NetworkFactory& create_network, const SessionOptions& options, Duration default_timeout);
  SessionThread(const SessionThread&) = delete;
  SessionThread& operator=(const SessionThread&) = delete;
  ~SessionThread() override;

  ReplyFuture start_timed_request(client_protocol::Request request, Duration timeout) override;
  Duration get_default_timeout() const override { return default_timeout_; }
  TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  bool has_reached_site() const override { return has_reached_site_; }

 private:
  void run_thread();

  Duration default_timeout_;
  RealEventLoop loop_;
  spdlog::logger logger_{"client"};  ///< Has no sinks: the library reports through exceptions.
  std::unique_ptr<Network> network_;
  ClientSession session_;
  std::optional<std::string> failure_;  ///< An exception that escaped from the loop. It fails every later request.
  std::atomic<bool> has_reached_site_ = false;
  std::thread thread_;
};

}  // namespace neap
