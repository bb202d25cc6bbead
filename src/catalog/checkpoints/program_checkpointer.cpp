#include "catalog/checkpoints/program_checkpointer.h"

#include <ranges>

#include "catalog/program_output.h"
#include "checkpoint/holder_selection.h"
#include "membership/program_homes.h"
#include "memory/record_key.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

CheckpointState load_state(const catalog::ProgramStatus& status, const RecordMap& records) {
  const auto record = records.find(make_record_key(ProgramCheckpointer::kKeyPrefix, status.program));
  return record == records.end() ? CheckpointState{.first_attempt_number = status.attempt_number}
                                 : decode<CheckpointState>(record->second);
}

}  // namespace

ProgramCheckpointer::ProgramCheckpointer(const CheckpointServices& services, CheckpointHost& host,
                                         const catalog::ProgramStatus& status, bool is_durable,
                                         const RecordMap& records)
    : services_(services),
      host_(host),
      program_(status.program),
      is_enabled_(services.store != nullptr && !is_durable),
      is_ending_(status.phase > catalog::ProgramPhase::kRunning),
      is_closing_(is_ending_),
      state_(load_state(status, records)) {
  if (status.phase == catalog::ProgramPhase::kRunning) {
    schedule_tick();
  }
}

void ProgramCheckpointer::save_state() {
  services_.journal.put_record(make_record_key(kKeyPrefix, program_), encode(state_));
}

void ProgramCheckpointer::schedule_tick() {
  if (!is_enabled_) {
    return;
  }
  tick_timer_.start(services_.get_intervals().tick_interval, [this] {
    schedule_tick();
    if (std::exchange(last_task_count_, host_.get_task_count()) != host_.get_task_count()) {
      progress_time_ = services_.get_time();
    }
    check_absent_shards();
    check_absent_holders();
    revoke_replaced_manifests();
    if (round_ && schedule_.is_urgent()) {
      round_->make_urgent();
    }
    recheck_delayed_move();
    repair_inputs();
    if (!round_ && !input_repair_ && is_attempt_running() && host_.is_attempt_open()) {
      start_due_round();
    }
    if (!round_ && !input_repair_ && host_.is_attempt_open() && is_archive_due()) {
      start_archive_round();
    }
    // A program that waits for workers can then be relocated too.
    if (state_.manifest && host_.is_attempt_open() &&
        services_.get_time() - start_time_ >= services_.get_intervals().first_checkpoint_delay) {
      update_home(true);
    }
    host_.handle_archive_progress();
  });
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

void ProgramCheckpointer::begin_attempt(const ElementDirectory& directory) {
  if (is_enabled_) {
    state_.directory_shards = directory.shards;
    schedule_.record_attempt_start();
    save_state();
    schedule_tick();
  }
}

bool ProgramCheckpointer::update_home(bool is_needed) {
  const std::optional<ProgramHome> current = find_program_home(services_.get_view(), program_);
  std::optional<ProgramHome> home;
  // An entry that has been proposed must appear before it can be closed.
  is_registering_ =
      !current && (is_registering_ || (!is_ending_ && (is_needed || state_.checkpoint || state_.is_relocation_due)));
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

void ProgramCheckpointer::handle_attempt_report(ShardId sender, const AttemptReport& report) {
  if (report.frame_count > 0) {
    idle_times_.erase(sender);
  } else if (!empty_shards_.contains(sender) &&
             std::exchange(activities_[sender], report.activity) != report.activity) {
    idle_times_[sender] = services_.get_time();
  }
  for (const ShardId peer : report.new_peers) {
    empty_shards_.erase(peer);
    if (round_) {
      round_->add_receiver(peer);
    }
  }
  if (round_) {
    round_->add_participant(sender);
  }
}

void ProgramCheckpointer::start_due_round() {
  const TimePoint idle_limit = services_.get_time() - services_.get_intervals().min_wait;
  if (schedule_.is_checkpoint_due(host_.get_task_count() > state_.status.task_count)) {
    if (update_home(true)) {
      start_round(true);
    }
  } else if (host_.get_participants().size() > 1 &&
             std::ranges::any_of(idle_times_, [idle_limit](const auto& entry) { return entry.second <= idle_limit; })) {
    start_round(false);
  }
}

void ProgramCheckpointer::start_round(bool is_stored) {
  round_ = std::make_shared<CheckpointRound>(services_, host_.get_attempt(), CutId{++state_.last_cut_number, is_stored},
                                             state_.attempt.base_counts, is_stored && schedule_.is_urgent());
  save_state();
  idle_times_.clear();
  for (const ShardId shard : host_.get_participants()) {
    round_->add_participant(shard);
  }
  for (const ShardId shard : is_stored ? list_due_input_shards() : std::vector<ShardId>()) {
    round_->add_input_shard(shard);
  }
  services_.platform.reach_fault_point(is_stored ? "checkpoint.started" : "checkpoint.unstored_cut_started");
}

std::vector<ShardId> ProgramCheckpointer::list_due_input_shards() const {
  const View& view = services_.get_view();
  const auto lacks_copy = [&view](const StoredObject& object) { return checkpoint::lacks_copies(view, object); };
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
        host_.handle_view_change();
      }
      if (!round.expired()) {
        confirm_round();
      }
    });
  }
}

