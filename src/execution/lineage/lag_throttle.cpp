#include "execution/lineage/lag_throttle.h"

#include "execution/lineage/confirmation_window.h"
#include "parameters/active_backups.h"

namespace neap {

LagThrottle::LagThrottle(const EventLoop& loop, uint32_t worker_count)
    : loop_(loop), worker_count_(std::max(worker_count, 1U)), update_time_(loop.get_time()) {}

bool LagThrottle::is_throttled() {
  Duration lag{};
  uint64_t log_bytes = 0;
  for (const ConfirmationWindow* window : windows_) {
    lag += window->compute_lag(worker_count_);
    // A log that all followers have repeated is about to be erased.
    log_bytes += window->get_unrepeated_count() > 0 ? window->get_log_bytes() : 0;
  }
  const TimePoint now = loop_.get_time();
  const auto decrease =
      std::chrono::duration_cast<Duration>((now - std::exchange(update_time_, now)) * parameters::lag_recovery_rate);
  max_lag_ = std::max(
      parameters::max_backup_lag,
      is_repairing_ ? parameters::max_repair_lag : std::min(max_lag_ - decrease, lag + parameters::max_backup_lag));
  return lag > max_lag_ || log_bytes > parameters::max_unconfirmed_log_bytes;
}

}  // namespace neap
