#include "platform/simulation/simulated_event_loop.h"

#include "base/assert.h"
#include "platform/simulation/simulator.h"

namespace neap {

SimulatedEventLoop::SimulatedEventLoop(Simulator& simulator, CallbackRunner runner)
    : simulator_(simulator),
      runner_(std::move(runner)),
      true_origin_(simulator.get_time()),
      local_origin_(simulator.generate_duration(std::chrono::days(1))),
      wakeup_(simulator) {}

void SimulatedEventLoop::set_clock(double rate, Duration wall_offset) {
  NEAP_ASSERT(rate > 0);
  local_origin_ = get_time();
  true_origin_ = simulator_.get_time();
  rate_ = rate;
  wall_offset_ = wall_offset;
  wakeup_.cancel();
  schedule_wakeup();
}

void SimulatedEventLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  wakeup_.cancel();
  schedule_wakeup();
}

void SimulatedEventLoop::charge_cpu_time(Duration cpu_time) {
  busy_end_time_ = std::max(busy_end_time_, simulator_.get_time()) + cpu_time;
  cpu_time_ += cpu_time;
}

TimePoint SimulatedEventLoop::get_time() const {
  return local_origin_ + std::chrono::duration_cast<Duration>((simulator_.get_time() - true_origin_) * rate_);
}

int64_t SimulatedEventLoop::get_unix_time_ms() const {
  return simulator_.get_unix_time_ms() + std::chrono::floor<std::chrono::milliseconds>(wall_offset_).count();
}

uint64_t SimulatedEventLoop::generate_random() { return simulator_.generate_random(); }

EventLoop::TimerId SimulatedEventLoop::schedule_timer(Duration delay, Callback callback) {
  const TimerId id = timers_.add_timer(compute_deadline(get_time(), delay), std::move(callback));
  schedule_wakeup();
  return id;
}

void SimulatedEventLoop::schedule_wakeup() {
  const auto deadline = timers_.find_next_deadline();
  if (is_paused_ || !deadline || (wakeup_.is_pending() && wakeup_deadline_ <= *deadline)) {
    return;
  }
  wakeup_deadline_ = *deadline;
  wakeup_.start(std::chrono::ceil<Duration>((*deadline - get_time()) / rate_), [this] { run_next_callback(); });
}

void SimulatedEventLoop::run_next_callback() {
  if (const Duration delay = busy_end_time_ - simulator_.get_time(); delay > Duration()) {
    wakeup_.start(delay, [this] { run_next_callback(); });
    return;
  }
  Callback callback = timers_.take_expired_callback(get_time());
  schedule_wakeup();
  if (callback) {
    const CallbackRunner runner = runner_;  // The call may destroy this loop.
    runner(std::move(callback));
  }
}

}  // namespace neap
