// One run of a program: a sequence of attempts, of which the last gives an outcome.
//
// - kWaiting: no shard takes part. The next attempt needs a working site, a loadable checkpoint or a third site. It
//   starts by sending the entry frame to some work shard, or by loading the checkpoint.
// - kRunning: the coordinator schedules nothing. It collects output and reports until the attempt terminates or fails.
// - kConfirming: the outcome may still be void. A wrong result can cause a failure or a deadlock, so these wait for the
//   same audits as an output: each participant is halted by a probe, and reports when its required audits have ended.
//   And a lost shard may still run behind a partition, with copies of named items that are no longer invalidated, so a
//   current view must show that no participant was lost. A success with no dispute and no named item skips this state.
// - kStopping: tasks of a durable program write named items, so it fails or is cancelled only once none can commit.
//   Each participant is stopped, and answers with the shards that it has sent to, which are stopped in turn.
// - kFinished: the host has the outcome, and no shard takes part.
//
// restart_attempt() leads from any state to kWaiting. Its causes are a lost shard, a wrong result, a relocation, an
// upgrade and a failed comparison. A durable program restarts only from kStopping, if it has changed no named item.
#pragma once

#include "catalog/checkpoints/run_checkpointer.h"
#include "catalog/program_output.h"
#include "catalog/termination_detector.h"

namespace neap {

enum class ResumePoint : uint8_t {
  kEntry,
  kCheckpoint,  ///< The entry frame, if the run has no checkpoint.
};

/// The program, as its runs and its verifier see it.
class RunHost {
 public:
  virtual ~RunHost() = default;

  virtual void save_record() = 0;
  virtual SiteFilter get_site_filter(size_t run_index) const = 0;
  virtual bool is_queued() const { return false; }
  virtual void record_progress() = 0;
  virtual void record_restart(const std::string& detail) = 0;
  /// A run has reached kFinished with an outcome that it has computed, or a timeout has made it withdraw that.
  virtual void handle_run_result() = 0;
  /// Ends all runs. `is_confirmed` means that two runs on disjoint sites have had `outcome`.
  virtual void close_program(Outcome outcome, bool is_confirmed) = 0;
};

class RunCoordinator final : private CheckpointHost {
 public:
  /// It does not call `host` during construction.
  RunCoordinator(const CheckpointServices& services, RunHost& host, ProgramRecord& program, size_t index,
                 ProgramCheckpointer& program_checkpointer, const RecordMap& records);

  const RunRecord& get_record() const { return record_; }
  bool has_active_backups() const { return record_.role == RunRole::kActiveBackup; }
  bool has_finished() const override { return record_.state == RunState::kFinished; }
  AttemptId get_attempt() const override;
  /// The totals lag while the attempt runs, and are exact once it has succeeded.
  const AttemptTotals& get_totals() const { return record_.state < RunState::kConfirming ? progress_ : record_.totals; }
  const TerminationDetector& get_detector() const { return detector_; }
  ProgramOutput& get_output() { return output_; }
  /// Returns the outputs that a manifest with `checkpoint` includes.
  std::vector<OutputBatch> list_manifest_outputs(const std::optional<Checkpoint>& checkpoint) const;
  RunCheckpointer& get_checkpointer() { return checkpointer_; }
  const RunCheckpointer& get_checkpointer() const { return checkpointer_; }
  /// Returns what the run waits for, apart from its shards and sites, or an empty string.
  std::string describe_wait() const;

  /// `role` is that of the next attempt, if it changes.
  void restart_attempt(const std::string& reason, ResumePoint resume_point, std::optional<RunRole> role = {});
  bool may_suspend_attempt() const { return is_attempt_open() && checkpointer_.is_attempt_running(); }
  /// Returns to the checkpoint, and counts no rollback. The host is queued, so no attempt starts.
  void suspend_attempt();
  /// Restarts a run with active backups from its entry frame, as the output run of a pair.
  void abandon_active_backups(const std::string& reason);
  /// Gives the run `role` before its first attempt.
  void set_initial_role(RunRole role);
  /// Closes the program with `outcome`, which needs no confirmation, once no task can write a named item.
  void abort_run(Outcome outcome);
  void cancel_run();
  /// Moves to kFinished without telling the host.
  void end_run();
  void handle_view_change() override;
  /// Sends the host's site filter to the participants if it has changed.
  void update_site_filter();
  void probe_participants(uint64_t probe_id);

