#include "client/recovery_operations.h"

namespace neap {
namespace {

RecoveryPlan request_recovery(RequestChannel& channel, const RecoveryPlan& confirmed_plan) {
  return std::get<RecoveryPlan>(await_success(channel.start_request(client_protocol::RecoverCluster{confirmed_plan})));
}

}  // namespace

bool are_plans_equivalent(RecoveryPlan first, const RecoveryPlan& second) {
  if (!first.is_empty() && !second.is_empty()) {
    first.single_copy_shard_count = second.single_copy_shard_count;
  }
  return first == second;
}

RecoveryPlan plan_recovery(RequestChannel& channel) { return request_recovery(channel, {}); }

void recover_cluster(RequestChannel& channel, const RecoveryPlan& confirmed_plan) {
  const TimePoint deadline = channel.get_time() + channel.get_default_timeout();
  RecoveryPlan plan = confirmed_plan;
  try {
    while (!plan.is_empty() && are_plans_equivalent(plan, confirmed_plan)) {
      if (channel.get_time() > deadline) {
        throw ClientError(ClientError::Code::kUnavailable, "the recovery was not applied before the timeout");
      }
      plan = request_recovery(channel, confirmed_plan);
    }
  } catch (const ClientError& error) {
    throw ClientError(ClientError::Code::kOutcomeUnknown, error.what());
  }
  if (!plan.is_empty()) {
    throw ClientError(ClientError::Code::kInvalid, "the cluster has changed since the plan was made: plan again");
  }
}

}  // namespace neap
