#include "platform/real/busy_notifier.h"

#include <pthread.h>

#include "base/assert.h"

namespace neap {
namespace {

/// A loop that uses less CPU time in a kBusyNoticeInterval is idle, and is not woken.
constexpr Duration kMinBusyCpuTime = std::chrono::milliseconds(5);
constexpr Duration kIdleConnectionTimeout = std::chrono::seconds(30);

clockid_t get_thread_cpu_clock() {
  clockid_t clock = 0;
  const int error = ::pthread_getcpuclockid(::pthread_self(), &clock);
  NEAP_ASSERT(error == 0);
  return clock;
}

constexpr Duration kMinProgressCpuTime = std::chrono::milliseconds(2);

/// Returns 0 if the thread of `clock` has ended.
Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

BusyNotifier::BusyNotifier(RealEventLoop& monitored_loop, const NetworkOptions& options)
    : monitored_loop_(monitored_loop),
      cpu_clock_(get_thread_cpu_clock()),
      options_{.key = options.key, .max_busy_time = options.max_busy_time},
      thread_([this] {
        check_monitored_loop();
        loop_.run_loop();
      }) {}

void BusyNotifier::set_notice(BusyNotice notice) {
  const std::lock_guard lock(notice_mutex_);
  notice_ = std::move(notice);
}

void BusyNotifier::check_monitored_loop() {
  timer_.start(kBusyNoticeInterval, [this] { check_monitored_loop(); });
  const TimePoint now = loop_.get_time();
  const Duration previous_cpu_time = std::exchange(cpu_time_, read_cpu_time(cpu_clock_));
  if (!posted_callback_.expired()) {
    if (cpu_time_ - previous_cpu_time >= kMinProgressCpuTime) {
      has_exceeded_busy_time_ = now - post_time_ > options_.max_busy_time;
      if (!has_exceeded_busy_time_) {
        send_notice();
      }
    }
    return;
  }
  if (std::exchange(has_exceeded_busy_time_, false)) {
    options_.max_busy_time *= 2;
  }
  if (now - notice_time_ > kIdleConnectionTimeout) {
    network_.reset();
  }
  if (cpu_time_ - previous_cpu_time >= kMinBusyCpuTime) {
    auto owner = std::make_shared<bool>();
    posted_callback_ = owner;
    post_time_ = now;
    monitored_loop_.post_callback([owner = std::move(owner)] {});
  }
}

void BusyNotifier::send_notice() {
  notice_time_ = loop_.get_time();
  if (!network_) {
    network_ = create_tls_network(loop_, logger_, options_);
  }
  const std::lock_guard lock(notice_mutex_);
  for (const Address& receiver : notice_.receivers) {
    network_->send_message(receiver, Port::kBusyNotice, Priority::kControl, notice_.message);
  }
}

}  // namespace neap
