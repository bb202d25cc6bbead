// The placement policy: a pure function from a view to the targets of its shards.
//
// Each kind of shard is placed by itself, on the active sites. Catalog shards use only the always-on sites if there
// are at least two of them.
//  1. A target that is still eligible stays. Otherwise a site that has a replica takes over, else the least loaded one.
//  2. A site with no work shard adopts one from a site with several, or gets a new one. Catalog shards move until the
//     sites' counts differ by at most one.
//  3. A backup moves only off a site that has over one more than the average, or off its primary's host or zone.
//  4. Among equal sites, a large shard goes to the one that awaits, and then holds, the fewest bytes.
//  5. A new backup of a recomputable shard goes to a site with workers: to the primary's *partner*, which has its other
//     backups, or else to the site that is the partner of the fewest. So the sites form a chain, which closes around a
//     site that leaves or fails (journal/active-backups-model.md).
//  6. A large durable or catalog shard gets a standby, which is the first choice to replace a replica.
// A shard with no live replica cannot move, so it has no targets and counts for no site. Until a new cluster has its
// second voter, all shards stay on the first site, in epoch 0.
#pragma once

#include "membership/view.h"

namespace neap {

/// Sets the targets of the shards of `draft`, creates the missing work shards, and gives each shard in epoch 0 an
/// active primary. It takes O(shards) time, plus O(sites) for each target that changes.
void plan_placement(View& draft);

}  // namespace neap
