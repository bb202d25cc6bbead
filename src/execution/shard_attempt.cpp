#include "execution/shard_attempt.h"

#include <fmt/core.h>

#include "base/injected_defect.h"
#include "execution/task_dispatcher.h"
#include "parameters/batches.h"

namespace neap {
namespace {

constexpr Duration kShortTaskTime = std::chrono::microseconds(100);

double compute_remaining_fraction(const AnchorLoads::Sum& loads) {
  return loads.run_time > Duration() ? convert_to_seconds(loads.remaining_time) / convert_to_seconds(loads.run_time)
                                     : 1;
}

/// Returns whether the log of `attempt` has unconfirmed tasks, and no follower has given up on them.
bool awaits_confirmation(const LineageLog& lineage, const AttemptId& attempt,
                         std::span<const ShardConfirmation> confirmations) {
  return !lineage.is_confirmed() && std::ranges::none_of(confirmations, [&attempt](const auto& confirmation) {
    const auto entry = confirmation.find(attempt);
    return entry != confirmation.end() && !entry->second.error.empty();
  });
}

}  // namespace

ShardAttempt::Execution::Execution(ShardAttempt& owner, const RecordMap& records,
                                   std::span<const Message> sent_messages)
    : outputs(owner.context_.checkpoint_store, owner.link_, owner.key_prefix_, records,
              [this, &owner] {
                schedule_report();
                owner.context_.dispatcher.request_dispatch();
              }),
      graph(owner.context_.services, owner.link_, owner.key_prefix_, records,
            [&owner] { owner.context_.dispatcher.request_dispatch(); }),
      lineage(owner.link_.get_platform(), owner.context_.shard, owner.key_prefix_, records, sent_messages,
              has_active_backup(owner.link_.get_id()) ? &owner.context_.lag_throttle : nullptr),
      required_audits(owner.context_.dispatcher.get_audit_sender(), owner.link_, lineage, owner.key_prefix_, records,
                      [&owner] { owner.handle_audit_change(); }),
      runner(owner.context_.dispatcher, owner.link_, graph, lineage, required_audits, owner.context_.shared_items,
             [this] { schedule_report(); }),
      batch_pacer(owner.link_.get_platform().loop, owner.context_.shard) {
  lineage.set_mode(owner.context_.policy.lineage_mode);
  owner.link_.set_confirmation_window(lineage.get_window());
}

bool ShardAttempt::Execution::is_passive() {
  return graph.get_ready_queue().empty() && graph.get_ready_queue().get_frees().empty() &&
         runner.get_run_count() == 0 && !graph.has_held_frames() && outputs.is_empty() &&
         (lineage.is_confirmed() || NEAP_HAS_DEFECT("unconfirmed_output")) &&
         (graph.get_frame_count() > 0 || !required_audits.is_pending());
}

void ShardAttempt::Execution::schedule_report() {
  if (graph.get_frame_count() == 0) {
    required_audits.handle_empty_shard();
    if (!lineage.is_confirmed() && lineage.has_uncollected_tasks()) {
      runner.get_link().get_shard().call_when_saved([] {});  // The attempt may end as soon as the backup has them.
    }
    outputs.handle_empty_shard();
  }
  runner.get_link().schedule_report(is_passive(), graph.get_frame_count());
}

bool ShardAttempt::Execution::has_short_task_backlog() {
  return graph.get_ready_queue().get_continuation_count() > 0 && !graph.is_coupled() &&
         runner.get_mean_run_time().value_or(kShortTaskTime) < kShortTaskTime;
}

ShardAttempt::ShardAttempt(const Context& context, const AttemptId& id, std::string key_prefix,
                           const RecordMap& records, const RepeatedLog& repeated_log)
    : context_(context),
      key_prefix_(std::move(key_prefix)),
      link_(context.services.platform, context.services.membership, context.shard, id,
            key_prefix_ + AttemptLink::kKeyByte, records, [this](AttemptReport& report) { inspect_state(report); }),
      parked_envelopes_(context.shard, key_prefix_, records) {
  if (records.empty()) {
    execution_ = std::make_unique<Execution>(*this, records, std::span<const Message>());
    return;
  }
  if (ReplayPlan plan(key_prefix_, records, list_sent_messages(),
                      has_active_backup(id) && !NEAP_HAS_DEFECT("inherited_log_trusted") ? &repeated_log : nullptr);
      plan.is_complete()) {
    resume_execution(plan);
  } else {
    replay_ = std::make_unique<AttemptReplay>(context.dispatcher, link_, std::move(plan), [this] { finish_replay(); });
    link_.send_report(0);
  }
}

std::vector<Message> ShardAttempt::list_sent_messages() const {
  std::vector<Message> messages;
  for (const Message& encoded : context_.shard.list_stubs()) {
    if (auto stub = decode<EnvelopeStub>(encoded); stub.attempt == link_.get_id()) {
      messages.push_back(std::move(stub.message));
    }
  }
  return messages;
}

void ShardAttempt::resume_execution(ReplayPlan& plan) {
  std::vector<Message> sent_messages = list_sent_messages();
  for (Message& message : sent_messages) {
    message = plan.resolve_references(std::move(message));
  }
  execution_ = std::make_unique<Execution>(*this, plan.take_records(), sent_messages);
  handle_confirmations();
  for (auto& [sender, envelope] : parked_envelopes_.take_entries()) {
    handle_envelope(sender, std::move(envelope));
  }
  link_.send_report(0);
}

void ShardAttempt::finish_replay() {
  resume_execution(replay_->get_plan());
  replay_.reset();
  context_.shard.resume_channels();
  link_.get_platform().reach_fault_point("lineage.replay_finished");
}

void ShardAttempt::handle_probe(const AttemptProbe& probe) {
  if (*probe.is_halting) {
    halt_state_ = HaltState::kAuditing;
  }
  link_.send_report(probe.probe_id);
}

void ShardAttempt::handle_confirmations() {
  if (is_replaying() || !has_active_backup(link_.get_id())) {
    return;
  }
  std::optional<std::pair<TaskPosition, TaskPosition>> positions;
  for (const ShardConfirmation& confirmation : context_.confirmations) {
    const auto entry = confirmation.find(link_.get_id());
    const TaskPosition position = entry != confirmation.end() ? entry->second.position : TaskPosition();
    const auto [fastest, slowest] = positions.value_or(std::pair(position, position));
    positions = {std::max(fastest, position), std::min(slowest, position)};
    if (entry != confirmation.end() && !entry->second.error.empty()) {
      link_.fail_program(entry->second.error);
    }
  }
  LineageLog& lineage = execution_->lineage;
  const bool was_confirmed = lineage.is_confirmed();
  const auto [fastest, slowest] = positions.value_or(std::pair<TaskPosition, TaskPosition>());
  lineage.set_follower_positions(fastest, slowest);
  recorder_.handle_confirmation(lineage);
  if (halt_state_ == HaltState::kAuditing && !awaits_confirmation(lineage, link_.get_id(), context_.confirmations)) {
    link_.send_report(0);
  } else if (!was_confirmed && lineage.is_confirmed()) {
    execution_->schedule_report();
  }
}

void ShardAttempt::advance_halt() {
  if (halt_state_ != HaltState::kAuditing) {
    return;
  }
  // A replay must end first, since the audits are restored after it.
  if (!is_replaying()) {
    link_.mark_failed();
    execution_->required_audits.expedite_audits();
    // A wrong result of this primary may have caused the failure, and then costs only a rollback.
    if (awaits_confirmation(execution_->lineage, link_.get_id(), context_.confirmations)) {
      context_.shard.call_when_saved([] {});  // Makes the batch with the last tasks prompt.
      return;
    }
  }
  if (is_replaying() ? link_.has_failed() : !execution_->required_audits.is_pending()) {
    halt_state_ = HaltState::kAudited;
  }
}

void ShardAttempt::handle_audit_change() {
  if (halt_state_ == HaltState::kAuditing && !execution_->required_audits.is_pending()) {
    link_.send_report(0);
  } else {
    execution_->schedule_report();
  }
}

void ShardAttempt::inspect_state(AttemptReport& report) {
  advance_halt();
  *report.halt_state = halt_state_;
  if (is_replaying()) {
    replay_->inspect_state(report);
    return;
  }
  FrameGraph& graph = execution_->graph;
  // A passive shard must send nothing more unless it receives something.
  graph.get_items().serve_scheduled_items();
  if (report.probe_id != 0 && graph.get_frame_count() == 0) {
    execution_->required_audits.expedite_audits();
  }
  report.activity.is_passive = execution_->is_passive();
  report.frame_count = graph.get_frame_count();
  *report.has_backlog = execution_->runner.get_backlog_count() > 0;
  if (report.probe_id != 0) {
    execution_->runner.describe_runs(report.details);
    graph.describe_waiting_frames(report.details);
    if (!execution_->lineage.is_confirmed()) {
      report.details.push_back(fmt::format("the backup of shard {} has yet to repeat {} tasks", context_.shard.get_id(),
                                           execution_->lineage.get_window()->get_unrepeated_count()));
    }
    *report.item_balance = report.frame_count == 0 ? graph.get_ledger().compute_item_balance(graph.get_items()) : 0;
    execution_->outputs.describe_uploads(report.details);
  }
  if (report.frame_count == 0) {
    execution_->required_audits.describe_audits(report.details);
  }
}

void ShardAttempt::handle_envelope(ShardId sender, AttemptEnvelope envelope) {
  if (is_replaying()) {
    parked_envelopes_.add_entry({sender, std::move(envelope)});
    link_.get_platform().reach_fault_point("lineage.envelope_parked");
    return;
  }
  recorder_.record_envelope(sender, envelope);
  link_.count_received(envelope);
  execution_->graph.handle_message(sender, std::move(envelope.message));
  execution_->schedule_report();
}

Duration ShardAttempt::collect_changes(std::vector<Mutation>& mutations) {
  parked_envelopes_.collect_changes(mutations);  // A handled envelope exposes the link, so its effects follow.
  if (is_replaying() || (context_.policy.may_defer && !link_.is_exposed() && !recorder_.needs_batch() &&
                         !has_active_backup(link_.get_id()) && !execution_->outputs.has_changes() &&
                         execution_->batch_pacer.defer_batch())) {
    return {};
  }
  auto& [outputs, graph, lineage, required_audits, runner, batch_pacer] = *execution_;
  const size_t first_index = mutations.size();
  recorder_.prepare_batch(lineage);
  link_.collect_changes(mutations);
  runner.record_batch();
  graph.collect_changes(mutations);
  required_audits.collect_changes(mutations);
  lineage.set_mode(context_.policy.lineage_mode);
  const Membership& membership = context_.services.membership;
  // A site with a wrong result takes no slack, so that its samples, which follow its flushes, come soon.
  const bool has_wrong_result = count_wrong_results(membership.get_view(), membership.get_local_process().site) > 0;
  lineage.collect_changes(
      mutations, first_index,
      {.crash_rate = context_.shard.get_crash_rate(),
       .coupled_core_count = graph.is_coupled() ? link_.get_peak_core_share() : 0,
       .worker_count = context_.dispatcher.get_executor().get_worker_count(),
       .site_count = membership.get_view().sites.size(),
       .attempt_core_count = link_.get_peak_core_share(),
       .remaining_fraction =
           has_wrong_result ? 1 : compute_remaining_fraction(graph.get_placement().get_loads().get_total())});
  outputs.collect_changes(mutations);
  const auto batch = std::span(mutations).subspan(first_index);
  batch_pacer.record_batch(batch);
  if (!execution_->has_short_task_backlog()) {
    return {};
  }
  const bool is_accumulating = runner.get_sharing_cost(link_.get_platform().loop.get_time()) > Duration();
  return std::min(compute_batch_delay(batch), is_accumulating ? parameters::max_accumulation_delay : Duration::max());
}

bool ShardAttempt::has_urgent_tokens(Duration save_time) const {
  return !is_replaying() &&
         execution_->graph.has_urgent_tokens(execution_->runner.get_mean_run_time().value_or(Duration()),
                                             std::max(context_.dispatcher.get_worker_count(), 1U), save_time);
}

std::optional<Duration> ShardAttempt::compute_message_delay(bool may_await_joins) const {
  if (is_replaying() || link_.get_uncollected_message_count() == 0) {
    return std::nullopt;
  }
  if (const Duration delay = execution_->runner.compute_join_delay(); may_await_joins && delay > Duration()) {
    return delay;
  }
  return execution_->graph.compute_token_delay(execution_->runner.get_mean_run_time().value_or(Duration()),
                                               std::max(context_.dispatcher.get_worker_count(), 1U));
}

}  // namespace neap
