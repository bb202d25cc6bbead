// The part of ProgramCoordinator that resumes a program after a recovery or a relocation.
#include "catalog/program_coordinator.h"

namespace neap {

using catalog::ProgramPhase;

ProgramManifest ProgramCoordinator::make_manifest(const CheckpointState& state) const {
  ProgramManifest manifest{.record = record_, .state = state};
  if (state.has_result) {
    manifest.record.state = ProgramState::kClosing;  // The shard that loads a result publishes it again.
    if (record_.outcome.phase == ProgramPhase::kSucceeded) {
      *manifest.output_batches = runs_.front().list_manifest_outputs(std::nullopt);
    }
    return manifest;
  }
  for (size_t index = 0; index < runs_.size(); ++index) {
    std::ranges::move(runs_[index].list_manifest_outputs(state.runs[index].checkpoint),
                      std::back_inserter(*manifest.output_batches));
  }
  return manifest;
}

void ProgramCoordinator::roll_back_runs(const std::string& reason, bool includes_finished_runs) {
  for (RunCoordinator& run : runs_) {
    if (record_.state == ProgramState::kRunning && (includes_finished_runs || !run.has_finished())) {
      run.restart_attempt(reason, ResumePoint::kCheckpoint);
    }
  }
}

void ProgramCoordinator::handle_reset() {
  if (record_.state == ProgramState::kClosing) {
    return;
  }
  if (checkpointer_.get_state().manifest) {
    checkpointer_.demand_relocation();
    roll_back_runs("a recovery reset the shards");
  } else {
    close_program({ProgramPhase::kFailed, "a recovery lost durable shards before the program ended"}, false);
  }
}

void ProgramCoordinator::restore_inputs() {
  const CheckpointState& state = checkpointer_.get_state();
  const bool has_all_inputs = state.relocation_count > 0 || state.archived_shards.size() == kCatalogShardCount;
  const auto is_available = [&view = context_.membership.get_view()](const auto& entry) {
    return entry.second.count_live_holders(view) > 0;
  };
  if (record_.state == ProgramState::kRunning && state.manifest && !state.is_relocation_due && has_all_inputs &&
      std::ranges::all_of(state.inputs, is_available)) {
    checkpointer_.demand_relocation();
    roll_back_runs("a recovery may have lost some of its inputs");
  }
}

void ProgramCoordinator::handle_lost_inputs() {
  if (checkpointer_.get_state().is_relocation_due && record_.state == ProgramState::kRunning) {
    close_program({ProgramPhase::kFailed, "a recovery lost all copies of some inputs of the program"}, false);
  }
}

void ProgramCoordinator::handle_lost_output() {
  if (record_.state == ProgramState::kRunning) {
    runs_.front().restart_attempt("the sites with a block of its output have been absent for as long as it had run",
                                  ResumePoint::kEntry);
    handle_view_change();
  }
}

bool ProgramCoordinator::awaits_output_copies() {
  const Duration wait_time =
      std::chrono::milliseconds(context_.platform.loop.get_unix_time_ms() - checkpointer_.get_state().end_unix_ms);
  return record_.outcome.phase == ProgramPhase::kSucceeded &&
         std::chrono::abs(wait_time) < CheckpointIntervals(*context_.platform.limits).max_result_delay &&
         !get_output().has_all_copies(context_.membership.get_view());
}

void ProgramCoordinator::handle_output_copies() {
  if (record_.state == ProgramState::kClosing) {
    publish_outcome();
  } else if (record_.state == ProgramState::kRunning && runs_.front().has_finished()) {
    handle_run_result();
  }
}

void ProgramCoordinator::resume_relocated_program(const ProgramManifest& manifest) {
  const auto select_output = [this](const AttemptId& attempt) -> ProgramOutput& {
    return (get_run_role(attempt.number) == RunRole::kDigest ? runs_.back() : runs_.front()).get_output();
  };
  for (const AttemptOutput& entry : manifest.outputs) {
    select_output(entry.attempt).add_entry(entry);
  }
  for (const OutputBatch& batch : *manifest.output_batches) {
    select_output(batch.attempt).add_batch(batch);
  }
  const CheckpointState& state = checkpointer_.get_state();
  if (!state.has_result) {
    // The result of a finished run may have been found wrong since an obsolete manifest was stored.
    const bool was_closing = std::exchange(record_.state, ProgramState::kRunning) == ProgramState::kClosing;
    if (was_closing) {
      enqueue_program();
    }
    roll_back_runs("its record or its inputs were in a catalog shard that is unavailable",
                   was_closing || state.has_unstored_restart);
  }
  save_record();
  checkpointer_.save_state();
  handle_view_change();
}

}  // namespace neap
