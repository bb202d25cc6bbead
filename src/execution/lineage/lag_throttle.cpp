#include "execution/lineage/lag_throttle.h"

#include "execution/lineage/confirmation_window.h"
#include "parameters/active_backups.h"

namespace neap {

LagThrottle::LagThrottle(const EventLoop& loop, uint32_t worker_count)
    : loop_(loop), worker_count_(std::max(worker_count, 1U)), update_time_(loop.get_time()) {}

void LagThrottle::set_repairing(bool is_repairing) {
  if (std::exchange(is_repairing_, is_repairing)) {
    lag_limit_ = parameters::max_repair_lag;
    update_time_ = loop_.get_time();
  }
}

bool LagThrottle::is_catching_up() const {
  Duration lag{};
  for (const ConfirmationWindow* window : windows_) {
    lag += window->compute_max_lag(worker_count_);
  }
  return !is_repairing_ && lag > parameters::max_backup_lag;
}

bool LagThrottle::is_throttled(const ConfirmationWindow& window) {
  Duration min_lag{};
  Duration max_lag{};
  uint64_t log_bytes = 0;
  int64_t lagging_count = 0;
  for (const ConfirmationWindow* other : windows_) {
    min_lag += other->compute_min_lag(worker_count_);
    max_lag += other->compute_max_lag(worker_count_);
    // A log that all followers have repeated is about to be erased.
    if (other->get_unrepeated_count() > 0) {
      log_bytes += other->get_log_bytes();
      ++lagging_count;
    }
  }
  const TimePoint now = loop_.get_time();
  const auto decrease =
      std::chrono::duration_cast<Duration>((now - std::exchange(update_time_, now)) * parameters::lag_recovery_rate);
  const Duration usual_limit = parameters::max_backup_lag;
  lag_limit_ = std::max(std::min(lag_limit_ - decrease, min_lag + usual_limit), usual_limit);
  const auto exceeds_limit = [lagging_count](Duration total_lag, Duration own_lag, Duration limit) {
    return total_lag > limit && own_lag * lagging_count > limit;
  };
  return (!is_repairing_ && exceeds_limit(min_lag, window.compute_min_lag(worker_count_), lag_limit_)) ||
         exceeds_limit(max_lag, window.compute_max_lag(worker_count_),
                       std::max(parameters::max_repair_lag, usual_limit)) ||
         log_bytes > parameters::max_unconfirmed_log_bytes;
}

}  // namespace neap
