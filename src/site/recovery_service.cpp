#include "site/recovery_service.h"

#include "base/codec.h"
#include "base/overloaded.h"
#include "client/recovery_operations.h"
#include "site/site_messages.h"

namespace neap {
namespace {

/// Together they outlast two elections, so a survey that finds no quorum has not merely met a change of leader.
constexpr Duration kRoundInterval = std::chrono::milliseconds(500);
constexpr int kRoundCount = 10;

using namespace recovery_protocol;

LogPosition get_position(const View& view) { return {view.term, view.number}; }

void send_recovery_message(MembershipService& membership, SiteId receiver, const RecoveryMessage& message) {
  membership.get_messenger().send_message(receiver, Service::kRecovery, Priority::kControl, encode(message));
}

}  // namespace

RecoveryService::RecoveryService(EventLoop& loop, MembershipService& membership, const ReplicaManager& replicas)
    : loop_(loop), membership_(membership), replicas_(replicas), round_timer_(loop) {
  membership.get_messenger().set_message_handler(Service::kRecovery,
                                                 std::bind_front(&RecoveryService::handle_message, this));
}

void RecoveryService::handle_request(client_protocol::RecoverCluster request, ReplyHandler on_reply) {
  request_ = std::move(request);
  on_reply_ = std::move(on_reply);
  survey_id_ = loop_.generate_random();
  survey_ = {.view = membership_.build_last_logged_view()};
  membership_.get_membership().synchronize_view([this, id = survey_id_] { survey_.has_quorum |= id == survey_id_; });
  query_sites(kRoundCount);
}

void RecoveryService::cancel_request() {
  round_timer_.cancel();
  on_reply_ = nullptr;
}

void RecoveryService::query_sites(int remaining_round_count) {
  for (const auto& [site, info] : survey_.view.sites) {
    if (!survey_.view.recovery.excluded_sites.contains(site)) {
      send_recovery_message(membership_, site, Query{survey_id_, get_position(survey_.view)});
    }
  }
  if (survey_.is_cluster_available() || remaining_round_count == 0) {
    std::exchange(on_reply_, nullptr)(finish_survey());
  } else {
    round_timer_.start(kRoundInterval, [this, remaining_round_count] { query_sites(remaining_round_count - 1); });
  }
}

client_protocol::Reply RecoveryService::finish_survey() try {
  const auto [plan, order] = plan_recovery(survey_);
  if (plan.is_empty() || !are_plans_equivalent(plan, request_.confirmed_plan)) {
    return plan;
  }
  if (plan.replaces_voters) {
    send_recovery_message(membership_, order.successor, Execution{order, survey_.view});
  } else {
    send_recovery_message(membership_, survey_.view.leader, Execution{order});
  }
  return plan;
} catch (const ClientError& error) {
  return client_protocol::Error{error.get_code(), error.what()};
}

void RecoveryService::handle_message(const ProcessId& sender, const Message& message) {
  const auto handle_query = [&](const Query& query) {
    Response response{.survey_id = query.survey_id,
                      .view_receipts = membership_.list_view_receipts(),
                      .committed_voters = membership_.get_last_known_view().voters,
                      .committed_view_number = membership_.get_last_known_view().number,
                      .is_unproven_copy = membership_.is_unproven_copy()};
    const Membership& membership = membership_.get_membership();
    for (const auto& [shard, config] : membership_.get_last_known_view().shards) {
      for (const ProcessId& replica : {config.primary, config.backup}) {
        if (replica.site == membership.get_local_process().site && membership.is_disk_older_than(replica)) {
          response.old_copies.insert(shard);
        }
      }
    }
    for (const ReplicaStatus& replica : replicas_.list_replicas()) {
      if (replica.position) {
        response.copies[replica.shard] = replica.position->epoch;
      }
    }
    if (View view = membership_.build_last_logged_view(); get_position(view) > query.known_position) {
      response.newer_view = std::move(view);
    }
    send_recovery_message(membership_, sender.site, std::move(response));
  };
  const auto handle_response = [&](const Response& response) {
    if (response.survey_id == survey_id_) {
      survey_.copies[sender.site] = response.copies;
      survey_.old_copies[sender.site] = response.old_copies;
      if (response.is_unproven_copy) {
        survey_.unproven_sites.insert(sender.site);
      } else {
        survey_.unproven_sites.erase(sender.site);
      }
      if (response.committed_view_number > survey_.committed_view_number) {
        survey_.committed_view_number = response.committed_view_number;
        survey_.committed_voters = response.committed_voters;
      }
      survey_.running_processes.insert(sender);
      for (const auto& [incarnation, unix_ms] : response.view_receipts) {
        survey_.last_view_unix_ms[{sender.site, incarnation}] = unix_ms;
      }
      if (response.newer_view && get_position(*response.newer_view) > get_position(survey_.view)) {
        survey_.view = *response.newer_view;
      }
    }
  };
  const auto handle_execution = [&](const Execution& execution) {
    membership_.execute_recovery(execution.order, execution.view_without_quorum);
  };
  std::visit(Overloaded{handle_query, handle_response, handle_execution}, decode<RecoveryMessage>(message));
}

}  // namespace neap
