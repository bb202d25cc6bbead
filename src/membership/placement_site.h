// What the placement policy knows about a site that may hold replicas, and about a pair of them.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/duration.h"
#include "membership/view.h"

namespace neap {

struct PlacementSite {
  const SiteInfo* info = nullptr;
  SiteId site = kNoSite;
  size_t host_index = 0;
  size_t zone_index = 0;
  /// The logarithm of the speed of all its workers together, in the unit of SiteProfile::speed_class.
  int capacity_class = 0;
  Duration remaining_stay{};
  bool is_staying = true;  ///< Otherwise it keeps its replicas, but gets no further one: see evacuation.h.

  bool has_workers() const { return info->worker_count > 0; }
};

/// What is wrong with a backup for a primary, the worst first.
struct PairDefects {
  bool shares_host = false;
  /// These two apply only if the backup receives tasks. Each token waits for it, and it may have to run them.
  bool is_distant = false;
  bool lacks_workers = false;
  bool shares_zone = false;

  auto operator<=>(const PairDefects&) const = default;
};

/// Returns whether the backups of the shards of `kind` on `primary` receive tasks.
inline bool has_task_log(ShardKind kind, const PlacementSite& primary) {
  return kind == ShardKind::kRecomputable && primary.has_workers();
}

PairDefects find_pair_defects(ShardKind kind, const PlacementSite& primary, const PlacementSite& backup);

/// Returns the active sites that are not evacuating and pass `is_eligible`, the longest-lived first. If fewer than two
/// stay beyond parameters::drain_horizon, the eighth of them that stay longest count as staying, and at least three.
std::vector<PlacementSite> list_placement_sites(const View& view, int64_t now_unix_ms,
                                                absl::FunctionRef<bool(const SiteInfo&)> is_eligible);

}  // namespace neap
