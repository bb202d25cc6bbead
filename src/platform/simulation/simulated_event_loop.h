#pragma once

#include <functional>

#include "platform/timer_queue.h"

namespace neap {

class Simulator;

/// The loop of one simulated process: its own clock and timers, driven by one timer of the simulator.
class SimulatedEventLoop final : public EventLoop {
 public:
  /// Runs one callback of the process. It may destroy this loop.
  using CallbackRunner = std::function<void(Callback callback)>;

  SimulatedEventLoop(Simulator& simulator, CallbackRunner runner);

  /// The monotonic clock stays continuous.
  void set_clock(double rate, Duration wall_offset);
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  /// Delays all later callbacks by `cpu_time`.
  void charge_cpu_time(Duration cpu_time);
  /// Returns when the charged time ends, on the simulator's clock.
  TimePoint get_busy_end_time() const { return busy_end_time_; }
  /// Returns the sum of the charged times.
  Duration get_cpu_time() const override { return cpu_time_; }

  TimePoint get_time() const override;
  int64_t get_unix_time_ms() const override;
  uint64_t generate_random() override;
  TimerId schedule_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override { timers_.cancel_timer(id); }

 private:
  void schedule_wakeup();
  void run_next_callback();

  Simulator& simulator_;
  CallbackRunner runner_;
  TimePoint true_origin_;
  TimePoint local_origin_;
  double rate_ = 1;
  Duration wall_offset_{};
  bool is_paused_ = false;
  Duration cpu_time_{};
  TimePoint busy_end_time_;  ///< On the simulator's clock.
  TimePoint wakeup_deadline_;
  Timer wakeup_;
  TimerQueue timers_;
};

}  // namespace neap
