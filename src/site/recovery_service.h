// The site's part in `neap recover`, over Service::kRecovery. It works without a quorum, and before admission.
//
//   Query -> Response   A survey asks every member directly and repeatedly, since silence gets a site excluded.
//   Execution           If the survey's plan is equivalent to the confirmed one, its order goes to the leader, or
//                       without a quorum to the successor. It is not acknowledged: the client repeats its request until
//                       the plan is empty.
#pragma once

#include "client/client_protocol.h"
#include "membership/membership_service.h"
#include "replication/replica_manager.h"
#include "site/recovery_plan.h"

namespace neap {

class RecoveryService {
 public:
  using ReplyHandler = absl::AnyInvocable<void(client_protocol::Reply)>;

  RecoveryService(EventLoop& loop, MembershipService& membership, const ReplicaManager& replicas);

  bool is_busy() const { return on_reply_ != nullptr; }
  /// Requires !is_busy(). `on_reply` runs within a few seconds, and never inside this call.
  void handle_request(client_protocol::RecoverCluster request, ReplyHandler on_reply);
  /// Ends the survey with no reply and no effect.
  void cancel_request();

 private:
  void handle_message(const ProcessId& sender, const Message& message);
  void query_sites(int remaining_round_count);
  client_protocol::Reply finish_survey();

  EventLoop& loop_;
  MembershipService& membership_;
  const ReplicaManager& replicas_;
  client_protocol::RecoverCluster request_;
  ReplyHandler on_reply_;
  uint64_t survey_id_ = 0;
  RecoverySurvey survey_;
  Timer round_timer_;
};

}  // namespace neap
