// The checkpoint of one run of a program, on behalf of its RunCoordinator: when it is due, and how the run resumes.
//
// In a rollback, lost shards get successors, every shard with a part loads it (PartLoadRequest -> PartLoadReport), and
// then all of them resume. That is a new attempt, so no message of the previous one reaches it.
#pragma once

#include "catalog/checkpoints/checkpoint_schedule.h"

namespace neap {

class CheckpointRound;
class ProgramCheckpointer;

/// The run, as its checkpointer sees it.
class CheckpointHost {
 public:
  virtual ~CheckpointHost() = default;

  virtual AttemptId get_attempt() const = 0;
  virtual const std::set<ShardId>& get_participants() const = 0;
  virtual uint64_t get_task_count() const = 0;
  /// Returns false once the attempt has terminated or failed.
  virtual bool is_attempt_open() const = 0;
  virtual bool has_finished() const = 0;
  virtual void handle_view_change() = 0;
  /// Starts a new attempt from the checkpoint, or from the entry frame if there is none. `shard_state` completes the
  /// message "attempt N used a shard that ...".
  virtual void handle_shard_loss(std::string_view shard_state) = 0;
  /// Starts a new attempt from the entry frame.
  virtual void handle_checkpoint_loss(const std::string& reason) = 0;
};

class RunCheckpointer {
 public:
  /// It adds itself to `program` as the run with `index`, and does not call `host` during construction.
  RunCheckpointer(const CheckpointServices& services, CheckpointHost& host, ProgramCheckpointer& program, size_t index);

  const RunCheckpointState& get_state() const { return state_; }
  uint64_t get_relocation_count() const { return program_state_.relocation_count; }
  bool is_relocation_due() const { return program_state_.is_relocation_due; }
  /// Returns the size of the last checkpoint, or 0 if this primary of the catalog shard has taken none.
  uint64_t get_checkpoint_bytes() const { return checkpoint_bytes_; }
  /// Returns what a rollback waits for, or an empty string.
  std::string describe_rollback() const;
  std::set<ShardId> list_empty_shards() const {
    const auto shards = std::views::keys(empty_shards_);
    return {shards.begin(), shards.end()};
  }

  // For the host, in the order of an attempt's life cycle.
  /// The entry frame was sent.
  void begin_attempt(const ElementDirectory& directory);
  void handle_attempt_report(ShardId sender, const AttemptReport& report);
  /// If the lost `shard` had no state, adds it to the attempt's base counts and returns true.
  bool retire_shard(ShardId shard);
  /// To be called before end_attempt() if another attempt repeats its work. Returns false if it had yet to start.
  bool count_rollback();
  /// To be called while the host still has the attempt's participants.
  void end_attempt();
  /// The host's new attempt starts from the entry frame, and no catalog shard may resume from a checkpoint so far.
  void discard_checkpoint();
  /// The host's new attempt starts from the checkpoint.
  void count_resumed_attempt();
  /// Asks shards to load the checkpoint, and returns them. Returns none if the view does not permit that yet.
  std::set<ShardId> start_loading();
  void handle_report(ShardId sender, const PartLoadReport& report);

  // For the ProgramCheckpointer.
  CheckpointHost& get_host() { return host_; }
  bool has_finished() const { return host_.has_finished(); }
  CheckpointSchedule& get_schedule() { return schedule_; }
  bool is_attempt_running() const { return !host_.get_participants().empty() && !state_.attempt.is_loading; }
  /// Returns when the run last committed a task.
  TimePoint get_progress_time() const { return progress_time_; }
  void handle_tick();
  bool is_checkpoint_due() const;
  /// Returns whether a cut that stores nothing would find shards with no state.
  bool has_idle_shards() const;
  void begin_round(CheckpointRound& round);
  void record_empty_shards(const CheckpointRound& round);
  /// Makes the finished `round` the checkpoint of `state`, which is this run's or a copy of it.
  void apply_round(const CheckpointRound& round, RunCheckpointState& state);

 private:
  /// Returns the shards whose absence stalls the run.
  std::set<ShardId> list_required_shards() const;
  /// Returns the holders of a part of which no copy is on a live site, or none.
  std::vector<SiteId> find_absent_holders() const;
  void check_absent_shards();
  void check_absent_holders();

  CheckpointServices services_;
  CheckpointHost& host_;
  ProgramCheckpointer& program_;
  const CheckpointState& program_state_;
  RunCheckpointState& state_;
  CheckpointSchedule schedule_{services_, program_state_, state_};
  /// The participants that are known to have no state, and their counts. Their loss needs no rollback.
  std::map<ShardId, ShardCounts> empty_shards_;
  /// When other participants ran out of frames, if that was after the last cut.
  std::map<ShardId, TimePoint> idle_times_;
  std::map<ShardId, Activity> activities_;  ///< From the last report with no frames.
  std::set<ShardId> loading_shards_;
  std::map<ShardId, TimePoint> absence_times_;
  std::optional<TimePoint> holder_absence_time_;
  uint64_t checkpoint_bytes_ = 0;
  uint64_t last_task_count_ = 0;
  TimePoint progress_time_ = services_.get_time();
};

}  // namespace neap
