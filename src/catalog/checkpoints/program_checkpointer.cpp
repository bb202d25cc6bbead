#include "catalog/checkpoints/program_checkpointer.h"

#include <ranges>

#include "catalog/program_output.h"
#include "checkpoint/copy_repair.h"
#include "membership/program_homes.h"
#include "memory/record_key.h"
#include "replication/shard_health.h"

namespace neap {

bool is_catalog_shard_absent(const View& view, ShardId shard) {
  const ShardHealth health = get_shard_health(view, view.shards.at(shard));
  return health.is_unavailable && !health.awaited_sites.empty() &&
         std::ranges::none_of(health.awaited_sites, [&view](SiteId site) {
           return view.sites.contains(site) && view.sites.at(site).state == SiteState::kOffline;
         });
}

ProgramCheckpointer::ProgramCheckpointer(const CheckpointServices& services, ManifestHost& host,
                                         const ProgramRecord& record, CheckpointState state)
    : services_(services),
      host_(host),
      program_(record.id),
      is_enabled_(services.store != nullptr && !record.spec.is_durable),
      is_ending_(record.state == ProgramState::kEnded),
      is_closing_(is_ending_),
      state_(std::move(state)) {
  state_.runs.resize(record.runs.size());
  if (record.state == ProgramState::kRunning || record.state == ProgramState::kClosing) {
    schedule_tick();
  }
}

RunCheckpointState& ProgramCheckpointer::add_run(RunCheckpointer& run, size_t index) {
  NEAP_ASSERT(index == runs_.size());
  runs_.push_back(&run);
  return state_.runs.at(index);
}

void ProgramCheckpointer::save_state() {
  services_.journal.put_record(make_record_key(CheckpointState::kKeyPrefix, program_), encode(state_));
}

catalog::CheckpointStatus ProgramCheckpointer::get_status() const {
  catalog::CheckpointStatus status;
  for (const RunCheckpointState& run : state_.runs) {
    if (run.status.unix_ms != 0 && run.status.task_count >= status.task_count) {
      status.unix_ms = run.status.unix_ms;
      status.task_count = run.status.task_count;
    }
    status.rollback_count += run.status.rollback_count;
  }
  return status;
}

std::string ProgramCheckpointer::describe_wait() const {
  if (is_ending_) {
    return is_closing_ ? "" : "the program has ended, and its outcome waits for a third site to store it";
  }
  return state_.is_relocation_due ? "the program loads its inputs from its checkpoint" : "";
}

bool ProgramCheckpointer::has_open_attempt() const {
  return std::ranges::any_of(runs_, [](RunCheckpointer* run) { return run->get_host().is_attempt_open(); });
}

void ProgramCheckpointer::schedule_tick() {
  if (is_enabled_) {
    tick_timer_.start(services_.get_intervals().tick_interval, [this] { handle_tick(); });
  }
}

void ProgramCheckpointer::handle_tick() {
  schedule_tick();
  check_absent_inputs();
  for (RunCheckpointer* run : runs_) {
    run->handle_tick();
  }
  if (is_ending_) {
    return;
  }
  revoke_replaced_manifests();
  // A checkpoint finds the shards with no state too.
  if (round_ && round_->has_cut() && !round_->get_cut().is_stored &&
      std::ranges::any_of(runs_, &RunCheckpointer::is_checkpoint_due)) {
    end_round();
  }
  // Another run may be waiting for its turn.
  const auto is_urgent = [this](RunCheckpointer* run) {
    return (run == round_run_ || run->is_checkpoint_due()) && run->get_schedule().is_urgent();
  };
  if (round_ && (round_->is_slow() || std::ranges::any_of(runs_, is_urgent))) {
    round_->make_urgent();
  }
  recheck_delayed_move();
  repair_inputs();
  if (std::ranges::any_of(runs_, [](RunCheckpointer* run) { return !run->get_host().get_participants().empty(); })) {
    running_time_ = services_.get_time();
  }
  repair_parts();
  if (!round_ && !input_repair_) {
    start_due_round();
  }
  if (!round_ && !input_repair_ && has_open_attempt() && is_archive_due()) {
    start_archive_round();
  }
  // A program that waits for workers can then be relocated too.
  if (state_.manifest && has_open_attempt() &&
      services_.get_time() - start_time_ >= services_.get_intervals().first_checkpoint_delay) {
    update_home(true);
  }
  host_.handle_archive_progress();
}

void ProgramCheckpointer::check_absent_inputs() {
  for (const ShardId shard : std::views::keys(state_.inputs)) {
    if (state_.relocation_count == 0 && is_catalog_shard_absent(services_.get_view(), shard)) {
      input_absence_times_.try_emplace(shard, services_.get_time());
    } else {
      input_absence_times_.erase(shard);
    }
  }
}

void ProgramCheckpointer::demand_relocation() {
  state_.is_relocation_due = true;
  save_state();
}

bool ProgramCheckpointer::needs_relocation() const {
  const TimePoint limit = services_.get_time() - services_.get_intervals().relocation_delay;
  const auto is_stalled = [limit](RunCheckpointer* run) {
    return !run->has_finished() && run->get_progress_time() <= limit;
  };
  const auto is_long_absent = [limit](const auto& entry) { return entry.second <= limit; };
  return !is_ending_ && (state_.is_relocation_due || (std::ranges::any_of(runs_, is_stalled) &&
                                                      std::ranges::any_of(input_absence_times_, is_long_absent)));
}

void ProgramCheckpointer::revoke_manifests() {
  end_round();
  state_.min_checkpoint_number = state_.last_cut_number + 1;
  state_.has_unstored_restart |= state_.manifest.has_value();
  save_state();
  update_home(false);
}

void ProgramCheckpointer::start_program(const std::set<ShardId>& input_shards) {
  if (!is_enabled_) {
    return;
  }
  for (ShardId shard = 1; shard <= kCatalogShardCount && !input_shards.empty(); ++shard) {
    if (!input_shards.contains(shard)) {
      state_.archived_shards.insert(shard);
    }
  }
  start_time_ = services_.get_time();
  save_state();
  schedule_tick();
  if (is_archive_due()) {
    start_archive_round();
  }
}

bool ProgramCheckpointer::update_home(bool is_needed) {
  const std::optional<ProgramHome> current = find_program_home(services_.get_view(), program_);
  std::optional<ProgramHome> home;
  // An entry that has been proposed must appear before it can be closed.
  is_registering_ =
      !current && (is_registering_ ||
                   (!is_ending_ && (is_needed || state_.get_last_checkpoint_number() > 0 || state_.is_relocation_due)));
  if (state_.relocation_count > 0 || is_registering_ || (current && !is_closing_)) {
    home = {services_.shard.get_id(), state_.relocation_count, state_.min_checkpoint_number, !is_closing_};
  }
  if (current && current->is_running && is_closing_ && !request_saved_outcome()) {
    return false;
  }
  if (home != current && (!current || current->relocation_count <= state_.relocation_count)) {
    services_.propose_home(program_, current, home);
  }
  return home == current;
}

bool ProgramCheckpointer::request_saved_outcome() {
  if (!is_outcome_saved_) {
    is_outcome_saved_ = std::make_shared<bool>(false);
    services_.shard.call_when_saved([this, token = std::weak_ptr(is_outcome_saved_)] {
      if (const auto is_saved = token.lock()) {
        *is_saved = true;
        update_home(false);
      }
    });
  }
  return *is_outcome_saved_;
}

void ProgramCheckpointer::handle_view_change() {
  update_home(false);
  if (round_) {
    round_->handle_view_change();
    advance_round();
  }
}

void ProgramCheckpointer::start_due_round() {
  for (const bool is_stored : {true, false}) {
    for (size_t offset = 0; offset < runs_.size(); ++offset) {
      const size_t index = (next_run_index_ + offset) % runs_.size();
      if (RunCheckpointer& run = *runs_[index]; is_stored ? run.is_checkpoint_due() : run.has_idle_shards()) {
        if (!is_stored || update_home(true)) {
          next_run_index_ = index + 1;
          start_round(run, is_stored);
        }
        return;
      }
    }
  }
}

void ProgramCheckpointer::start_round(RunCheckpointer& run, bool is_stored) {
  round_ = std::make_shared<CheckpointRound>(
      services_, run.get_host().get_attempt(), CutId{++state_.last_cut_number, is_stored},
      run.get_state().attempt.base_counts, is_stored && run.get_schedule().is_urgent(),
      [this](ShardId shard, const PartReport& report) { handle_report(shard, report); });
  round_run_ = &run;
  save_state();
  run.begin_round(*round_);
  for (const ShardId shard : is_stored ? list_due_input_shards() : std::vector<ShardId>()) {
    round_->add_input_shard(shard);
  }
  services_.platform.reach_fault_point(is_stored ? "checkpoint.started" : "checkpoint.unstored_cut_started");
}

std::vector<ShardId> ProgramCheckpointer::list_due_input_shards() const {
  const View& view = services_.get_view();
  const auto lacks_copy = [&view](const StoredObject& object) { return checkpoint::needs_repair(view, object); };
  std::vector<ShardId> shards;
  for (ShardId shard = 1; shard <= kCatalogShardCount; ++shard) {
    const bool is_due =
        state_.relocation_count > 0
            ? shard == services_.shard.get_id() && std::ranges::any_of(std::views::values(state_.inputs), lacks_copy)
            : !state_.archived_shards.contains(shard) ||
                  (state_.inputs.contains(shard) && lacks_copy(state_.inputs.at(shard)));
    if (is_due && !get_shard_health(view, view.shards.at(shard)).is_unavailable) {
      shards.push_back(shard);
    }
  }
  return shards;
}

void ProgramCheckpointer::advance_round() {
  if (round_->has_failed()) {
    fail_round();
    services_.platform.reach_fault_point("checkpoint.failed");
  } else if (round_->is_finished() && !std::exchange(is_round_finished_, true)) {
    if (!round_->has_cut()) {
      return store_manifest();
    }
    services_.membership.synchronize_view([this, round = std::weak_ptr(round_)] {
      if (!round.expired()) {
        round_run_->get_host().handle_view_change();
      }
      if (!round.expired()) {
        confirm_round();
      }
    });
  }
}

void ProgramCheckpointer::confirm_round() {
  round_run_->record_empty_shards(*round_);
  // The state of a shard that has failed the program may lack the token or frame that caused the failure.
  if (round_->get_parts().empty() || !round_run_->get_host().is_attempt_open()) {
    end_round();
  } else if (std::ranges::any_of(round_->get_parts(), [this](const auto& part) {
               return part.second.count_live_holders(services_.get_view()) == 0;
             })) {
    fail_round();
  } else {
    store_manifest();
  }
}

void ProgramCheckpointer::apply_round(const std::vector<size_t>& finished_indexes, CheckpointState& state) const {
  if (std::exchange(state.has_unstored_restart, false) || has_unknown_manifest_holders_) {
    state.min_checkpoint_number = round_->get_cut().number;
  }
  for (const auto& [shard, inputs] : round_->get_inputs()) {
    state.archived_shards.insert(shard);
    if (inputs && state.relocation_count > 0) {
      state.inputs.clear();
    }
    if (inputs) {
      state.inputs[shard] = *inputs;
    }
  }
  for (const size_t index : finished_indexes) {
    state.runs[index].checkpoint.reset();
  }
  if (round_run_ != nullptr) {
    round_run_->apply_round(*round_, state.runs[std::ranges::find(runs_, round_run_) - runs_.begin()]);
  }
}

void ProgramCheckpointer::store_manifest() {
  std::vector<size_t> finished_indexes;
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (runs_[index]->has_finished()) {
      finished_indexes.push_back(index);
    }
  }
  CheckpointState next_state = state_;
  apply_round(finished_indexes, next_state);
  manifest_upload_ = services_.store->store_object(
      program_, encode(host_.make_manifest(next_state)), {round_->get_cut().number, true},
      {services_.shard.get_id(), ProgramOutput::make_key_prefix(program_)}, {},
      [this, finished_indexes](std::optional<StoredObject> manifest) {
        if (!manifest) {
          return fail_round();
        }
        apply_round(finished_indexes, state_);
        has_unknown_manifest_holders_ = false;
        if (state_.manifest) {
          replaced_manifest_holders_.insert(state_.manifest->holders.begin(), state_.manifest->holders.end());
        }
        state_.manifest = std::move(manifest);
        if (round_->has_cut()) {
          const RunCheckpointState& run = round_run_->get_state();
          round_run_->get_schedule().record_checkpoint(round_->get_start_time());
          services_.platform.logger.debug(
              "program {} has a checkpoint of {} tasks and {} ms, which took {} ms", format_uid(program_),
              run.status.task_count, Duration(run.checkpoint->elapsed_ns) / std::chrono::milliseconds(1),
              (services_.get_time() - round_->get_start_time()) / std::chrono::milliseconds(1));
          services_.platform.reach_fault_point("checkpoint.committed");
        } else {
          if (is_archive_due()) {
            archive_retry_time_ = services_.get_time() + services_.get_intervals().min_wait;
          }
          services_.platform.reach_fault_point("archive.committed");
        }
        save_state();
        end_round();
        host_.handle_archive_progress();
      });
}

void ProgramCheckpointer::fail_round() {
  if (round_->has_cut()) {
    round_->release_moves();
    round_run_->get_schedule().record_failure();
  } else {
    archive_retry_time_ = services_.get_time() + services_.get_intervals().min_wait;
  }
  end_round();
}

void ProgramCheckpointer::recheck_delayed_move() {
  if (has_urgent_round()) {
    services_.shard.call_when_saved([] {});  // A shard moves only after a batch.
  }
}

void ProgramCheckpointer::cancel_round(const RunCheckpointer& run) {
  // A manifest that is being stored may have the result of `run` in place of its checkpoint.
  if (round_run_ == &run || round_run_ == nullptr || run.has_finished()) {
    end_round();
  }
}

void ProgramCheckpointer::end_round() {
  recheck_delayed_move();
  round_.reset();
  round_run_ = nullptr;
  is_round_finished_ = false;
  manifest_upload_.reset();
}

}  // namespace neap
