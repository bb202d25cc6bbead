#include "membership/drain_detector.h"

#include "parameters/churn.h"

namespace neap {
namespace {

/// Fewer leaves give no rate.
constexpr int64_t kMinLeaveCount = 4;
/// A series ends after a pause of this many mean intervals, which random leaves have with a probability of 0.03%.
constexpr int64_t kMaxPauseIntervalCount = 8;
constexpr int64_t kMinEndingPauseMs = 10'000;
/// The pause that ends a series of one leave.
constexpr int64_t kMaxEndingPauseMs = 600'000;

bool is_active_desktop(const SiteInfo* info) {
  return info != nullptr && info->state == SiteState::kActive && !info->is_always_on;
}

}  // namespace

int64_t DrainDetector::compute_mean_interval_ms() const {
  const int64_t interval_count = std::ssize(leave_times_unix_ms_) - 1;
  return interval_count < 1
             ? kMaxEndingPauseMs
             : std::max<int64_t>(leave_times_unix_ms_.back() - leave_times_unix_ms_.front(), 0) / interval_count;
}

void DrainDetector::update_draft(const View& view, View& draft, int64_t now_unix_ms) {
  const int64_t ending_pause_ms =
      std::clamp(kMaxPauseIntervalCount * compute_mean_interval_ms(), kMinEndingPauseMs, kMaxEndingPauseMs);
  if (!leave_times_unix_ms_.empty() && std::abs(now_unix_ms - leave_times_unix_ms_.back()) > ending_pause_ms) {
    leave_times_unix_ms_.clear();
  }
  int64_t desktop_count = 0;
  int always_on_count = 0;
  bool has_new_leave = false;
  for (const auto& [site, info] : draft.sites) {
    desktop_count += is_active_desktop(&info) ? 1 : 0;
    always_on_count += info.state == SiteState::kActive && info.is_always_on ? 1 : 0;
    if (info.state_view_number != draft.number) {
      continue;
    }
    if (info.state == SiteState::kLeaving && is_active_desktop(view.find_site(site))) {
      leave_times_unix_ms_.push_back(now_unix_ms);
      has_new_leave = true;
    } else if (info.join_view_number == draft.number && is_active_desktop(&info) && !leave_times_unix_ms_.empty()) {
      leave_times_unix_ms_.pop_front();
    }
  }
  const int64_t leave_count = std::ssize(leave_times_unix_ms_);
  if (always_on_count < 2 || desktop_count == 0 || leave_count < kMinLeaveCount ||
      static_cast<double>(leave_count) <
          parameters::drain_evidence_share * static_cast<double>(leave_count + desktop_count)) {
    *draft.drain_end_unix_ms = 0;
  } else if (has_new_leave) {
    *draft.drain_end_unix_ms = now_unix_ms + desktop_count * compute_mean_interval_ms();
  }
}

}  // namespace neap
