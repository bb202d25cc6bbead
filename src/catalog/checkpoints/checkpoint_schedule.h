#pragma once

#include "catalog/checkpoints/checkpoint_state.h"

namespace neap {

/// Decides when a run of a program takes a checkpoint, and how long it waits for absent machines.
///
/// A crash loses the time since the *origin*: the cut of the last checkpoint, or the start of the attempt. The next
/// checkpoint must be on disk before that time reaches CheckpointIntervals::compute_loss_bound().
class CheckpointSchedule {
 public:
  CheckpointSchedule(const CheckpointServices& services, const CheckpointState& program_state,
                     RunCheckpointState& state);

  /// Returns the program's run time at `time`, without the time that was rolled back.
  Duration get_elapsed_time(TimePoint time) const;
  bool is_checkpoint_due(bool has_progressed) const;
  /// Returns whether the loss bound leaves no time for another checkpoint that fails.
  bool is_urgent() const;
  /// Returns whether a checkpoint has failed, and is about to be repeated.
  bool awaits_retry() const { return services_.get_time() < retry_time_; }
  /// Returns how long to wait for a shard that has been absent since `absence_time`: as long as a rollback would have
  /// cost then, unless the two together would exceed the loss bound.
  Duration compute_max_wait(TimePoint absence_time) const;

  /// To be called at each tick.
  void observe_view();
  /// Makes a checkpoint due now, if the run has progressed.
  void request_checkpoint() { latest_due_time_ = services_.get_time(); }
  void record_attempt_start() { set_origin(services_.get_time()); }
  /// Shortens the interval to fit several times into an attempt of the same length, so that progress survives machines
  /// that crash again and again.
  void record_attempt_loss();
  /// To be called once the state has the new checkpoint.
  void record_checkpoint(TimePoint cut_time);
  void record_failure();

 private:
  void set_origin(TimePoint time);
  /// Returns the most holders that any stored object has lost.
  size_t count_lost_copies() const;

  CheckpointServices services_;
  const CheckpointState& program_state_;
  RunCheckpointState& state_;
  TimePoint origin_time_;
  TimePoint attempt_start_time_ = services_.get_time();
  TimePoint latest_due_time_ = TimePoint::max();
  TimePoint retry_time_ = TimePoint::min();
  Duration retry_delay_{};
  Duration last_duration_{};  ///< The shorter of the last two checkpoints.
  Duration previous_duration_{};
  size_t unrepairable_count_ = 0;  ///< The lost copies that remained after the last checkpoint.
  double interval_fraction_ = 0;
  bool may_be_delayed_ = false;  ///< There has been a leave or a large repair since the last checkpoint.
};

}  // namespace neap
