#pragma once

#include <optional>

#include "membership/membership.h"

namespace neap {

/// Finds out, on demand, whether this site reaches a quorum of voters. It has at most one synchronization in flight,
/// so nothing accumulates during an outage.
class QuorumMonitor {
 public:
  QuorumMonitor(EventLoop& loop, Membership& membership) : loop_(loop), membership_(membership), timeout_timer_(loop) {}

  /// Returns whether the voters have left a synchronization unanswered for too long. Starts one if none is recent.
  bool check_isolation();
  /// Calls `on_result` with true once the local view includes all that was committed before this call, or with false
  /// after a short timeout. Only one confirmation may be pending.
  void confirm_view(absl::AnyInvocable<void(bool has_quorum)> on_result);

 private:
  void start_synchronization();
  void finish_confirmation(bool has_quorum);

  EventLoop& loop_;
  Membership& membership_;
  Timer timeout_timer_;
  std::optional<TimePoint> last_start_time_;
  bool is_synchronizing_ = false;
  absl::AnyInvocable<void(bool)> on_result_;
  /// The synchronization in flight began before the pending confirmation, so it proves nothing for it.
  bool is_synchronization_stale_ = false;
};

}  // namespace neap
