#pragma once

#include "platform/platform.h"

namespace neap {

/// Counts the steps of the event loop that delay its timers. It samples with one timer, so it sees each step of over
/// kTickInterval + kMinStallTime, and a share of the shorter ones. A pause of the process, or a wait for a core, uses
/// no CPU time and does not count.
class StallMonitor {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(250);
  static constexpr Duration kMinStallTime = std::chrono::milliseconds(100);
  static constexpr Duration kMinLoggedTime = std::chrono::seconds(1);

  explicit StallMonitor(Platform& platform) : platform_(platform), timer_(platform.loop) { schedule_tick(); }

 private:
  void schedule_tick() {
    EventLoop& loop = platform_.loop;
    timer_.start(kTickInterval, [this, &loop, due_time = loop.get_time() + kTickInterval,
                                 cpu_time = loop.get_cpu_time()] {
      if (const Duration time = std::min(loop.get_time() - due_time, loop.get_cpu_time() - cpu_time);
          time >= kMinStallTime) {
        platform_.trace.add_count("event_loop_stall_count");
        platform_.trace.add_time("event_loop_stall_ns", time);
        if (time >= kMinLoggedTime) {
          platform_.logger.warn("one step of the event loop took at least {} ms", time / std::chrono::milliseconds(1));
        }
      }
      schedule_tick();
    });
  }

  Platform& platform_;
  Timer timer_;
};

}  // namespace neap
