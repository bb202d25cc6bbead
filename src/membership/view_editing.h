// The rules by which the leader turns requests into the next view. `draft` is a copy of the committed view with the
// next number. Requests may be delayed or repeated, so each carries the number of the view that its sender had.
#pragma once

#include <set>

#include "membership/membership.h"

namespace neap {

inline constexpr size_t kMaxSiteCount = 4096;

/// Admits the process of `announcement`, or changes its state or profile. Does nothing if the sender's view was too old
/// to show the entry that this would overwrite, or if a new site would exceed kMaxSiteCount.
void apply_announcement(View& draft, const SiteInfo& announcement, uint64_t sender_view_number);

/// Marks `process` as suspect if it is live.
void apply_failure(View& draft, const ProcessId& process);

/// Returns whether `proposal` can still change `view`.
bool is_proposal_pending(const View& view, const ViewProposal& proposal);
void apply_proposal(View& draft, const ViewProposal& proposal, uint64_t sender_view_number);

/// Removes the recomputable shards of which each replica is abandoned, replaced, or on one of `expired_sites`.
void remove_lost_shards(View& draft, const std::set<SiteId>& expired_sites);

/// Removes the sites with no replica and no vote that are leaving, offline, replaced or in `expired_sites`. If
/// `are_voters_final`, a leaving voter with no replica becomes offline. With one voter, so does any
/// other leaving site, and only replaced sites are removed.
void remove_unused_sites(View& draft, const std::set<SiteId>& expired_sites, bool are_voters_final);

/// Returns whether the shard would be lost if the grace periods of all suspect sites had ended.
bool is_shard_suspect(const View& view, const ShardConfig& config);
/// Returns whether the shard is suspect, or has one failed replica and another that is offline.
bool can_abandon_shard(const View& view, const ShardConfig& config);

}  // namespace neap
