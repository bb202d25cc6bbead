#pragma once

#include "membership/membership.h"

namespace neap::replication {

/// Estimates how often a site fails, from the suspicions in the views of about the last hour.
class CrashRateEstimator {
 public:
  void handle_view_change(const View& view, const ViewChange& change, TimePoint now);
  /// Returns the failures of one site for each second.
  double get_rate(TimePoint now) const;

 private:
  uint64_t view_number_ = 0;
  TimePoint update_time_;
  double live_site_count_ = 0;
  // Both decay with time.
  double failure_count_ = 0;
  double observed_site_s_ = 0;
};

}  // namespace neap::replication
