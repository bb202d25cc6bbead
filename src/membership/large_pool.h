// What keeps the costs of a site independent of the size of its pool.
#pragma once

#include <algorithm>

#include "membership/working_sites.h"
#include "parameters/membership.h"

namespace neap {

/// Returns whether the pool has too many sites for each to be connected to most others.
inline bool is_large_pool(const View& view) { return view.sites.size() > parameters::max_small_pool_site_count; }

/// Returns Platform::time_dilation for a site whose tasks take `preemption_ratio` times their CPU time. It is 1 up to a
/// ratio of 2, and in a small pool, where a starved site should rather give its work away at once.
inline double compute_time_dilation(const View& view, double preemption_ratio) {
  constexpr double kMaxTimeDilation = 16;
  return is_large_pool(view) ? std::clamp(preemption_ratio - 1, 1.0, kMaxTimeDilation) : 1;
}

/// Returns the working successors of `site` + 2^k on the ring of site ids, nearest first. These edges form a connected
/// graph of logarithmic diameter, which a join barely changes. A protocol that may choose its peers chooses among them,
/// because any other site of a large pool costs a handshake.
std::vector<SiteId> list_ring_neighbours(const View& view, SiteId site, const SiteFilter& filter = {});

}  // namespace neap
