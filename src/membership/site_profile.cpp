#include "membership/site_profile.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "parameters/active_backups.h"

namespace neap {
namespace {

/// Adjacent classes differ by 26%. Finer ones would follow the noise of the estimate, and each change may move a
/// backup.
constexpr double kSpeedClassesPerDoubling = 3;
/// A speed keeps its class up to this far from the centre, in classes; the boundary is at 0.5.
constexpr double kMaxSpeedClassDeviation = 0.8;
constexpr double kMaxSpeedRatio = 1024;
/// A site that is still active this long after its leave time has a wrong clock, or its schedule was misread.
constexpr std::chrono::milliseconds kMaxLeaveDelay = std::chrono::minutes(10);

Duration compute_time_until(int64_t end_unix_ms, int64_t now_unix_ms) {
  constexpr int64_t kMaxTimeMs = std::chrono::duration_cast<std::chrono::milliseconds>(kUnlimitedStay).count();
  return std::chrono::milliseconds(std::clamp(end_unix_ms, now_unix_ms, now_unix_ms + kMaxTimeMs) - now_unix_ms);
}

}  // namespace

bool has_scheduled_leave(const SiteInfo& site, int64_t now_unix_ms) {
  return site.profile.leave_unix_ms != 0 && site.profile.leave_unix_ms > now_unix_ms - kMaxLeaveDelay.count();
}

Duration estimate_remaining_stay(const View& view, SiteId site, int64_t now_unix_ms) {
  const SiteInfo* info = view.find_site(site);
  if (info == nullptr || info->state != SiteState::kActive || info->is_evacuating) {
    return {};
  }
  if (has_scheduled_leave(*info, now_unix_ms)) {
    return compute_time_until(info->profile.leave_unix_ms, now_unix_ms);
  }
  if (*view.drain_end_unix_ms != 0 && !info->is_always_on) {
    return compute_time_until(*view.drain_end_unix_ms, now_unix_ms) / 2;
  }
  return kUnlimitedStay;
}

double get_published_speed(const SiteInfo& site) {
  return std::exp2(site.profile.speed_class / kSpeedClassesPerDoubling);
}

int compute_capacity_class(const SiteInfo& site) {
  return site.profile.speed_class +
         static_cast<int>(std::lround(std::log2(std::max(site.worker_count, 1U)) * kSpeedClassesPerDoubling));
}

int8_t update_speed_class(int8_t current_class, double speed) {
  const double exact_class =
      std::log2(std::clamp(speed, 1 / kMaxSpeedRatio, kMaxSpeedRatio)) * kSpeedClassesPerDoubling;
  return std::abs(exact_class - current_class) > kMaxSpeedClassDeviation ? static_cast<int8_t>(std::lround(exact_class))
                                                                         : current_class;
}

int8_t SpeedClassFilter::update_class(int8_t current_class, double speed, TimePoint now) {
  const int8_t new_class = update_speed_class(current_class, speed);
  if (const int direction = std::clamp(new_class - current_class, -1, 1);
      std::exchange(direction_, direction) != direction) {
    direction_start_time_ = now;
  }
  if (now - direction_start_time_ < parameters::min_speed_class_time && std::abs(new_class - current_class) <= 1) {
    return current_class;
  }
  direction_ = 0;
  return new_class;
}

Duration estimate_round_trip(const SiteInfo& first, const SiteInfo& second) {
  const int landmark_difference_ms =
      std::abs(first.profile.landmark_round_trip_ms - second.profile.landmark_round_trip_ms);
  return std::chrono::milliseconds(
      std::max<int>({landmark_difference_ms, first.profile.min_round_trip_ms, second.profile.min_round_trip_ms}));
}

std::vector<ShardId> select_main_office_shards(const View& view, const std::vector<ShardId>& shards) {
  const auto get_primary = [&view](ShardId shard) -> const SiteInfo& {
    return view.sites.at(view.shards.at(shard).primary.site);
  };
  // One site stands for all that have published the same round trips.
  std::map<std::pair<uint16_t, uint16_t>, const SiteInfo*> centers;
  for (const ShardId shard : shards) {
    const SiteInfo& site = get_primary(shard);
    centers.try_emplace({site.profile.landmark_round_trip_ms, site.profile.min_round_trip_ms}, &site);
  }
  std::vector<ShardId> best_shards;
  for (const auto& [round_trips, center] : centers) {
    std::vector<ShardId> near_shards = shards;
    std::erase_if(near_shards, [&, center = center](ShardId shard) {
      return estimate_round_trip(*center, get_primary(shard)) >= kMinDistantRoundTrip;
    });
    if (near_shards.size() > best_shards.size()) {
      best_shards = std::move(near_shards);
    }
  }
  return best_shards.empty() ? shards : best_shards;
}

}  // namespace neap
