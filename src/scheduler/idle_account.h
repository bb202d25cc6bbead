#pragma once

#include <span>

#include "platform/platform.h"

namespace neap {

/// A token takes a few round trips. A site that waits this long waits for a failover, a transfer or a slow site.
inline constexpr Duration kMinStallTime = std::chrono::milliseconds(100);

class FrameRunner;

/// Gives each second in which a worker has no task a cause, in the trace counters `idle_*_ns`, and counts the
/// others in `occupied_worker_ns`.
class IdleAccount {
 public:
  explicit IdleAccount(Platform& platform) : platform_(platform) {}

  /// Charges the time since the last call to the cause found then, and finds the present one in `runners`.
  void record_state(uint32_t worker_count, size_t task_count, std::span<FrameRunner* const> runners, bool is_replaying);
  /// Charges the time until now, so that the counters are current while nothing happens. A wait for tokens stays
  /// uncharged until it is known whether it is a stall.
  void update_counters() const;

 private:
  void charge_time(TimePoint now) const;

  Platform& platform_;
  TimePoint state_time_;
  mutable TimePoint charged_time_;
  int64_t occupied_count_ = 0;
  int64_t idle_count_ = 0;
  std::string_view cause_;
};

}  // namespace neap
