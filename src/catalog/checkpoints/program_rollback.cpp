// The part of ProgramCheckpointer that ends attempts and resumes from a checkpoint.
#include <fmt/ranges.h>

#include "catalog/checkpoints/program_checkpointer.h"
#include "catalog/checkpoints/successor_assignment.h"
#include "catalog/explanation.h"
#include "membership/view_editing.h"
#include "replication/shard_health.h"

namespace neap {

bool is_catalog_shard_absent(const View& view, ShardId shard) {
  const ShardHealth health = get_shard_health(view, view.shards.at(shard));
  return health.is_unavailable && !health.awaited_sites.empty() &&
         std::ranges::none_of(health.awaited_sites, [&view](SiteId site) {
           return view.sites.contains(site) && view.sites.at(site).state == SiteState::kOffline;
         });
}

bool ProgramCheckpointer::retire_shard(ShardId shard) {
  const auto entry = empty_shards_.extract(shard);
  if (!entry || !host_.is_attempt_open() || host_.get_participants().size() == 1) {
    return false;
  }
  state_.attempt.base_counts.add_counts(entry.mapped());
  state_.used_shards.insert(shard);
  save_state();
  end_round();
  services_.platform.reach_fault_point("rollback.avoided");
  return true;
}

bool ProgramCheckpointer::count_rollback() {
  if (!is_attempt_running()) {
    return false;
  }
  ++state_.status.rollback_count;
  schedule_.record_attempt_loss();
  return true;
}

void ProgramCheckpointer::end_attempt() {
  end_round();
  empty_shards_.clear();
  idle_times_.clear();
  activities_.clear();
  loading_shards_.clear();
  state_.used_shards.insert(host_.get_participants().begin(), host_.get_participants().end());
  state_.attempt = {};
  save_state();
}

void ProgramCheckpointer::revoke_checkpoints() {
  state_.checkpoint.reset();
  state_.unstored_restart->reset();
  state_.min_checkpoint_number = state_.last_cut_number + 1;
}

void ProgramCheckpointer::discard_checkpoint() {
  if (state_.manifest && !*state_.unstored_restart) {
    *state_.unstored_restart = CheckpointState::Restart{state_.checkpoint};
  }
  state_.checkpoint.reset();
  state_.status = {.rollback_count = state_.status.rollback_count};
  state_.first_attempt_number = host_.get_attempt().number;
  state_.used_shards.clear();
  state_.successors = {};
  save_state();
  update_home(false);
}

void ProgramCheckpointer::count_resumed_attempt() {
  ++state_.resumed_attempt_count;
  save_state();
}

void ProgramCheckpointer::demand_relocation() {
  state_.is_relocation_due = true;
  save_state();
}

bool ProgramCheckpointer::needs_relocation() const {
  const TimePoint limit = services_.get_time() - services_.get_intervals().relocation_delay;
  return !is_ending_ && (state_.is_relocation_due ||
                         (progress_time_ <= limit && std::ranges::any_of(absence_times_, [&](const auto& entry) {
                            return entry.first <= kCatalogShardCount && entry.second <= limit;
                          })));
}

std::set<ShardId> ProgramCheckpointer::list_required_shards() const {
  std::set<ShardId> shards = host_.get_participants();
  if (shards.empty() && state_.checkpoint) {
    for (const auto& [shard, part] : state_.checkpoint->parts) {
      shards.insert(state_.successors.resolve_shard(shard));
    }
  }
  return shards;
}

std::set<ShardId> ProgramCheckpointer::start_loading() {
  const View& view = services_.get_view();
  // An unavailable shard will soon be lost too, or return.
  const auto is_unsettled = [&view](ShardId shard) {
    return !view.is_shard_lost(shard) &&
           (!view.shards.contains(shard) || get_shard_health(view, view.shards.at(shard)).is_unavailable);
  };
  if (!state_.checkpoint || state_.is_relocation_due || std::ranges::any_of(list_required_shards(), is_unsettled) ||
      list_working_sites(view).empty()) {
    return {};
  }
  const Checkpoint& checkpoint = *state_.checkpoint;
  if (const size_t missing_count = assign_successors(view, checkpoint, state_); missing_count > 0) {
    services_.membership.propose_change(AddShards{view.next_shard_id, static_cast<uint32_t>(missing_count)});
    services_.platform.reach_fault_point("rollback.shards_requested");
    return {};
  }
  const CheckpointContext context{{state_.last_cut_number}, state_.successors};
  for (const auto& [shard, part] : checkpoint.parts) {
    services_.shard.send_message(context.successors.resolve_shard(shard),
                                 encode_shard_message(PartLoadRequest{host_.get_attempt(), part, context}));
  }
  // No shard of this attempt receives the entry frame.
  state_.attempt = {{.received_count = 1, .totals = checkpoint.totals}, true};
  save_state();
  services_.platform.reach_fault_point("rollback.started");
  return loading_shards_ = list_required_shards();
}

void ProgramCheckpointer::handle_report(ShardId sender, const PartLoadReport& report) {
  if (!report.is_loaded) {
    services_.platform.reach_fault_point("rollback.checkpoint_lost");
    return host_.recompute_program("no site has an intact copy of a part of its checkpoint");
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
  save_state();
  services_.platform.reach_fault_point("rollback.resumed");
}

void ProgramCheckpointer::check_absent_shards() {
  if (state_.attempt.is_loading && loading_shards_.empty()) {
    return host_.restart_program("was loading when its catalog shard failed over");
  }
  const View& view = services_.get_view();
  const TimePoint now = services_.get_time();
  std::map<ShardId, TimePoint> previous_times = std::exchange(absence_times_, {});
  const auto record_absence = [&](ShardId shard) {
    return absence_times_[shard] = previous_times.try_emplace(shard, now).first->second;
  };
  for (const auto& [shard, inputs] : state_.inputs) {
    if (state_.relocation_count == 0 && is_catalog_shard_absent(view, shard)) {
      record_absence(shard);
    }
  }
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
      return host_.restart_program("is unavailable");
    }
    services_.membership.propose_change(AbandonShard{shard, view.shards.at(shard).epoch});
    services_.platform.reach_fault_point("rollback.wait_ended");
  }
}

std::vector<SiteId> ProgramCheckpointer::find_absent_holders() const {
  if (state_.checkpoint && !is_attempt_running()) {
    for (const auto& [shard, part] : state_.checkpoint->parts) {
      if (part.count_live_holders(services_.get_view()) == 0) {
        return part.holders;
      }
    }
  }
  return {};
}

void ProgramCheckpointer::check_absent_holders() {
  if (!state_.checkpoint || find_absent_holders().empty()) {
    holder_absence_time_.reset();
    return;
  }
  holder_absence_time_ = holder_absence_time_.value_or(services_.get_time());
  if (services_.get_time() - *holder_absence_time_ >=
      std::max(Duration(state_.checkpoint->elapsed_ns), services_.get_intervals().min_wait)) {
    services_.platform.reach_fault_point("rollback.checkpoint_lost");
    host_.recompute_program("the sites with a part of its checkpoint have been absent for as long as it had run");
  }
}

std::string ProgramCheckpointer::describe_rollback() const {
  if (is_ending_) {
    return is_closing_ ? "" : "the program has ended, and its outcome waits for a third site to store it";
  }
  if (state_.is_relocation_due) {
    return "the program loads its inputs from its checkpoint";
  }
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
