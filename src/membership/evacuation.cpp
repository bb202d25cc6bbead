#include "membership/evacuation.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <ranges>

#include "membership/site_profile.h"
#include "parameters/churn.h"

namespace neap {
namespace {

/// An office link. The leader's own rate says nothing about those of the receivers.
constexpr double kLinkBytesPerS = 125e6;
/// The view has no size for a recomputable shard under SiteLimits::min_large_shard_bytes, so it counts as half of that.
constexpr uint64_t kSmallShardBytes = uint64_t{16} << 20U;

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

absl::flat_hash_map<SiteId, uint64_t> count_replica_bytes(const View& view) {
  absl::flat_hash_map<SiteId, uint64_t> byte_counts;
  for (const auto& [shard, config] : view.shards) {
    for (const SiteId site : {config.primary.site, config.backup.site}) {
      byte_counts[site] += std::max(config.byte_count, config.kind == ShardKind::kRecomputable ? kSmallShardBytes : 0);
    }
  }
  return byte_counts;
}

}  // namespace

void plan_evacuations(View& draft, int64_t now_unix_ms) {
  int staying_count = 0;
  std::vector<SiteInfo*> leavers;
  for (auto& [site, info] : draft.sites) {
    const bool is_scheduled = has_scheduled_leave(info, now_unix_ms);
    info.is_evacuating = info.is_evacuating && is_scheduled;
    if (estimate_remaining_stay(draft, site, now_unix_ms) >= parameters::drain_horizon) {
      ++staying_count;
    } else if (is_scheduled && info.state == SiteState::kActive && !info.is_evacuating) {
      leavers.push_back(&info);
    }
  }
  if (staying_count < 2) {
    for (SiteInfo& info : std::views::values(draft.sites)) {
      info.is_evacuating = false;
    }
    return;
  }
  if (leavers.empty()) {
    return;
  }
  // From the last leaver back, each must end before its own deadline and before the next one starts.
  std::ranges::stable_sort(leavers, std::greater(), [](const SiteInfo* info) { return info->profile.leave_unix_ms; });
  absl::flat_hash_map<SiteId, uint64_t> byte_counts = count_replica_bytes(draft);
  double next_start_s = INFINITY;
  for (SiteInfo* info : leavers) {
    const SiteId site = info->process.site;
    const double deadline_s =
        to_seconds(estimate_remaining_stay(draft, site, now_unix_ms) - parameters::evacuation_margin);
    const double sending_s =
        static_cast<double>(byte_counts[site]) / (kLinkBytesPerS * parameters::evacuation_link_share);
    next_start_s = std::min(next_start_s, deadline_s) - sending_s / staying_count;
    info->is_evacuating = std::min(next_start_s, deadline_s - sending_s) <= 0;
  }
}

}  // namespace neap
