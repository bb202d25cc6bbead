#include "catalog/run_coordinator.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "base/injected_defect.h"
#include "membership/site_profile.h"
#include "memory/record_key.h"
#include "program/dataflow_checksum.h"

namespace neap {
namespace {

using catalog::ProgramPhase;

constexpr FrameId kEntryFrameId{1, 1};
constexpr uint32_t kMaxAttemptCount = 100;
static_assert(kMaxAttemptCount <= 1U << kTagAttemptBitCount);
constexpr float kShareTolerance = 0.1F;
constexpr size_t kMaxDeadlockDetailCount = 4;

ReadyFrame make_entry_frame(const catalog::ProgramSpec& spec) {
  std::string arguments;
  for (const std::string& argument : spec.arguments) {
    arguments.append(argument).push_back('\0');
  }
  return {{kEntryFrameId, {abi::kEntryMicrothread, 0, Buffer::copy_from(arguments)}, 1}};
}

ElementDirectory choose_directory(Platform& platform, const View& view, ShardKind kind, const SiteFilter& filter) {
  std::vector<ShardId> shards = select_main_office_shards(view, list_working_shards(view, kind, filter));
  // The oldest shards remain.
  shards.resize(std::min(shards.size(), ElementDirectory::kMaxShardCount));
  return {platform.limits->directory_block_size, std::move(shards)};
}

}  // namespace

RunCoordinator::RunCoordinator(const CheckpointServices& services, RunHost& host, ProgramRecord& program, size_t index,
                               ProgramCheckpointer& program_checkpointer, const RecordMap& records)
    : services_(services),
      host_(host),
      program_(program),
      index_(index),
      output_(services.journal, program.id, record_.role, records),
      checkpointer_(services, *this, program_checkpointer, index),
      dispute_tracker_(services.platform.loop, services.membership, record_.disputes,
                       [this](const std::string& reason) {
                         const bool had_finished = has_finished();
                         discard_results(reason);
                         if (had_finished && program_.state == ProgramState::kRunning) {
                           host_.handle_run_result();
                         }
                       }),
      progress_key_(make_record_key(record_.role == RunRole::kDigest ? "G" : "g", program.id)) {
  if (const auto saved = records.find(progress_key_); saved != records.end()) {
    progress_ = decode<AttemptTotals>(saved->second);
  }
  reset_detector();
  probe_participants(generate_probe_id());  // The reports were soft state.
  if (record_.state == RunState::kConfirming && !NEAP_HAS_DEFECT("forgotten_outcome")) {
    confirm_outcome();
  }
}

AttemptId RunCoordinator::get_attempt() const {
  return {program_.id, make_attempt_number(checkpointer_.get_relocation_count(), record_.role, record_.attempt_count)};
}

std::vector<OutputBatch> RunCoordinator::list_manifest_outputs(const std::optional<Checkpoint>& checkpoint) const {
  return output_.list_checkpoint_batches(has_finished() ? UINT64_MAX : checkpoint ? checkpoint->number : 0);
}

std::string RunCoordinator::describe_wait() const {
  if (record_.state == RunState::kStopping) {
    return record_.restart_reason.empty()
               ? "the program has failed or is cancelled, and waits for its shards to stop"
               : "the program may have used a wrong result, and waits for its shards to stop";
  }
  if (record_.state == RunState::kConfirming) {
    return awaits_audits() ? "the program has ended, and its outcome waits for the verdict of an audit"
                           : "the program has ended, and its outcome waits for a quorum of the voters";
  }
  if (third_site_timer_.is_pending()) {
    return "the program waits for a third site with workers: " + record_.undecided_verdicts.description;
  }
  return has_finished() ? "" : checkpointer_.describe_rollback();
}

void RunCoordinator::save_record() {
  const RunState state = record_.state;
  NEAP_ASSERT(record_.participants.empty() == (state == RunState::kWaiting || state == RunState::kFinished));
  NEAP_ASSERT(state != RunState::kStopping || program_.spec.is_durable);
  NEAP_ASSERT(state != RunState::kStopping || record_.disputes.empty());
  NEAP_ASSERT(state == RunState::kFinished || program_.state == ProgramState::kRunning);
  host_.save_record();
}

void RunCoordinator::restart_attempt(const std::string& reason, ResumePoint resume_point, std::optional<RunRole> role) {
  NEAP_ASSERT(!role || resume_point == ResumePoint::kEntry);
  NEAP_ASSERT(!program_.spec.is_durable || record_.state == RunState::kStopping);
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  const bool has_erased_output = has_finished() && record_.role == RunRole::kDigest;
  const bool is_rollback = resume_point == ResumePoint::kCheckpoint && checkpoint && !has_erased_output;
  if (!is_rollback && record_.attempt_count - checkpointer_.get_state().resumed_attempt_count >= kMaxAttemptCount) {
    return host_.close_program({ProgramPhase::kFailed, reason}, false);
  }
  // A rollback that had yet to start is not reported again.
  if (const bool was_running = checkpointer_.count_rollback(); !is_rollback) {
    host_.record_restart(reason);
  } else if (was_running) {
    host_.record_restart(
        fmt::format("{}; it rolls back to its checkpoint of {} tasks", reason, checkpoint->totals.task_count));
  }
  replace_attempt(is_rollback, role);
}

void RunCoordinator::suspend_attempt() {
  NEAP_ASSERT(host_.is_queued() && may_suspend_attempt() && checkpointer_.get_state().checkpoint);
  replace_attempt(true, std::nullopt);
}

void RunCoordinator::replace_attempt(bool is_rollback, std::optional<RunRole> role) {
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  end_attempt();
  record_.state = RunState::kWaiting;
  record_.role = role.value_or(record_.role);
  record_.restart_reason.clear();
  ++record_.attempt_count;
  if (is_rollback) {
    // The checkpoint keeps results of the attempt, so they stay subject to its audits, unless backups confirmed them.
    if (has_active_backups()) {
      record_.disputes.clear();
    }
    output_.keep_checkpoint_entries(checkpoint->number);
    checkpointer_.count_resumed_attempt();
    progress_ = checkpoint->totals;
    advance_progress();
  } else {
    if (!NEAP_HAS_DEFECT("mixed_attempts")) {
      output_.clear();
    }
    record_.task_sites = {};
    record_.disputes.clear();
    checkpointer_.discard_checkpoint();
    services_.platform.reach_fault_point("attempt.restarted");
  }
  dispute_tracker_.restart_timers();
  save_record();
  start_attempt();
}

void RunCoordinator::abandon_active_backups(const std::string& reason) {
  NEAP_ASSERT(has_active_backups());
  // The partition is empty, so the run waits until the verifier has assigned the sites.
  restart_attempt("its backups cannot verify it, so it runs twice: " + reason, ResumePoint::kEntry, RunRole::kOutput);
  services_.platform.reach_fault_point("verification.backups_abandoned");
}

void RunCoordinator::set_initial_role(RunRole role) {
  NEAP_ASSERT(record_.state == RunState::kWaiting && record_.attempt_count == 1);
  record_.role = role;
  save_record();
}

void RunCoordinator::start_attempt() {
  NEAP_ASSERT(record_.state == RunState::kWaiting);
  if (host_.is_queued()) {
    return;
  }
  if (checkpointer_.get_state().checkpoint || checkpointer_.is_relocation_due()) {
    record_.participants = checkpointer_.start_loading();
  } else if (!wait_for_third_site()) {
    send_entry_frame();
  }
  if (!record_.participants.empty()) {
    record_.state = RunState::kRunning;
    reset_detector();
    save_record();
    check_quarantines();  // The view change that caused a rollback may be the last.
  }
}

void RunCoordinator::send_entry_frame() {
  const catalog::ProgramSpec& spec = program_.spec;
  const ShardKind kind = spec.is_durable ? ShardKind::kDurable : ShardKind::kRecomputable;
  const SiteFilter filter = host_.get_site_filter(index_);
  // The shard that creates a collection is asked for its elements, so it should be near most sites.
  const std::vector<ShardId> shards =
      select_main_office_shards(get_view(), list_working_shards(get_view(), kind, filter));
  const uint64_t random = services_.platform.loop.generate_random();
  if (shards.empty()) {
    return;
  }
  const ShardId shard = shards[random % shards.size()];
  const AttemptInfo info{spec.module_digest, spec.deadline_unix_ms, spec.is_durable,
                         choose_directory(services_.platform, get_view(), kind, filter)};
  AttemptEnvelope envelope{get_attempt(), info, std::vector{make_entry_frame(spec)}};
  if (filter.excludes_sites()) {
    *envelope.site_filter = filter;
  }
  services_.shard.send_message(shard, encode_shard_message(envelope));
  sent_filter_hash_ = filter.compute_hash();
  record_.participants.insert(shard);
  checkpointer_.begin_attempt(info.directory);
  services_.platform.reach_fault_point("attempt.started");
}

void RunCoordinator::end_attempt() {
  checkpointer_.end_attempt();
  for (const ShardId shard : std::exchange(record_.participants, {})) {
    services_.shard.send_message(shard, encode_shard_message(AttemptEnd{get_attempt()}));
  }
  reset_detector();
  progress_ = {};
  services_.journal.erase_record(progress_key_);
  record_.stopped_shards.clear();
  audited_shards_.clear();
  third_site_timer_.cancel();
  confirmation_token_.reset();
}

void RunCoordinator::end_run() {
  if (!has_finished()) {
    freeze_totals();
    end_attempt();
    record_.state = RunState::kFinished;
  }
  record_.disputes.clear();
  dispute_tracker_.restart_timers();
}

void RunCoordinator::reset_detector() {
  detector_ = TerminationDetector(checkpointer_.get_state().attempt.base_counts, has_active_backups());
  for (const ShardId shard : record_.participants) {
    detector_.add_participant(shard);
  }
}

void RunCoordinator::handle_view_change() {
  if (program_.state != ProgramState::kRunning) {
    return;
  }
  dispute_tracker_.handle_view_change();
  if (retire_lost_participants()) {
    handle_shard_loss("is lost");
  } else if (record_.state != RunState::kWaiting) {
    check_quarantines();
  } else if (!record_.restart_reason.empty()) {
    restart_attempt(std::exchange(record_.restart_reason, {}), ResumePoint::kEntry);
  } else {
    start_attempt();
  }
}

bool RunCoordinator::retire_lost_participants() {
  const auto is_lost = [this](ShardId shard) { return get_view().is_shard_lost(shard); };
  if (std::erase_if(record_.participants,
                    [&](ShardId shard) { return is_lost(shard) && checkpointer_.retire_shard(shard); }) > 0) {
    save_record();
    reset_detector();
    probe_participants(generate_probe_id());
  }
  return std::ranges::any_of(record_.participants, is_lost);
}

void RunCoordinator::handle_shard_loss(std::string_view shard_state) {
  const std::string reason = fmt::format("attempt {} used a shard that {}", record_.attempt_count, shard_state);
  if (program_.spec.is_durable) {
    // It may have written named items, so running it again could apply its effects twice.
    host_.close_program({ProgramPhase::kFailed, reason}, false);
  } else {
    restart_attempt(reason, ResumePoint::kCheckpoint);
  }
}

void RunCoordinator::update_site_filter() {
  if (record_.state != RunState::kRunning) {
    return;
  }
  const SiteFilter filter = host_.get_site_filter(index_);
  const uint64_t previous_hash = std::exchange(sent_filter_hash_, filter.compute_hash());
  if (previous_hash != sent_filter_hash_ && (previous_hash != 0 || filter.excludes_sites())) {
    const Message message = encode_shard_message(AttemptFilter{get_attempt(), filter});
    for (const ShardId shard : record_.participants) {
      services_.shard.send_message(shard, message);
    }
    services_.platform.reach_fault_point("attempt.filter_changed");
  }
}

void RunCoordinator::probe_participants(uint64_t probe_id) {
  const AttemptProbe probe{get_attempt(), probe_id, AppendedField(has_pending_failure())};
  for (const ShardId shard : record_.participants) {
    services_.shard.send_message(shard, encode_shard_message(probe));
  }
}

void RunCoordinator::handle_log(const LogTail& log) {
  // Later lines would displace those of the task that failed.
  if (!log.lines.empty() && record_.state == RunState::kRunning) {
    program_.log.add_tail(log);
    save_record();
  }
}

void RunCoordinator::handle_report(ShardId sender, AttemptReport report) {
  // The other run logs the same lines.
  if (const LogTail log = std::exchange(report.log, {}); record_.role != RunRole::kDigest) {
    handle_log(log);
  }
  if (record_.state == RunState::kStopping) {
    return;
  }
  checkpointer_.handle_attempt_report(sender, report);
  // A shard that has yet to receive the attempt's first message reports 0.
  if (SiteFilter filter = host_.get_site_filter(index_);
      *report.site_filter_hash != 0 && *report.site_filter_hash != filter.compute_hash()) {
    services_.shard.send_message(sender, encode_shard_message(AttemptFilter{get_attempt(), std::move(filter)}));
  }
  const size_t known_count = record_.participants.size() + record_.task_sites.sites.size();
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  record_.task_sites.add_sites(*report.task_sites, checkpoint ? checkpoint->number : 0);
  report.new_peers.push_back(sender);
  for (const ShardId shard : std::exchange(report.new_peers, {})) {
    if (record_.participants.insert(shard).second && shard != sender) {
      handle_halt_state(shard, HaltState::kRunning);
    }
    detector_.add_participant(shard);
  }
  const float estimated_share = report.frame_count == 0 ? 0 : report.core_share;
  handle_halt_state(sender, *report.halt_state);
  detector_.add_report(sender, std::move(report));
  advance_progress();
  const auto core_share = static_cast<float>(std::max(detector_.get_core_share(), 1.0));
  if (estimated_share > 0 && std::abs(core_share - estimated_share) > kShareTolerance * core_share) {
    services_.shard.send_message(sender, encode_shard_message(AttemptShare{get_attempt(), core_share}));
  }
  if (record_.participants.size() + record_.task_sites.sites.size() > known_count) {
    save_record();
    handle_view_change();  // A new participant may be lost, and a new site quarantined.
  }
  if (record_.state != RunState::kRunning) {
    return;
  }
  if (detector_.is_terminated()) {
    progress_ = detector_.get_totals();  // Earlier totals may count tasks that a failover has undone.
    std::string error = describe_deadlock();
    if (error.empty() && has_active_backups() && compute_balance() != 0 && !NEAP_HAS_DEFECT("unchecked_balance")) {
      error = "the tasks did not get exactly the tokens, items and sums that they produced, so a daemon has erred";
      services_.platform.reach_fault_point("verification.unbalanced");
    }
    const ProgramPhase phase = error.empty() ? ProgramPhase::kSucceeded : ProgramPhase::kFailed;
    propose_outcome({phase, std::move(error)});
  } else if (detector_.is_probe_due()) {
    const uint64_t probe_id = generate_probe_id();
    probe_participants(probe_id);
    detector_.start_probe(probe_id);
    services_.platform.reach_fault_point("attempt.probed");
  }
}

void RunCoordinator::advance_progress() {
  for (const auto count : kAttemptCounts) {
    progress_.*count = std::max(progress_.*count, detector_.get_totals().*count);
  }
  services_.journal.put_record(progress_key_, encode(progress_));
  host_.record_progress();
}

void RunCoordinator::freeze_totals() {
  if (record_.state < RunState::kConfirming) {
    record_.totals = progress_;
    record_.shard_count = record_.participants.size();
  }
}

/// Returns an empty string if the terminated attempt left no frames.
std::string RunCoordinator::describe_deadlock() const {
  uint64_t frame_count = 0;
  std::vector<std::string> details;
  for (const auto& [shard, report] : detector_.get_reports()) {
    frame_count += report.frame_count;
    details.insert(details.end(), report.details.begin(), report.details.end());
  }
  details.resize(std::min(details.size(), kMaxDeadlockDetailCount));
  return frame_count == 0
             ? ""
             : fmt::format("deadlock: {} frames can never fire: {}", frame_count, fmt::join(details, "; "));
}

uint64_t RunCoordinator::compute_balance() const {
  const FrameHeader entry = make_entry_frame(program_.spec).header;
  uint64_t balance = compute_frame_checksum(entry.id, entry.spec, entry.initial_depth) + detector_.get_totals().balance;
  for (const auto& [shard, report] : detector_.get_reports()) {
    balance -= *report.item_balance;
  }
  for (const OutputBatch& batch : output_.get_batches()) {
    for (const OutputValue& value : batch.values) {
      balance -= compute_output_checksum(value);
    }
  }
  return balance;
}

void RunCoordinator::propose_outcome(Outcome outcome) {
  if (record_.state != RunState::kRunning) {
    return;
  }
  freeze_totals();
  record_.state = RunState::kConfirming;
  record_.outcome = std::move(outcome);
  if (has_pending_failure()) {
    probe_participants(generate_probe_id());
  } else if (!detector_.get_totals().has_read_named_item && record_.disputes.empty()) {
    return finish_run();
  }
  save_record();
  confirm_outcome();
}

void RunCoordinator::confirm_outcome() {
  if (awaits_audits()) {
    return;
  }
  confirmation_token_ = std::make_shared<bool>();
  services_.membership.synchronize_view([this, token = std::weak_ptr(confirmation_token_)] {
    if (token.expired()) {
      return;
    }
    handle_view_change();
    if (record_.state == RunState::kConfirming && !awaits_audits()) {
      finish_run();
    }
  });
}

void RunCoordinator::finish_run() {
  const bool has_failed = has_pending_failure();
  if (has_failed && program_.spec.is_durable) {
    return abort_run(record_.outcome);
  }
  if (record_.role == RunRole::kOutput || record_.role == RunRole::kDigest) {
    record_.result = {has_failed ? RunResult::kFailureDigest : output_.compute_digest(), record_.task_sites.sites};
    if (has_failed) {
      // The task sites omit those that have run only a failed task.
      const std::vector<SiteId> sites = list_working_sites(get_view(), host_.get_site_filter(index_));
      record_.result.sites.insert(sites.begin(), sites.end());
    }
  }
  if (record_.role == RunRole::kDigest) {
    output_.clear();
  }
  end_run();
  save_record();
  services_.platform.reach_fault_point("run.finished");
  host_.handle_run_result();
}

void RunCoordinator::cancel_run() {
  if (record_.state == RunState::kStopping) {
    record_.restart_reason.clear();  // The program fails, so that the error still warns of its named items.
    save_record();
  } else {
    abort_run({ProgramPhase::kCancelled, ""});
  }
}

void RunCoordinator::abort_run(Outcome outcome) {
  if (!program_.spec.is_durable || record_.participants.empty()) {
    return host_.close_program(std::move(outcome), false);
  }
  freeze_totals();
  record_.state = RunState::kStopping;
  record_.outcome = std::move(outcome);
  record_.disputes.clear();
  dispute_tracker_.restart_timers();
  save_record();
  for (const ShardId shard : record_.participants) {
    services_.shard.send_message(shard, encode_shard_message(AttemptStop{get_attempt()}));
  }
}

void RunCoordinator::handle_stopped(ShardId sender, const AttemptStopped& stopped) {
  NEAP_ASSERT(record_.state == RunState::kStopping);
  record_.stopped_shards.insert(sender);
  record_.participants.erase(sender);
  if (!*stopped.is_restartable) {
    record_.restart_reason.clear();
  }
  for (const ShardId peer : stopped.peers) {
    if (!record_.stopped_shards.contains(peer) && record_.participants.insert(peer).second) {
      services_.shard.send_message(peer, encode_shard_message(AttemptStop{get_attempt()}));
    }
  }
  if (!record_.participants.empty()) {
    save_record();
    handle_view_change();  // A new participant may be lost.
  } else if (record_.restart_reason.empty()) {
    host_.close_program(record_.outcome, false);
  } else {
    restart_attempt(std::exchange(record_.restart_reason, {}), ResumePoint::kEntry);
  }
}

}  // namespace neap
