#pragma once

#include <functional>
#include <map>

#include "membership/membership.h"
#include "platform/event_loop.h"

namespace neap {

/// An audit mismatch that awaits a verdict: see audit/arbiter.h.
struct Dispute {
  int64_t timeout_ns = 0;  ///< A large multiple of the task's run time.
  ProcessId arbiter;
};

using Disputes = std::map<uint64_t, Dispute>;

/// The timeouts of the disputes of one run.
class DisputeTracker {
 public:
  using TimeoutHandler = std::function<void(const std::string& reason)>;

  DisputeTracker(EventLoop& loop, const Membership& membership, const Disputes& disputes, TimeoutHandler on_timeout);

  /// To be called after each change of the disputes.
  void restart_timers();
  /// A shorter timeout applies while an arbiter is absent.
  void handle_view_change();

 private:
  bool has_absent_arbiter() const;

  const Membership& membership_;
  const Disputes& disputes_;
  TimeoutHandler on_timeout_;
  Timer verdict_timer_;
  Timer arbiter_timer_;
};

}  // namespace neap
