#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <cstdint>

#include "base/duration.h"

namespace neap {

/// Monotonic time. Only differences on one site have a meaning.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
using Callback = absl::AnyInvocable<void()>;

/// The clock, timers and randomness of one site. All protocol code of the site runs in callbacks of its loop.
class EventLoop {
 public:
  using TimerId = uint64_t;

  virtual ~EventLoop() = default;

  virtual TimePoint get_time() const = 0;
  /// Wall-clock time, which may jump or be wrong. No promise may depend on it.
  virtual int64_t get_unix_time_ms() const = 0;
  virtual uint64_t generate_random() = 0;
  /// Returns the CPU time that the loop has used. Call it from a callback; it may cost a system call.
  virtual Duration get_cpu_time() const { return {}; }

  /// Runs `callback` after `delay`, never inside this call. With a zero delay it runs after the events that are
  /// already pending, which is how work is batched. The returned id is never 0.
  virtual TimerId schedule_timer(Duration delay, Callback callback) = 0;
  /// Does nothing if the timer has fired or was cancelled.
  virtual void cancel_timer(TimerId id) = 0;
};

/// A one-shot timer that is cancelled by its destructor, so its callback may capture the timer's owner.
class Timer {
 public:
  explicit Timer(EventLoop& loop) : loop_(loop) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  /// Replaces any pending callback.
  void start(Duration delay, Callback callback) {
    cancel();
    id_ = loop_.schedule_timer(delay, [this, callback = std::move(callback)]() mutable {
      id_ = 0;
      callback();
    });
  }

  void cancel() {
    if (id_ != 0) {
      loop_.cancel_timer(id_);
      id_ = 0;
    }
  }

  bool is_pending() const { return id_ != 0; }

 private:
  EventLoop& loop_;
  EventLoop::TimerId id_ = 0;
};

}  // namespace neap
