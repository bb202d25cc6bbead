// The placement policy: a pure function from a view to the targets of its shards.
//
// Each kind of shard is placed by itself, on the active sites that are not evacuating. Catalog shards use only the
// always-on sites if there are at least two of them.
//  1. A target that is still eligible stays. Otherwise a site that has a replica takes over, else the least loaded one.
//  2. A site with no work shard adopts one from a site with several, unless that is a large recomputable one, or gets a
//     new one. Catalog shards move until the sites' counts differ by at most one.
//  3. A backup moves only off a site that has well over the average, or to lessen its PairDefects.
//  4. Among equal sites, a large shard goes to the one that awaits, and then holds, the fewest bytes.
//  5. A new backup of a recomputable shard goes to the primary's *partner*, which has its other backups, or else to the
//     site that is the partner of the fewest. So the sites form a chain, which closes around a site that leaves or
//     fails (journal/active-backups-model.md). Active backups also move to keep a strict ring: see backup_ring.h.
//  6. A large durable or catalog shard gets a standby, which is the first choice to replace a replica.
//  7. No replica is copied to a site that is about to leave, except to keep the two on different hosts: see
//  evacuation.h.
// A shard with no live replica cannot move, so it has no targets and counts for no site. Until a new cluster has its
// second voter, all shards stay on the first site, in epoch 0.
#pragma once

#include "membership/view.h"

namespace neap {

struct PlacementOptions {
  int64_t now_unix_ms = 0;
  bool has_active_backups = false;
};

/// Sets the targets of the shards of `draft`, creates the missing work shards, and gives each shard in epoch 0 an
/// active primary. It takes O(shards) time, plus O(sites) for each target that changes.
void plan_placement(View& draft, const PlacementOptions& options = {});

}  // namespace neap
