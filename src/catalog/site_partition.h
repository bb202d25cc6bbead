// Divides the sites between the two runs of one verified program, so that both have about as many workers.
//
// Site ids form a ring. By default, a site belongs to the run in whose half of the ring it lies. Each program has its
// own halves, so a site serves one run of every program, and the imbalances of many programs cancel out. Single sites
// are assigned against the default until the workers are even.
//
// A site may run a task long before the coordinator learns of that, so it cannot safely change sides once it is
// admitted. In a small pool, a site that joins is therefore in neither run until it is assigned. In a large pool, the
// default is nearly even, and admits it with no message.
#pragma once

#include <span>

#include "membership/working_sites.h"

namespace neap {

struct SitePartition {
  /// Returns the index of the run that `site` belongs to.
  std::optional<size_t> find_run(SiteId site) const;
  SiteFilter make_filter(size_t run_index) const;
  /// Assigns each of `movable_sites`, so that the runs get about equal parts of the workers of `sites`, which include
  /// them. The always-on sites are divided evenly too, since they remain when the desktops leave.
  void balance_sites(const View& view, std::span<const SiteId> sites, std::vector<SiteId> movable_sites);
  /// Sets `has_default` if the pool is large, and returns whether that has changed it.
  bool enable_default(const View& view);

  SiteId ring_start = 0;  ///< The first id in the half of run 0.
  bool has_default = false;
  std::map<SiteId, uint8_t> run_indexes;  ///< Of the assigned sites.
};

}  // namespace neap
