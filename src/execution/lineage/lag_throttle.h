#pragma once

#include <vector>

#include "platform/event_loop.h"

namespace neap {

class ConfirmationWindow;

/// Flow control for active backups (see confirmation.h): the verified attempts of a shard start no task while its
/// slowest follower lags too far. That bounds the replay after a failover, and the memory of the log.
///
/// This cannot deadlock, because repetitions are never throttled and wait for no token.
class LagThrottle {
 public:
  LagThrottle(const EventLoop& loop, uint32_t worker_count);

  void add_window(const ConfirmationWindow& window) { windows_.push_back(&window); }
  void remove_window(const ConfirmationWindow& window) { std::erase(windows_, &window); }
  /// During a repair the limit is higher, so that the shard works while a new follower copies its records.
  void set_repairing(bool is_repairing) {
    is_throttled();
    is_repairing_ = is_repairing;
  }
  /// Also lowers the limit after a repair.
  bool is_throttled();

 private:
  const EventLoop& loop_;
  uint32_t worker_count_;
  std::vector<const ConfirmationWindow*> windows_;
  bool is_repairing_ = true;
  Duration max_lag_{};
  TimePoint update_time_;
};

}  // namespace neap