void ProgramCheckpointer::confirm_round() {
  empty_shards_ = round_->list_empty_shards();
  // The state of a shard that has failed the program may lack the token or frame that caused the failure.
  if (round_->get_parts().empty() || !host_.is_attempt_open()) {
    end_round();
  } else if (std::ranges::any_of(round_->get_parts(), [this](const auto& part) {
               return part.second.count_live_holders(services_.get_view()) == 0;
             })) {
    fail_round();
  } else {
    store_manifest();
  }
}

void ProgramCheckpointer::apply_round(CheckpointState& state) const {
  if (std::exchange(*state.unstored_restart, std::nullopt) || has_unknown_manifest_holders_) {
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
  if (!round_->has_cut()) {
    return;
  }
  const TimePoint cut_time = round_->get_start_time();
  state.checkpoint = {round_->get_cut().number, schedule_.get_elapsed_time(cut_time).count(), round_->get_totals(),
                      round_->get_parts()};
  state.used_shards.insert(host_.get_participants().begin(), host_.get_participants().end());
  state.status.unix_ms =
      services_.platform.loop.get_unix_time_ms() - (services_.get_time() - cut_time) / std::chrono::milliseconds(1);
  state.status.task_count = round_->get_totals().task_count;
}

void ProgramCheckpointer::store_manifest() {
  CheckpointState next_state = state_;
  apply_round(next_state);
  manifest_upload_ = services_.store->store_object(
      program_, encode(host_.make_manifest(next_state)), {round_->get_cut().number, true},
      {services_.shard.get_id(), ProgramOutput::make_key_prefix(program_)}, {},
      [this](std::optional<StoredObject> manifest) {
        if (!manifest) {
          return fail_round();
        }
        apply_round(state_);
        has_unknown_manifest_holders_ = false;
        if (state_.manifest) {
          replaced_manifest_holders_.insert(state_.manifest->holders.begin(), state_.manifest->holders.end());
        }
        state_.manifest = std::move(manifest);
        if (round_->has_cut()) {
          schedule_.record_checkpoint(round_->get_start_time());
          services_.platform.logger.debug(
              "program {} has a checkpoint of {} tasks and {} ms, which took {} ms", format_uid(program_),
              state_.status.task_count, Duration(state_.checkpoint->elapsed_ns) / std::chrono::milliseconds(1),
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
    schedule_.record_failure();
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

void ProgramCheckpointer::end_round() {
  recheck_delayed_move();
  round_.reset();
  is_round_finished_ = false;
  manifest_upload_.reset();
}

}  // namespace neap
