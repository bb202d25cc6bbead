// How `neap recover` changes the view. It is the only change that can lose saved data.
//
// Excluded sites never take part again, so a shard with one remaining disk resumes from it. If a durable shard has no
// disk or an old one, the other shards' channels and items refer to state that is gone, so all shards are reset: see
// replication/shard_reset.h.
#pragma once

#include "membership/view.h"

namespace neap {

/// The incarnation of a configured primary that never ran. Its site starts the shard with no records.
inline constexpr uint64_t kEmptyCopyIncarnation = 0;

/// Stands for the process of a configured replica whose old copy the operator has accepted.
inline constexpr uint64_t kStaleCopyIncarnation = 1;

/// A copy from a later epoch than its shard has in the newest remaining view.
struct NewerCopy {
  uint64_t epoch = 0;
  SiteId site = kNoSite;

  auto operator<=>(const NewerCopy&) const = default;
};

struct RecoveryOrder {
  uint64_t view_number = 0;  ///< The view for which it was planned. It applies to no other.
  std::set<SiteId> excluded_sites;
  std::set<ShardId> lost_shards;   ///< Durable shards of which no remaining site has a replica.
  SiteId successor = kNoSite;      ///< A remaining member. It takes the lost catalog shards, and the vote if needed.
  std::set<ShardId> stale_shards;  ///< Durable shards of which both replicas have old disks.
  std::map<ShardId, NewerCopy> newer_copies;  ///< The newest of each shard.
  bool has_old_copy = false;  ///< A shard continues from one, so it may lack inputs, chunks or channel traffic.
};

void apply_recovery_order(View& draft, const RecoveryOrder& order);

/// Returns the view that follows `view` without the agreement of its voters, with the successor as the only voter. Its
/// number and term exceed any that the old voters can reach, so they adopt it, and nobody adopts theirs.
View force_recovery_order(View view, const RecoveryOrder& order);

}  // namespace neap
