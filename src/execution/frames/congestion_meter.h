#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "platform/event_loop.h"

namespace neap {

/// Makes a site with a slow link count as one with fewer cores, so that plans move some of its anchors away.
class CongestionMeter {
 public:
  /// `total_congested_time` is from Shard::get_congested_time(), and matters only if other shards wait for the frames.
  void record_frame(Duration run_time, Duration total_congested_time, bool is_coupled) {
    const Duration previous_total = std::exchange(last_total_, total_congested_time).value_or(total_congested_time);
    run_time_ += run_time;
    congested_time_ += is_coupled ? total_congested_time - previous_total : Duration();
    while (run_time_ + congested_time_ > 2 * kWindow) {
      run_time_ /= 2;
      congested_time_ /= 2;
    }
  }

  /// Returns the fraction of the workers with which the link has lately kept up.
  double compute_core_fraction() const {
    const double ratio = static_cast<double>(congested_time_.count()) / static_cast<double>(run_time_.count() + 1);
    // Squared, since too few anchors idle one site, and too many idle all the others.
    return 1 / std::clamp(ratio * ratio, 1.0, kMaxRatio);
  }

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
