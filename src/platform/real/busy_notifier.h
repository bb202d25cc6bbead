#pragma once

#include <mutex>
#include <thread>

#include "platform/real/tls_network.h"

namespace neap {

/// Implements Network::set_busy_notice() with a thread, which connects to the receivers as a client when it has to.
///
/// The monitored loop is busy if it has not run a posted callback for kBusyNoticeInterval, and its thread has used CPU
/// time meanwhile. So a loop that is stopped, deadlocked or blocked on a disk is not busy.
class BusyNotifier {
 public:
  /// To be called on the thread that runs `monitored_loop`.
  BusyNotifier(RealEventLoop& monitored_loop, const NetworkOptions& options);
  BusyNotifier(const BusyNotifier&) = delete;
  BusyNotifier& operator=(const BusyNotifier&) = delete;
  ~BusyNotifier() { loop_.stop_loop(); }

  void set_notice(BusyNotice notice);

 private:
  void check_monitored_loop();
  void send_notice();

  RealEventLoop& monitored_loop_;
  clockid_t cpu_clock_;
  NetworkOptions options_;
  std::mutex notice_mutex_;
  BusyNotice notice_;

  // The thread owns these.
  RealEventLoop loop_;
  spdlog::logger logger_{"busy_notifier"};
  std::unique_ptr<Network> network_;
  Timer timer_{loop_};
  Duration cpu_time_{};
  /// The callback that was last posted to `monitored_loop_` owns this until it has run.
  std::weak_ptr<void> posted_callback_;
  TimePoint post_time_;
  TimePoint notice_time_;
  bool has_exceeded_busy_time_ = false;

  std::jthread thread_;
};

}  // namespace neap
