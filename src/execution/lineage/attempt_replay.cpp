#include "execution/lineage/attempt_replay.h"

#include <fmt/core.h>

#include "execution/task_dispatcher.h"
#include "program/run_role.h"
#include "repetition/replay_delegation.h"

namespace neap {

AttemptReplay::AttemptReplay(TaskDispatcher& dispatcher, AttemptLink& link, ReplayPlan plan, Callback on_complete)
    : dispatcher_(dispatcher),
      link_(link),
      plan_(std::move(plan)),
      on_complete_(std::move(on_complete)),
      group_(dispatcher.get_repetition_queue(),
             {.purpose = RepetitionPurpose::kReplay,
              .attempt = link.get_id(),
              .module_digest = link.get_info().module_digest,
              .microthread_names = link.get_info().microthread_names,
              .core_share = link.get_peak_core_share(),
              .peer_shards = link.get_peers(),
              .avoids_origin = has_active_backup(link.get_id()),
              .must_copy_outputs = link.get_shard().has_recent_damage()},
             std::bind_front(&AttemptReplay::handle_outcome, this)) {
  plan_.start_replay(group_);
  task_count_ = remaining_count_ = group_.get_unfinished_count();
  allow_delegation();
}

AttemptReplay::~AttemptReplay() = default;

void AttemptReplay::allow_delegation() {
  // With an active backup, each task needs a second site, and not only those whose outputs are still used.
  if (plan_.has_awaited_bodies() || delegation_ || has_active_backup(link_.get_id())) {
    return;
  }
  delegation_ =
      std::make_unique<ReplayDelegation>(dispatcher_.get_repetition_queue(), group_, link_.get_site_filter(), [this] {
        remaining_count_ = 0;
        schedule_completion();
      });
  delegation_->start_monitoring(dispatcher_.get_executor().get_worker_count());
}

void AttemptReplay::supply_body(const std::string& key, const Message& value) {
  plan_.supply_body(key, value, group_);
  allow_delegation();
  schedule_completion();
}

void AttemptReplay::inspect_state(AttemptReport& report) const {
  report.frame_count = remaining_count_;
  if (report.probe_id != 0) {
    report.details.push_back(fmt::format("{} tasks must run again after a failover", remaining_count_));
    if (delegation_ && delegation_->get_server() != kNoSite) {
      report.details.back() += ", and have been sent to another site";
    }
  }
}

void AttemptReplay::handle_outcome(RepetitionOutcome outcome) {
  if (outcome.is_match()) {
    // A follower on the origin's site counts this run as the second one.
    if (has_active_backup(link_.get_id()) && outcome.site == outcome.repetition.origin &&
        outcome.site != link_.get_local_site()) {
      link_.fail_program("no second site can repeat a task");
    }
    --remaining_count_;
    run_time_ += Duration(outcome.result.run_time_ns);
    link_.get_platform().reach_fault_point("lineage.task_replayed");
    schedule_completion();
  } else if (!is_decodable(outcome.repetition.inputs)) {
    repair_value(link_, "a logged task");
  } else if (const auto inputs = decode<TaskInputs>(outcome.repetition.inputs);
             outcome.digest == kNoDigest && damage_handler_.handle_failure(inputs, outcome.result)) {
    group_.get_settings().must_copy_outputs = link_.get_shard().has_recent_damage();
    group_.add_repetition(std::move(outcome.repetition));
  } else {
    abandon_attempt(link_.get_microthread_name(inputs.task.microthread) + " gave another result on the same inputs");
  }
  if (link_.has_failed()) {
    delegation_.reset();
    group_.cancel_repetitions();
    link_.send_report(0);  // A halt of the attempt may be waiting for this replay.
  }
}

void AttemptReplay::schedule_completion() {
  if (remaining_count_ == 0 && !plan_.has_awaited_bodies()) {
    completion_timer_.start({}, [this] { finish_replay(); });
  }
}

void AttemptReplay::finish_replay() {
  plan_.finish_replay(group_);
  if (plan_.are_records_decodable()) {
    using Seconds = std::chrono::duration<double>;
    const Platform& platform = link_.get_platform();
    platform.logger.info("replayed {} tasks of program {} in {:.2f} s; they ran here for {:.2f} core-seconds",
                         task_count_, format_uid(link_.get_id().program),
                         Seconds(platform.loop.get_time() - start_time_).count(), Seconds(run_time_).count());
    std::exchange(on_complete_, nullptr)();
  } else {
    repair_value(link_, "a record");
  }
}

void AttemptReplay::abandon_attempt(std::string_view reason) {
  const Platform& platform = link_.get_platform();
  platform.logger.warn("cannot recompute the items of program {}: {}", format_uid(link_.get_id().program), reason);
  delegation_.reset();
  group_.cancel_repetitions();
  link_.send_to_catalog(AttemptLoss{link_.get_id()});
  platform.reach_fault_point("lineage.replay_abandoned");
}

}  // namespace neap
