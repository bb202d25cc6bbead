#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/event_loop.h"

namespace neap {

/// Makes the tiles of a site with a slow link count as slow tiles, so that load balancing moves some away.
class CongestionMeter {
 public:
  /// Returns `run_time`, stretched by the factor by which the link has lately been slower than the workers.
  /// `total_congested_time` is from Shard::get_congested_time(), and matters only if other shards wait for the frames.
  Duration scale_run_time(Duration run_time, Duration total_congested_time, bool is_coupled) {
    const Duration previous_total = std::exchange(last_total_, total_congested_time).value_or(total_congested_time);
    run_time_ += run_time;
    congested_time_ += is_coupled ? total_congested_time - previous_total : Duration();
    while (run_time_ + congested_time_ > 2 * kWindow) {
      run_time_ /= 2;
      congested_time_ /= 2;
    }
    const double ratio = static_cast<double>(congested_time_.count()) / static_cast<double>(run_time_.count() + 1);
    // Squared, since too few tiles idle one site, and too many idle all the others.
    return std::chrono::duration_cast<Duration>(run_time * std::clamp(ratio * ratio, 1.0, kMaxRatio));
  }

  /// Returns whether the link delays a good part of the batches.
  bool is_congested() const { return 4 * congested_time_ > run_time_; }

  /// Discards the congestion since the last frame.
  void skip_sample() { last_total_.reset(); }

 private:
  /// Longer than the congestion of one steal or one failover, which must not cause further steals.
  static constexpr Duration kWindow = std::chrono::seconds(4);
  static constexpr double kMaxRatio = 64;

  std::optional<Duration> last_total_;
  Duration run_time_ = kWindow / 2;
  Duration congested_time_{};
};

}  // namespace neap
