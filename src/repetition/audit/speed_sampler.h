#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "platform/event_loop.h"

namespace neap {

/// Draws the tasks whose audits decide whether this site is slow: the *speed samples*.
///
/// A task is drawn in proportion to its run time. A throttled site runs most short tasks at full speed, but spends most
/// of its time in the others. Samples are also kMinInterval apart, since one transfer or one burst of another process
/// delays many consecutive tasks of a healthy site.
class SpeedSampler {
 public:
  explicit SpeedSampler(EventLoop& loop) : loop_(loop) {}

  /// Schedules a sample, unless one is pending. `run_time` is that of the task that has raised the suspicion.
  void request_sample(Duration run_time) {
    if (request_) {
      return;
    }
    const size_t shorter_count = std::ranges::count_if(
        recent_times_, [=](Duration time) { return time > Duration() && kOutlierRatio * time < run_time; });
    const Duration min_offset = 2 * shorter_count > recent_times_.size() ? kMinOutlierOffset : Duration();
    request_ = {loop_.get_time() + kMinInterval, std::max(run_time / kOffsetDivisor, min_offset)};
  }

  /// Returns whether the task that has just ended is a sample.
  bool draw_task(Duration run_time) {
    recent_times_[task_count_++ % recent_times_.size()] = run_time;
    if (!request_ || loop_.get_time() < request_->start_time) {
      return false;
    }
    request_->offset -= run_time;
    if (request_->offset > Duration()) {
      return false;
    }
    request_.reset();
    return true;
  }

 private:
  static constexpr Duration kMinInterval = std::chrono::milliseconds(100);
  static constexpr int kOffsetDivisor = 3;
  /// A task that is this much longer than most may have been preempted, as the auditor's may be too on a busy machine.
  /// Moving the work may then gain nothing, so the samples must show that the delays add up to several seconds.
  static constexpr int kOutlierRatio = 4;
  static constexpr Duration kMinOutlierOffset = std::chrono::seconds(1);

  struct Request {
    TimePoint start_time;
    Duration offset;  ///< In run time. It keeps the first task after an idle period from always being drawn.
  };

  EventLoop& loop_;
  std::optional<Request> request_;
  std::array<Duration, 16> recent_times_{};
  size_t task_count_ = 0;
};

}  // namespace neap
