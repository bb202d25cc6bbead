// The checkpoints of one program that is not durable, on behalf of its ProgramCoordinator.
//
// Taking one: a CheckpointRound stores the parts of one run. A current view then shows that no participant was lost,
// and so none has read a stale named item. The manifest is stored last. It names the latest checkpoint of every run,
// and the state that names it releases the older objects. The runs take turns, since a program has one round at a time.
// run_checkpointer.h describes how a run resumes.
//
// Before its first checkpoint, a program has an *archive*: its inputs and a manifest with no parts. Before its outcome
// is published, a manifest with that outcome and the output goes to one site besides the shard's replicas. A durable
// program has only that manifest.
#pragma once

#include "catalog/checkpoints/checkpoint_round.h"
#include "catalog/checkpoints/run_checkpointer.h"

namespace neap {

/// The coordinator, as its checkpointer sees it.
class ManifestHost {
 public:
  virtual ~ManifestHost() = default;

  virtual bool has_started() const = 0;
  /// Returns the record, and the outputs that the checkpoints or the result of `state` include.
  virtual ProgramManifest make_manifest(const CheckpointState& state) const = 0;
  virtual void handle_view_change() = 0;
  /// ProgramCheckpointer::awaits_archive() may have become false.
  virtual void handle_archive_progress() = 0;
};

class ProgramCheckpointer {
 public:
  /// It does not call `host` during construction.
  ProgramCheckpointer(const CheckpointServices& services, ManifestHost& host, const ProgramRecord& record,
                      CheckpointState state);

  const CheckpointState& get_state() const { return state_; }
  void save_state();
  /// Returns the rollbacks of all runs, and the checkpoint that has the most tasks.
  catalog::CheckpointStatus get_status() const;
  /// Returns whether the program cannot go on until its catalog shard has loaded its stored inputs.
  bool needs_relocation() const;
  /// The next primary of the catalog shard would have to start the round again.
  bool is_delaying_move() const {
    return has_urgent_round() && services_.store->may_delay_move(services_.shard.get_id());
  }
  /// Returns what a relocation or an outcome waits for, or an empty string.
  std::string describe_wait() const;

  // The life cycle, in order.
  /// See StartProgram::input_shards.
  void start_program(const std::set<ShardId>& input_shards);
  /// Returns whether the program is on two sites only, and is about to get a third copy.
  bool awaits_archive() const;
  void handle_report(ShardId sender, const auto& report) {
    if (round_ && report.number == round_->get_cut().number) {
      round_->handle_report(sender, report);
      advance_round();
    }
  }
  void handle_view_change();
  /// No attempt starts until the program has been relocated.
  void demand_relocation();
  /// Returns whether the outcome may be published: it has its third copy, and no other shard can take the program over
  /// any more. Otherwise the host records the outcome, and repeats the call when it handles a view change.
  bool close_program();
  /// Releases all stored objects but the result, and keeps the status.
  void end_program();
  bool lacks_result_copy() const;
  /// As lacks_result_copy(), but false if no site accepted the last copy, so that waiting would not help.
  bool awaits_result_copy() const { return !has_result_upload_failed_ && lacks_result_copy(); }
  /// The host has changed its record after close_program(), so the result needs a new copy.
  void invalidate_result_copy();
  bool is_storing_result() const { return result_token_ != nullptr; }
  /// Replaces the third copy of the result. `on_end` is not called once the checkpointer is destroyed.
  void store_result(bool may_pause, Callback on_end);
  /// Returns the sites that are known to have, or to have had, files of the program.
  std::set<SiteId> list_holders();

  /// Returns which of `roots` the site `holder` must keep, and records it as a holder of those.
  checkpoint::RetentionReply retain_objects(SiteId holder, const std::set<BlockId>& roots);

  /// Returns whether the program's entry is proposed, so that a newer view may have it.
  bool is_registering() const { return is_registering_; }

  // For the RunCheckpointers.
  /// Returns the state of `run`. To be called for each index in ascending order.
  RunCheckpointState& add_run(RunCheckpointer& run, size_t index);
  bool is_enabled() const { return is_enabled_; }
  /// Returns null unless a round is cutting `run`.
  CheckpointRound* find_round(const RunCheckpointer& run) { return round_run_ == &run ? round_.get() : nullptr; }
  /// Ends the round, unless it is that of another run.
  void cancel_round(const RunCheckpointer& run);
  /// Makes the manifests so far obsolete, because a run has discarded its checkpoint.
  void revoke_manifests();

