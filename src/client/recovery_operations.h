// Client::plan_recovery() and Client::recover_cluster() on any RequestChannel.
#pragma once

#include "client/request_channel.h"

namespace neap {

RecoveryPlan plan_recovery(RequestChannel& channel);
void recover_cluster(RequestChannel& channel, const RecoveryPlan& confirmed_plan);

}  // namespace neap
