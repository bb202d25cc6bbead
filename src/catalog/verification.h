// The runs of a program that was submitted with `is_verified`.
//
// Each run is an attempt that has succeeded on a part of the pool. The output is published once two runs on disjoint
// sets of sites have the same. Runs come in pairs: the first takes half of the sites, and the second the others. If the
// first pair disagrees, a second pair avoids the sites of run 1, and then a third those of run 2. So with three or more
// sites, one faulty site cannot prevent an agreement.
#pragma once

#include <optional>

#include "membership/working_sites.h"

namespace neap {

struct Verification {
  static constexpr size_t kMaxRunCount = 6;

  struct Run {
    Uid output_digest;
    std::set<SiteId> sites;  ///< Those that ran its tasks.
  };

  /// Selects `site_filter` for the next attempt, and returns false if the pool is too small. It forgets the runs that
  /// a quarantined site took part in, or that leave no site for a further one.
  bool select_sites(const View& view, bool prefers_high_ids);
  /// Returns whether `run` agrees with an earlier one on other sites.
  bool add_run(Run run);

  std::vector<Run> runs;
  SiteFilter site_filter;  ///< Of the current attempt.
};

}  // namespace neap
