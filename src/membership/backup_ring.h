// The assignment that active backups need. Such a backup repeats all tasks of its primary, so a primary runs no faster
// than the share that it gets of its backup (journal/backup-ring.md).
//
// The working sites that stay form cycles: all recomputable shards of a site have their backups on one *partner*, and
// each site is the partner of one. A pair should have no PairDefects, and then similar capacities. Each step moves
// as few bytes as it can, and none gives a shard a backup with worse defects than its present target:
//  1. A site that is the target of several primaries keeps the one with the most bytes there.
//  2. Each other primary gets a site that is nobody's partner, or else it takes over the partner of a primary that gets
//     such a site. So a newcomer is inserted behind the youngest site, which has no state yet.
//  3. Two primaries exchange their partners while that removes a defect, or lessens a difference in capacity of two
//     classes or more.
#pragma once

#include <span>

#include "membership/placement_site.h"

namespace neap {

/// Changes the target backups of the recomputable shards of `draft`, whose targets are all in `sites` or unset.
/// It takes O(shards) time, plus O(sites) for each pair that is not ideal.
void arrange_backup_ring(View& draft, std::span<const PlacementSite> sites);

/// Returns whether arrange_backup_ring() chooses the backups of the recomputable shards of `primary`.
bool is_ring_member(const View& view, const PlacementSite& primary);

}  // namespace neap
