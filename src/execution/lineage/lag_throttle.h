#pragma once

#include <vector>

#include "platform/event_loop.h"

namespace neap {

class ConfirmationWindow;

/// Flow control for active backups (see confirmation.h): the verified attempts of a shard start no task while its
/// followers lag too far. A low limit for the fastest one bounds the replay after a failover. A high limit for the
/// slowest one, which may be a candidate that is still copying, bounds the log.
///
/// The limits apply to the sum over all attempts, but stop only those with at least an equal share of a limit. A
/// follower repeats the tasks of spanning collections first, so the lag of backfill does not stop those.
///
/// This cannot deadlock, because repetitions are never throttled and wait for no token.
class LagThrottle {
 public:
  LagThrottle(const EventLoop& loop, uint32_t worker_count);

  void add_window(const ConfirmationWindow& window) { windows_.push_back(&window); }
  void remove_window(const ConfirmationWindow& window) { std::erase(windows_, &window); }
  /// While no follower can repeat tasks, only the high limit applies, so the shard works while a new one copies it.
  void set_repairing(bool is_repairing);
  /// Also lowers the limit after a repair, gradually.
  bool is_throttled(const ConfirmationWindow& window);
  /// Returns whether a follower is repeating tasks, and has more of them left than a failover should replay.
  bool is_catching_up() const;

 private:
  const EventLoop& loop_;
  uint32_t worker_count_;
  std::vector<const ConfirmationWindow*> windows_;
  bool is_repairing_ = true;
  Duration lag_limit_{};  ///< For the fastest follower.
  TimePoint update_time_;
};

}  // namespace neap
