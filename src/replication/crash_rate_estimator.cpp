#include "replication/crash_rate_estimator.h"

#include <cmath>
#include <ranges>

#include "parameters/replication.h"

namespace neap::replication {
namespace {

using Seconds = std::chrono::duration<double>;

}  // namespace

void CrashRateEstimator::handle_view_change(const View& view, const ViewChange& change, TimePoint now) {
  const uint64_t previous_number = std::exchange(view_number_, view.number);
  if (change.sites.empty() && previous_number > 0) {
    return;
  }
  const double weight =
      std::exp(Seconds(std::exchange(update_time_, now) - now).count() / parameters::crash_rate_decay_time_s);
  history_.observed_site_s =
      std::lerp(live_site_count_ * parameters::crash_rate_decay_time_s, history_.observed_site_s, weight);
  // Sites that fail together cause one stall.
  const bool has_failure =
      previous_number > 0 && std::ranges::any_of(change.sites, [&](SiteId site) {
        const SiteInfo* info = view.find_site(site);
        return info != nullptr && info->state == SiteState::kSuspect && info->state_view_number > previous_number;
      });
  history_.failure_count = history_.failure_count * weight + (has_failure ? 1 : 0);
  live_site_count_ = static_cast<double>(std::ranges::count_if(std::views::values(view.sites), &SiteInfo::is_live));
}

CrashHistory CrashRateEstimator::get_history(TimePoint now) const {
  return {history_.failure_count, history_.observed_site_s + live_site_count_ * Seconds(now - update_time_).count()};
}

void CrashRateEstimator::merge_history(const CrashHistory& history, TimePoint now) {
  if (history.observed_site_s > 2 * get_history(now).observed_site_s) {
    history_ = history;
    update_time_ = now;
  }
}

double CrashRateEstimator::get_rate(TimePoint now) const {
  const CrashHistory history = get_history(now);
  return (1 + history.failure_count) / (parameters::crash_rate_prior_site_s + history.observed_site_s);
}

}  // namespace neap::replication
