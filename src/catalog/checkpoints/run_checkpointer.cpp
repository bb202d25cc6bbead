#include "catalog/checkpoints/run_checkpointer.h"

#include <fmt/ranges.h>

#include "catalog/checkpoints/program_checkpointer.h"
#include "catalog/checkpoints/successor_assignment.h"
#include "catalog/explanation.h"
#include "membership/view_editing.h"
#include "replication/shard_health.h"

namespace neap {

RunCheckpointer::RunCheckpointer(const CheckpointServices& services, CheckpointHost& host, ProgramCheckpointer& program,
                                 size_t index)
    : services_(services),
      host_(host),
      program_(program),
      program_state_(program.get_state()),
      state_(program.add_run(*this, index)) {}

void RunCheckpointer::begin_attempt(const ElementDirectory& directory) {
  if (program_.is_enabled()) {
    state_.directory_shards = directory.shards;
    schedule_.record_attempt_start();
    program_.save_state();
  }
}

void RunCheckpointer::handle_attempt_report(ShardId sender, const AttemptReport& report) {
  if (report.frame_count > 0) {
    idle_times_.erase(sender);
  } else if (!empty_shards_.contains(sender) &&
             std::exchange(activities_[sender], report.activity) != report.activity) {
    idle_times_[sender] = services_.get_time();
  }
  CheckpointRound* round = program_.find_round(*this);
  for (const ShardId peer : report.new_peers) {
    empty_shards_.erase(peer);
    if (round != nullptr) {
      round->add_receiver(peer);
    }
  }
  if (round != nullptr) {
    round->add_participant(sender);
  }
}

void RunCheckpointer::handle_tick() {
  schedule_.observe_view();
  if (std::exchange(last_task_count_, host_.get_task_count()) != host_.get_task_count()) {
    progress_time_ = services_.get_time();
  }
  if (!host_.has_finished()) {
    check_absent_shards();
  }
  if (!host_.has_finished()) {
    check_absent_holders();
  }
}

bool RunCheckpointer::is_checkpoint_due() const {
  return is_attempt_running() && host_.is_attempt_open() &&
         schedule_.is_checkpoint_due(host_.get_task_count() > state_.status.task_count);
}

bool RunCheckpointer::has_idle_shards() const {
  const TimePoint idle_limit = services_.get_time() - services_.get_intervals().min_wait;
  // Such a cut can take seconds, and would delay the retry, which finds those shards too.
  return is_attempt_running() && host_.is_attempt_open() && host_.get_participants().size() > 1 &&
         !schedule_.awaits_retry() &&
         std::ranges::any_of(idle_times_, [idle_limit](const auto& entry) { return entry.second <= idle_limit; });
}

void RunCheckpointer::begin_round(CheckpointRound& round) {
  idle_times_.clear();
  for (const ShardId shard : host_.get_participants()) {
    round.add_participant(shard);
  }
}

void RunCheckpointer::record_empty_shards(const CheckpointRound& round) { empty_shards_ = round.list_empty_shards(); }

void RunCheckpointer::apply_round(const CheckpointRound& round, RunCheckpointState& state) {
  checkpoint_bytes_ = round.get_part_bytes();
  const TimePoint cut_time = round.get_start_time();
  state.checkpoint = {round.get_cut().number, schedule_.get_elapsed_time(cut_time).count(), round.get_totals(),
                      round.get_parts()};
  state.used_shards.insert(host_.get_participants().begin(), host_.get_participants().end());
  state.status.unix_ms =
      services_.platform.loop.get_unix_time_ms() - (services_.get_time() - cut_time) / std::chrono::milliseconds(1);
  state.status.task_count = round.get_totals().task_count;
}

bool RunCheckpointer::retire_shard(ShardId shard) {
  const auto entry = empty_shards_.extract(shard);
  if (!entry || !host_.is_attempt_open() || host_.get_participants().size() == 1) {
    return false;
  }
  state_.attempt.base_counts.add_counts(entry.mapped());
  state_.used_shards.insert(shard);
  program_.save_state();
  program_.cancel_round(*this);
  services_.platform.reach_fault_point("rollback.avoided");
  return true;
}

bool RunCheckpointer::count_rollback() {
  if (!is_attempt_running()) {
    return false;
  }
  ++state_.status.rollback_count;
  schedule_.record_attempt_loss();
  return true;
}

void RunCheckpointer::end_attempt() {
  program_.cancel_round(*this);
  empty_shards_.clear();
  idle_times_.clear();
  activities_.clear();
  loading_shards_.clear();
  state_.used_shards.insert(host_.get_participants().begin(), host_.get_participants().end());
  state_.attempt = {};
  program_.save_state();
}

void RunCheckpointer::discard_checkpoint() {
  state_.checkpoint.reset();
  state_.status = {.rollback_count = state_.status.rollback_count};
  state_.first_attempt_number = host_.get_attempt().number;
  state_.used_shards.clear();
  state_.successors = {};
  program_.revoke_manifests();
}

void RunCheckpointer::count_resumed_attempt() {
  ++state_.resumed_attempt_count;
  program_.save_state();
}

std::set<ShardId> RunCheckpointer::list_required_shards() const {
  std::set<ShardId> shards = host_.get_participants();
  if (shards.empty() && state_.checkpoint) {
    for (const auto& [shard, part] : state_.checkpoint->parts) {
      shards.insert(state_.successors.resolve_shard(shard));
    }
  }
  return shards;
}

std::set<ShardId> RunCheckpointer::start_loading() {
  const View& view = services_.get_view();
  // An unavailable shard will soon be lost too, or return.
  const auto is_unsettled = [&view](ShardId shard) {
    return !view.is_shard_lost(shard) &&
           (!view.shards.contains(shard) || get_shard_health(view, view.shards.at(shard)).is_unavailable);
  };
  if (!state_.checkpoint || is_relocation_due() || std::ranges::any_of(list_required_shards(), is_unsettled) ||
      list_working_sites(view).empty()) {
    return {};
  }
  const Checkpoint& checkpoint = *state_.checkpoint;
  if (const size_t missing_count = assign_successors(view, checkpoint, state_); missing_count > 0) {
    services_.membership.propose_change(AddShards{view.next_shard_id, static_cast<uint32_t>(missing_count)});
    services_.platform.reach_fault_point("rollback.shards_requested");
    return {};
  }
  const CheckpointContext context{{program_state_.last_cut_number}, state_.successors};
  for (const auto& [shard, part] : checkpoint.parts) {
    services_.shard.send_message(context.successors.resolve_shard(shard),
                                 encode_shard_message(PartLoadRequest{host_.get_attempt(), part, context}));
  }
  // No shard of this attempt receives the entry frame.
  state_.attempt = {{.received_count = 1, .totals = checkpoint.totals}, true};
  program_.save_state();
  services_.platform.reach_fault_point("rollback.started");
  return loading_shards_ = list_required_shards();
}

void RunCheckpointer::handle_report(ShardId sender, const PartLoadReport& report) {
  if (!report.is_loaded) {
    services_.platform.reach_fault_point("rollback.checkpoint_lost");
    return host_.handle_checkpoint_loss("no site has an intact copy of a part of its checkpoint");
  }
  if (loading_shards_.erase(sender) == 0 || !loading_shards_.empty()) {
    return;
  }
  for (const ShardId shard : host_.get_participants()) {
    services_.shard.send_message(
        shard, encode_shard_message(PartLoadRequest{.attempt = host_.get_attempt(), .is_resumed = true}));
  }
  state_.attempt.is_loading = false;
  schedule_.record_attempt_start();
  program_.save_state();
  services_.platform.reach_fault_point("rollback.resumed");
}

void RunCheckpointer::check_absent_shards() {
  if (state_.attempt.is_loading && loading_shards_.empty()) {
    return host_.handle_shard_loss("was loading when its catalog shard failed over");
  }
  const View& view = services_.get_view();
  const TimePoint now = services_.get_time();
  std::map<ShardId, TimePoint> previous_times = std::exchange(absence_times_, {});
  const auto record_absence = [&](ShardId shard) {
    return absence_times_[shard] = previous_times.try_emplace(shard, now).first->second;
  };
  // An offline replica has saved the running attempt, but holds nothing that a rollback needs.
  const auto has_timeout = is_attempt_running() ? is_shard_suspect : can_abandon_shard;
  for (const ShardId shard : list_required_shards()) {
    if (!view.shards.contains(shard) || !has_timeout(view, view.shards.at(shard))) {
      continue;
    }
    if (const TimePoint absence_time = record_absence(shard);
        now - absence_time < schedule_.compute_max_wait(absence_time)) {
      continue;
    }
    // Only a lost shard can have a successor. A restart needs none, and so costs the shard's other programs nothing.
    // But the next attempt may meet the same shard, so that is tried once.
    if (!state_.checkpoint && state_.status.rollback_count == 0 && !empty_shards_.contains(shard)) {
      return host_.handle_shard_loss("is unavailable");
    }
    services_.membership.propose_change(AbandonShard{shard, view.shards.at(shard).epoch});
    services_.platform.reach_fault_point("rollback.wait_ended");
  }
}

std::vector<SiteId> RunCheckpointer::find_absent_holders() const {
  if (state_.checkpoint && !is_attempt_running()) {
    for (const auto& [shard, part] : state_.checkpoint->parts) {
      if (part.count_live_holders(services_.get_view()) == 0) {
        return part.holders;
      }
    }
  }
  return {};
}

void RunCheckpointer::check_absent_holders() {
  if (!state_.checkpoint || find_absent_holders().empty()) {
    holder_absence_time_.reset();
    return;
  }
  holder_absence_time_ = holder_absence_time_.value_or(services_.get_time());
  if (services_.get_time() - *holder_absence_time_ >=
      std::max(Duration(state_.checkpoint->elapsed_ns), services_.get_intervals().min_wait)) {
    services_.platform.reach_fault_point("rollback.checkpoint_lost");
    host_.handle_checkpoint_loss("the sites with a part of its checkpoint have been absent for as long as it had run");
  }
}

std::string RunCheckpointer::describe_rollback() const {
  if (!state_.checkpoint || is_attempt_running()) {
    return "";
  }
  std::vector<std::string> addresses;
  for (const SiteId holder : find_absent_holders()) {
    addresses.push_back(describe_site(services_.get_view(), holder));
  }
  if (!addresses.empty()) {
    return fmt::format("the program rolls back, and its checkpoint waits for the return of {}",
                       fmt::join(addresses, " or "));
  }
  return state_.attempt.is_loading
             ? fmt::format("the program rolls back, and {} shards are loading its checkpoint", loading_shards_.size())
             : "the program rolls back, and waits for its shards and for an active site with a worker";
}

}  // namespace neap
