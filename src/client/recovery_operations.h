// Client::plan_recovery() and Client::recover_cluster() on any RequestChannel.
#pragma once

#include "client/request_channel.h"

namespace neap {

/// Returns whether a confirmation of one plan applies to the other. It ignores `single_copy_shard_count`, which is no
/// loss, and falls while a cluster with a quorum repairs its shards.
bool are_plans_equivalent(RecoveryPlan first, const RecoveryPlan& second);

RecoveryPlan plan_recovery(RequestChannel& channel);
void recover_cluster(RequestChannel& channel, const RecoveryPlan& confirmed_plan);

}  // namespace neap
