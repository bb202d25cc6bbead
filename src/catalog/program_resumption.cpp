// The part of ProgramCoordinator that resumes a program from its checkpoint.
#include "catalog/program_coordinator.h"
#include "membership/program_homes.h"

namespace neap {

AttemptId ProgramCoordinator::get_attempt() const {
  return {record_.status.program,
          (checkpointer_.get_state().relocation_count << kRelocationShift) + record_.status.attempt_number};
}

ProgramManifest ProgramCoordinator::make_manifest(const CheckpointState& state) const {
  if (!*state.has_result) {
    return {encode(record_), output_.list_checkpoint_entries(state.checkpoint ? state.checkpoint->number : 0), state};
  }
  // The shard that loads a result publishes it again.
  Record record = record_;
  if (has_ended()) {
    record.stop = {std::exchange(record.status.phase, catalog::ProgramPhase::kRunning),
                   std::exchange(record.status.error, {})};
    record.status.end_unix_ms = 0;
  }
  const bool has_output = record.stop && record.stop->phase == catalog::ProgramPhase::kSucceeded;
  ProgramManifest manifest{encode(record), output_.list_checkpoint_entries(has_output ? UINT64_MAX : 0), state};
  if (has_ended()) {
    *manifest.state.end_unix_ms = record_.status.end_unix_ms;  // The state of an earlier release lacks it.
  }
  return manifest;
}

void ProgramCoordinator::handle_archive_progress() {
  for (auto next = pending_requests_.begin(); next != pending_requests_.end();) {
    if (const auto request = next++; request->awaits_archive && !checkpointer_.awaits_archive()) {
      answer_request(request);
    }
  }
}

void ProgramCoordinator::reset_detector() {
  detector_ = TerminationDetector(checkpointer_.get_state().attempt.base_counts);
  for (const ShardId shard : record_.participants) {
    detector_.add_participant(shard);
  }
}

bool ProgramCoordinator::retire_lost_participants() {
  const auto is_lost = [&view = context_.membership.get_view()](ShardId shard) { return view.is_shard_lost(shard); };
  if (std::erase_if(record_.participants,
                    [&](ShardId shard) { return is_lost(shard) && checkpointer_.retire_shard(shard); }) > 0) {
    save_record();
    reset_detector();
    probe_participants();
  }
  return std::ranges::any_of(record_.participants, is_lost);
}

void ProgramCoordinator::roll_back_program(const std::string& reason) {
  if (restart_after_upgrade()) {
    return;
  }
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  if (!checkpoint) {
    return recompute_program(reason);
  }
  if (checkpointer_.count_rollback()) {
    const std::string detail =
        fmt::format("{}; it rolls back to its checkpoint of {} tasks", reason, checkpoint->totals.task_count);
    context_.platform.logger.warn("program {}: {}", format_uid(record_.status.program), detail);
    context_.history.add_program_event(catalog::EventKind::kProgramRestarted, get_status(), detail);
  }
  // The checkpoint keeps results of the attempt, so they stay subject to its audits.
  const Record previous = record_;
  end_attempt();
  record_.task_sites = previous.task_sites;
  record_.dispute_timeouts_ns = previous.dispute_timeouts_ns;
  schedule_dispute_timeout();
  output_.keep_checkpoint_entries(checkpoint->number);
  ++record_.status.attempt_number;
  checkpointer_.count_resumed_attempt();
  progress_ = checkpoint->totals;
  advance_progress();
  save_record();
  load_checkpoint();
}

bool ProgramCoordinator::load_checkpoint() {
  if (const CheckpointState& state = checkpointer_.get_state(); !state.checkpoint && !state.is_relocation_due) {
    return false;
  }
  record_.participants = checkpointer_.start_loading();
  if (!record_.participants.empty()) {
    reset_detector();
    save_record();
    check_task_sites();  // The view change that caused the rollback may be the last.
  }
  return true;
}

void ProgramCoordinator::handle_reset() {
  if (is_closing()) {
    return;
  }
  if (checkpointer_.get_state().manifest) {
    checkpointer_.demand_relocation();
    roll_back_program("a recovery reset the shards");
  } else {
    publish_outcome(catalog::ProgramPhase::kFailed, "a recovery lost durable shards before the program ended");
  }
}

void ProgramCoordinator::restore_inputs() {
  const CheckpointState& state = checkpointer_.get_state();
  const bool has_all_inputs = state.relocation_count > 0 || state.archived_shards.size() == kCatalogShardCount;
  const auto is_available = [&view = context_.membership.get_view()](const auto& entry) {
    return entry.second.count_live_holders(view) > 0;
  };
  if (!has_ended() && !record_.stop && state.manifest && !state.is_relocation_due && has_all_inputs &&
      std::ranges::all_of(state.inputs, is_available)) {
    checkpointer_.demand_relocation();
    roll_back_program("a recovery may have lost some of its inputs");
  }
}

void ProgramCoordinator::handle_lost_inputs() {
  if (checkpointer_.get_state().is_relocation_due) {
    publish_outcome(catalog::ProgramPhase::kFailed, "a recovery lost all copies of some inputs of the program");
  }
}

void ProgramCoordinator::resume_relocated_program(const std::vector<AttemptOutput>& outputs) {
  for (const AttemptOutput& output : outputs) {
    output_.add_entry(output);
  }
  if (*checkpointer_.get_state().has_result) {
    save_record();
    return handle_view_change();
  }
  record_.stop.reset();
  roll_back_program("its record or its inputs were in a catalog shard that is unavailable");
}

}  // namespace neap
