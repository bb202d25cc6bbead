#pragma once

#include <fmt/format.h>

#include "membership/shard_placement.h"
#include "membership/view_editing.h"

namespace neap {

inline SiteInfo make_site(SiteId site, uint64_t incarnation = 1) {
  return {.process = {.site = site, .incarnation = incarnation}, .address = fmt::format("host{}:7000", site)};
}

/// Applies the announcement of a site that has the current view, in a view of its own.
inline void announce_site(View& view, SiteInfo info, SiteState state = SiteState::kActive) {
  info.state = state;
  apply_announcement(view, info, view.number++);
}

/// Plans the placement, and moves the replicas to their targets.
inline void converge_shards(View& view, const PlacementOptions& options = {}) {
  plan_placement(view, options);
  for (auto& [shard, config] : view.shards) {
    if (config.target_backup != kNoSite &&
        (config.primary.site != config.target_primary || config.backup.site != config.target_backup)) {
      ++config.epoch;
      config.primary = view.sites.at(config.target_primary).process;
      config.backup = view.sites.at(config.target_backup).process;
    }
  }
}

/// Returns the view after sites 1 to `site_count` have joined one by one.
inline View build_view(size_t site_count) {
  View view;
  while (view.next_shard_id <= kCatalogShardCount) {
    view.shards[view.next_shard_id++].kind = ShardKind::kCatalog;
  }
  for (SiteId site = 1; site <= site_count; ++site) {
    announce_site(view, make_site(site));
    converge_shards(view);
  }
  return view;
}

}  // namespace neap
