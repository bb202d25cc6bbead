#include "site/quorum_monitor.h"

#include "base/assert.h"

namespace neap {
namespace {

constexpr Duration kQuorumTimeout = std::chrono::seconds(1);

}  // namespace

bool QuorumMonitor::check_isolation() {
  if (last_start_time_ && loop_.get_time() - *last_start_time_ < kQuorumTimeout) {
    return false;
  }
  if (is_synchronizing_) {
    return true;
  }
  start_synchronization();
  return false;
}

void QuorumMonitor::confirm_view(absl::AnyInvocable<void(bool)> on_result) {
  NEAP_ASSERT(!on_result_);
  on_result_ = std::move(on_result);
  timeout_timer_.start(kQuorumTimeout, [this] { finish_confirmation(false); });
  if (is_synchronizing_) {
    is_synchronization_stale_ = true;
  } else {
    start_synchronization();
  }
}

void QuorumMonitor::start_synchronization() {
  is_synchronizing_ = true;
  is_synchronization_stale_ = false;
  last_start_time_ = loop_.get_time();
  membership_.synchronize_view([this] {
    is_synchronizing_ = false;
    if (on_result_ && is_synchronization_stale_) {
      start_synchronization();
    } else if (on_result_) {
      finish_confirmation(true);
    }
  });
}

void QuorumMonitor::finish_confirmation(bool has_quorum) {
  timeout_timer_.cancel();
  std::exchange(on_result_, nullptr)(has_quorum);
}

}  // namespace neap
