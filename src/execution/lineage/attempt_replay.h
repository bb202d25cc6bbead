#pragma once

#include "execution/damage_handler.h"
#include "execution/lineage/replay_plan.h"

namespace neap {

class ReplayDelegation;
class TaskDispatcher;

/// Recomputes the derived bodies of an attempt's part of a shard (see lineage_log.h).
///
/// The logged tasks run on their logged inputs, and commit nothing. The attempt counts as active meanwhile, and its
/// messages are parked. A site with no workers to spare has another one run them (replay_delegation.h). If a task does
/// not reproduce the digest of its result, the program starts a new attempt. So the effects of two different runs of
/// a frame never mix.
class AttemptReplay {
 public:
  /// `plan` is not complete. `on_complete` may destroy the replay.
  AttemptReplay(TaskDispatcher& dispatcher, AttemptLink& link, ReplayPlan plan, Callback on_complete);
  AttemptReplay(const AttemptReplay&) = delete;
  AttemptReplay& operator=(const AttemptReplay&) = delete;
  ~AttemptReplay();

  ReplayPlan& get_plan() { return plan_; }
  void supply_body(const std::string& key, const Message& value);
  void inspect_state(AttemptReport& report) const;

 private:
  void handle_outcome(RepetitionOutcome outcome);
  void allow_delegation();
  void schedule_completion();
  void finish_replay();
  void abandon_attempt(std::string_view reason);

  TaskDispatcher& dispatcher_;
  AttemptLink& link_;
  ReplayPlan plan_;
  Callback on_complete_;
  RepetitionGroup group_;
  std::unique_ptr<ReplayDelegation> delegation_;
  DamageHandler damage_handler_{link_};
  TimePoint start_time_ = link_.get_platform().loop.get_time();
  size_t task_count_ = 0;
  size_t remaining_count_ = 0;  ///< Of the tasks that have not matched.
  Duration run_time_{};
  Timer completion_timer_{link_.get_platform().loop};
};

}  // namespace neap
