// What the view says about a site's future, its speed and its distance from another site. All of it affects only speed.
#pragma once

#include "base/duration.h"
#include "membership/view.h"
#include "platform/event_loop.h"

namespace neap {

/// The stay of a site that is not expected to leave. Sums and differences of such durations do not overflow.
inline constexpr Duration kUnlimitedStay = std::chrono::days(365);

/// From this round trip on, two sites are *distant*. It is several times that of a busy office network.
inline constexpr Duration kMinDistantRoundTrip = std::chrono::milliseconds(10);

/// Returns whether `site` has a leave time that has not long passed.
bool has_scheduled_leave(const SiteInfo& site, int64_t now_unix_ms);

/// Returns for how long `site` is expected to remain active, from `now_unix_ms` (EventLoop::get_unix_time_ms()):
/// - 0 if it is evacuating or not active;
/// - with a schedule, until its period ends;
/// - during a drain, and unless it is always on, half the time until View::drain_end_unix_ms;
/// - otherwise kUnlimitedStay.
Duration estimate_remaining_stay(const View& view, SiteId site, int64_t now_unix_ms);

/// Returns the speed of one core that a site has published, to within its class. 1 is the pool's usual speed.
double get_published_speed(const SiteInfo& site);
/// Returns the speed class of all workers of `site` together.
int compute_capacity_class(const SiteInfo& site);
/// Returns the class of `speed`, or `current_class` unless `speed` is well outside of it.
int8_t update_speed_class(int8_t current_class, double speed);

/// Changes a site's class to an adjacent one only once its speed has been there for parameters::min_speed_class_time.
class SpeedClassFilter {
 public:
  int8_t update_class(int8_t current_class, double speed, TimePoint now);

 private:
  int direction_ = 0;
  TimePoint direction_start_time_;
};

/// Returns a lower bound of the round trip between two sites. It is 0 within one office.
Duration estimate_round_trip(const SiteInfo& first, const SiteInfo& second);

/// Returns those of `shards` whose primaries are in the office that has the most of them.
std::vector<ShardId> select_main_office_shards(const View& view, const std::vector<ShardId>& shards);

}  // namespace neap
