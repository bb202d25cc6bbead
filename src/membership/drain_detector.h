// Recognizes a drain that no schedule has announced, and sets View::drain_end_unix_ms, so that the remaining state
// moves straight to the always-on sites.
//
// A *desktop* is a site that is not always on. A drain is evident while there are two always-on sites, and
// parameters::drain_evidence_share of the desktops have left gracefully with no long pause between two leaves. A join
// cancels a leave, so a rolling restart is no drain. A new leader starts with no evidence.
#pragma once

#include <deque>

#include "membership/view.h"

namespace neap {

class DrainDetector {
 public:
  /// Counts the leaves and joins from `view` to `draft`, from which no site has been removed yet, and updates `draft`.
  void update_draft(const View& view, View& draft, int64_t now_unix_ms);

 private:
  int64_t compute_mean_interval_ms() const;

  std::deque<int64_t>
      leave_times_unix_ms_;  ///< Of the current series. At most one for each site that has been a member.
};

}  // namespace neap
