// Moves state off a site ahead of its scheduled leave, so that the leave has nothing left to wait for.
//
// 1. A site *stays* if it is expected to be active beyond parameters::drain_horizon. Only such sites get new replicas
//    (shard_placement.h), so each replica is copied once, however many sites leave.
// 2. The leader sets SiteInfo::is_evacuating at the latest time from which the links of the staying sites can receive
//    the replicas of that site, and of all that leave after it, in time. So sites work for as long as possible, and
//    those with one leave time are evacuated one after another.
// 3. An evacuating site is no target of any shard. It remains an active member with no work until it leaves.
// Without two staying sites, nothing is evacuated: the last sites of a drain keep the state.
#pragma once

#include "membership/view.h"

namespace neap {

/// Updates SiteInfo::is_evacuating in `draft`. It takes O(shards + sites * log(sites)) time.
void plan_evacuations(View& draft, int64_t now_unix_ms);

}  // namespace neap
