#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "platform/event_loop.h"

namespace asio {
class io_context;
}

namespace neap {

/// An EventLoop on Asio. Only post_callback() and stop_loop() are thread-safe. It must outlive all that uses it.
class RealEventLoop final : public EventLoop {
 public:
  /// Destroying a watch ends it; that is legal inside its own handler.
  using Watch = std::shared_ptr<void>;

  RealEventLoop();
  RealEventLoop(const RealEventLoop&) = delete;
  RealEventLoop& operator=(const RealEventLoop&) = delete;
  ~RealEventLoop() override;

  /// Runs callbacks until stop_loop(). An exception from a callback, such as a StorageError, propagates to the caller.
  /// The loop may be run again afterwards.
  void run_loop();
  /// Makes the current run_loop() return, or the next one if none is running.
  void stop_loop();
  /// Runs callbacks until `predicate` holds. Returns false if `timeout` passes or stop_loop() is called first.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout);
  /// Runs `callback` on the loop's thread, after those that the calling thread posted earlier.
  void post_callback(Callback callback);

  /// Calls `on_readable` whenever `descriptor` is readable or at end of file. The caller keeps ownership of
  /// `descriptor`, which becomes non-blocking, and closes it only after destroying the watch.
  [[nodiscard]] Watch watch_descriptor(int descriptor, std::function<void()> on_readable);
  /// Calls `on_signal` on the loop for each of `signal_numbers` that the process receives.
  [[nodiscard]] Watch watch_signals(const std::vector<int>& signal_numbers, std::function<void(int)> on_signal);
  asio::io_context& get_io_context();

  TimePoint get_time() const override;
  int64_t get_unix_time_ms() const override;
  /// Seeded by the operating system; not suitable for keys.
  uint64_t generate_random() override;
  Duration get_cpu_time() const override;
  TimerId schedule_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId id) override;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace neap