  // Messages of the current attempt.
  void handle_report(ShardId sender, AttemptReport report);
  void handle_log(const LogTail& log);
  void handle_failure(std::string error) { propose_outcome({catalog::ProgramPhase::kFailed, std::move(error)}); }
  void handle_stopped(ShardId sender, const AttemptStopped& stopped);
  void handle_shard_loss(std::string_view shard_state) override;

  // run_audits.cpp
  /// Returns whether `report` concerns this attempt, or an earlier one whose results live on in a checkpoint.
  bool is_subject_of(const catalog::ReportAudit& report) const;
  void handle_audit(const catalog::ReportAudit& report);

 private:
  const std::set<ShardId>& get_participants() const override { return record_.participants; }
  uint64_t get_task_count() const override { return get_totals().task_count; }
  bool is_attempt_open() const override { return record_.state < RunState::kConfirming && !is_keeping_checkpoint(); }
  void handle_checkpoint_loss(const std::string& reason) override { restart_attempt(reason, ResumePoint::kEntry); }

  const View& get_view() const { return services_.get_view(); }
  /// Asserts the invariants of the state, and saves the record.
  void save_record();
  void start_attempt();
  /// Ends the attempt, and starts the next from the checkpoint if `is_rollback`, or else from the entry frame.
  void replace_attempt(bool is_rollback, std::optional<RunRole> role);
  void send_entry_frame();
  /// Releases the participants and forgets the soft state of the attempt.
  void end_attempt();
  void reset_detector();
  /// Forgets the lost participants that had no state, and returns whether a lost one remains.
  bool retire_lost_participants();
  void advance_progress();
  void freeze_totals();
  uint64_t generate_probe_id() { return services_.platform.loop.generate_random() | 1U; }
  std::string describe_deadlock() const;
  /// Returns the balance of the terminated attempt; see program/dataflow_checksum.h.
  uint64_t compute_balance() const;
  void propose_outcome(Outcome outcome);
  void confirm_outcome();
  void finish_run();

  // run_audits.cpp
  bool has_pending_failure() const {
    return record_.state == RunState::kConfirming && record_.outcome.phase == catalog::ProgramPhase::kFailed;
  }
  /// Returns whether the outcome waits for an audit or its verdict.
  bool awaits_audits() const;
  void handle_halt_state(ShardId shard, HaltState state);
  void handle_backup_audit(const catalog::ReportAudit& report);
  /// Saves the disputes after a change, and confirms an outcome that has waited for them.
  void handle_dispute_change();
  void handle_undecided_verdict(const std::string& description);
  /// Returns whether the next attempt must wait for a third working site. The program fails if none joins in time.
  bool wait_for_third_site();
  /// Returns the sites with results in the checkpoint, or nullopt if there is none.
  std::optional<std::set<SiteId>> list_checkpoint_sites() const;
  /// Returns whether a disputed result may be one that the checkpoint lacks, and that the next one would have.
  bool is_keeping_checkpoint() const;
  /// Restarts from the entry frame, or from a checkpoint that backups have confirmed. A durable program first stops its
  /// shards.
  void discard_results(const std::string& reason);
  /// Rolls back if the checkpoint has no result of `site`, and otherwise calls discard_results().
  void discard_site_results(SiteId site, const std::string& reason);
  void check_quarantines();

  CheckpointServices services_;
  RunHost& host_;
  ProgramRecord& program_;
  size_t index_;
  RunRecord& record_ = program_.runs.at(index_);
  ProgramOutput output_;
  RunCheckpointer checkpointer_;
  DisputeTracker dispute_tracker_;
  TerminationDetector detector_;
  /// The largest totals of this attempt. They have a record of their own, since they change with almost every report.
  AttemptTotals progress_;
  std::string progress_key_;
  std::set<ShardId> audited_shards_;  ///< Those that have reported HaltState::kAudited.
  uint64_t sent_filter_hash_ = 0;     ///< It is 0 after a failover, when reports reveal outdated filters.
  /// Expires with the coordinator or the attempt, which voids a view synchronization that is under way.
  std::shared_ptr<bool> confirmation_token_;
  Timer third_site_timer_{services_.platform.loop};
};

}  // namespace neap
