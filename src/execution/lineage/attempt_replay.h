#pragma once

#include <absl/container/btree_map.h>

#include "execution/damage_handler.h"
#include "execution/frames/program_opener.h"
#include "execution/lineage/replay_plan.h"

namespace neap {

/// Recomputes the derived bodies of an attempt's part of a shard (see lineage_log.h).
///
/// The logged tasks run on their logged inputs, and commit nothing. The attempt counts as active meanwhile, and its
/// messages are parked. A site with no workers runs them on other sites, and waits while there is none. If a task does
/// not reproduce the checksum of its outputs, the program starts a new attempt. So the effects of two different runs of
/// a frame never mix.
class AttemptReplay {
 public:
  /// `plan` is not complete. `on_complete` may destroy the replay.
  AttemptReplay(TaskDispatcher& dispatcher, AttemptLink& link, ItemSpace& shared_items, ReplayPlan plan,
                Callback on_complete);
  AttemptReplay(const AttemptReplay&) = delete;
  AttemptReplay& operator=(const AttemptReplay&) = delete;
  ~AttemptReplay();

  AttemptLink& get_link() { return link_; }
  ReplayPlan& get_plan() { return plan_; }
  /// Returns the number of cores that the running tasks can use.
  size_t count_useful_threads() const { return runs_.size() * max_thread_count_; }
  void supply_body(const std::string& key, const Message& value);
  void inspect_state(AttemptReport& report) const;

  // For the TaskDispatcher, as in FrameRunner.
  bool submit_next_task();
  void handle_task_result(TaskResult result);
  void handle_access_request(TaskId task, const abi::Access& access);
  void take_back_task(TaskId task);
  void cancel_runs();
  TaskDescription describe_task(TaskId task) const;

 private:
  struct Run {
    size_t step_index = 0;
    LoggedTask task;
    size_t request_count = 0;
  };

  void finish_replay();
  Task make_task(TaskId id) const;
  void reject_run(const Run& run);
  void abandon_attempt(std::string_view reason);

  TaskDispatcher& dispatcher_;
  AttemptLink& link_;
  ReplayPlan plan_;
  Callback on_complete_;
  ProgramMemory memory_;
  ProgramOpener opener_;
  DamageHandler damage_handler_{link_};
  absl::btree_map<TaskId, Run> runs_;
  TimePoint start_time_ = link_.get_platform().loop.get_time();
  size_t task_count_ = plan_.get_remaining_count();
  Duration run_time_{};
  size_t max_thread_count_ = 1;
  bool is_abandoned_ = false;
  Timer completion_timer_;
};

}  // namespace neap