 private:
  bool has_urgent_round() const { return round_ && round_->is_urgent(); }
  bool has_open_attempt() const;
  void schedule_tick();
  void handle_tick();
  void check_absent_inputs();
  /// Proposes the entry that the view should have, and returns whether it has it.
  bool update_home(bool is_needed);
  /// Returns whether the record with the outcome is saved, and otherwise calls update_home() once it is. No shard
  /// adopts a program whose entry is closed, so a failover to a replica without that record would lose the program.
  bool request_saved_outcome();

  void start_due_round();
  void start_round(RunCheckpointer& run, bool is_stored);
  /// Returns the available catalog shards whose inputs have not been stored, or lack copies.
  std::vector<ShardId> list_due_input_shards() const;
  void advance_round();
  void confirm_round();
  void store_manifest();
  /// The manifest has the results of the runs with `finished_indexes`, which thus need no checkpoint.
  void apply_round(const std::vector<size_t>& finished_indexes, CheckpointState& state) const;
  void fail_round();
  void end_round();
  void recheck_delayed_move();

  // program_archive.cpp
  bool is_archive_due() const;
  void start_archive_round();
  checkpoint::ExtraCopy describe_result_copy() const;

  // checkpoint_retention.cpp
  uint64_t get_min_open_number() const;
  /// Records in the view that the earlier manifests are obsolete, once an absent site may keep one.
  void revoke_replaced_manifests();
  /// Copies the inputs of unavailable shards that lack copies, since no round can store them again.
  void repair_inputs();
  /// Returns whether no run has been running for a while, as in a suspension, so that no checkpoint replaces lost
  /// copies.
  bool is_dormant() const;
  /// Gives a further copy to a part that lacks one, if the program is dormant.
  void repair_parts();
  void end_part_repair(const std::optional<StoredObject>& copy);

  CheckpointServices services_;
  ManifestHost& host_;
  ProgramUid program_;
  bool is_enabled_;
  bool is_ending_;   ///< The outcome is decided.
  bool is_closing_;  ///< It no longer waits for its third copy either.
  bool is_registering_ = false;
  bool has_result_upload_failed_ = false;
  std::shared_ptr<bool> is_outcome_saved_;  ///< Null until request_saved_outcome() is called.
  CheckpointState state_;
  std::vector<RunCheckpointer*> runs_;

  std::shared_ptr<CheckpointRound> round_;
  RunCheckpointer* round_run_ = nullptr;  ///< Null unless `round_` has a cut.
  size_t next_run_index_ = 0;             ///< Of the run that has the next turn.
  bool is_round_finished_ = false;
  CheckpointStore::Handle manifest_upload_;
  CheckpointStore::Handle input_repair_;
  TimePoint input_repair_time_ = TimePoint::min();
  CheckpointStore::Handle part_repair_;
  Timer part_repair_timer_{services_.platform.loop};  ///< Limits a load, and delays the next repair after a failure.
  TimePoint running_time_ = services_.get_time();     ///< When an attempt was last seen running or loading.
  TimePoint archive_retry_time_ = TimePoint::min();
  TimePoint start_time_ = services_.get_time();
  /// Set while the result is being stored, to the handler of the end.
  std::shared_ptr<Callback> result_token_;
  CheckpointStore::Handle result_upload_;
  std::set<SiteId> former_holders_;  ///< Of the objects that the result replaces.
  /// The holders of the replaced manifests that the view does not call obsolete.
  std::set<SiteId> replaced_manifest_holders_;
  /// The current manifest may be on a site that it does not list, such as a leaver that has handed it over.
  bool has_unknown_manifest_holders_ = state_.manifest.has_value();
  std::map<ShardId, TimePoint> input_absence_times_;  ///< By catalog shard.
  Timer tick_timer_{services_.platform.loop};
};

/// Returns whether the machines of a catalog shard have crashed or are cut off, so that it may never be available
/// again.
bool is_catalog_shard_absent(const View& view, ShardId shard);

}  // namespace neap
