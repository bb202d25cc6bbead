#pragma once

#include "membership/membership.h"

namespace neap::replication {

/// Both decay with time.
struct CrashHistory {
  double failure_count = 0;
  double observed_site_s = 0;
};

/// Estimates how often a site fails, from the suspicions in the views of about the last hour.
class CrashRateEstimator {
 public:
  void handle_view_change(const View& view, const ViewChange& change, TimePoint now);
  /// Returns the failures of one site for each second.
  double get_rate(TimePoint now) const;

  CrashHistory get_history(TimePoint now) const;
  /// Adopts the history of another site if that is much longer. A site that has just restarted has seen no crash, not
  /// even its own, and would flush too seldom while crashes repeat.
  void merge_history(const CrashHistory& history, TimePoint now);

 private:
  uint64_t view_number_ = 0;
  TimePoint update_time_;
  double live_site_count_ = 0;
  CrashHistory history_;  ///< Until `update_time_`.
};

}  // namespace neap::replication
