#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cmath>
#include <functional>
#include <utility>

namespace neap {

/// Separates the lasting preemption of a site's tasks by other processes from bursts, and from the site's own traffic.
/// On a machine with no spare core, a transfer makes tasks several times as slow, and plans that took this for load
/// would cause the next transfer.
class PreemptionFilter {
 public:
  using Time = std::chrono::nanoseconds;

  explicit PreemptionFilter(std::function<Time()> get_daemon_cpu_time)
      : get_daemon_cpu_time_(std::move(get_daemon_cpu_time)) {}

  /// Returns the time that a task of `cpu_time` takes under the least such preemption of the last windows. It took
  /// `run_time`, and ended at `now`.
  Time filter_run_time(Time run_time, Time cpu_time, Time now) {
    // What the daemon has done while the workers were idle explains no delay of a task.
    if (now - run_time - std::exchange(last_end_time_, now) > kMinWindowTime) {
      clear_window();
    }
    if (run_time_ == Time()) {
      window_end_time_ = now + kMinWindowTime;
      daemon_cpu_time_ = window_count_ == 0 ? get_daemon_cpu_time_() : daemon_cpu_time_;
    }
    run_time_ += run_time;
    cpu_time_ += cpu_time;
    if (now >= window_end_time_ && run_time_ >= kMinWindowRunTime) {
      ratios_[window_count_++ % ratios_.size()] = compute_ratio();
      clear_window();
    }
    return std::chrono::ceil<Time>(cpu_time * (window_count_ > 0 ? std::ranges::min(ratios_) : compute_ratio()));
  }

 private:
  static constexpr Time kMinWindowTime = std::chrono::seconds(2);
  static constexpr Time kMinWindowRunTime = std::chrono::milliseconds(500);
  /// With the kernel's threads and a VPN, the site's traffic takes up to this multiple of the daemon's CPU time.
  static constexpr int kDaemonTimeFactor = 3;

  void clear_window() {
    run_time_ = cpu_time_ = {};
    daemon_cpu_time_ = get_daemon_cpu_time_();
  }

  double compute_ratio() const {
    const Time own_time = kDaemonTimeFactor * (get_daemon_cpu_time_() - daemon_cpu_time_);
    return std::max(1.0 * (run_time_ - own_time) / std::max(cpu_time_, Time(1)), 1.0);
  }

  std::function<Time()> get_daemon_cpu_time_;
  std::array<double, 4> ratios_{INFINITY, INFINITY, INFINITY, INFINITY};  ///< Of run time to CPU time.
  size_t window_count_ = 0;
  Time last_end_time_{};
  // The open window.
  Time window_end_time_{};
  Time run_time_{};
  Time cpu_time_{};
  Time daemon_cpu_time_{};  ///< At its start.
};

}  // namespace neap
