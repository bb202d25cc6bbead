// The checkpoints of one program that is not durable, on behalf of its ProgramCoordinator.
//
// Taking one: a CheckpointRound stores the parts. A current view then shows that no participant was lost, and so none
// has read a stale named item. The manifest is stored last, and the state that names it releases the older objects.
//
// Resuming from one: lost shards get successors, every shard with a part loads it (PartLoadRequest -> PartLoadReport),
// and then all of them resume. That is a new attempt, so no message of the previous one reaches it.
//
// Before its first checkpoint, a program has an *archive*: its inputs and a manifest with no parts. Before its outcome
// is published, a manifest with that outcome and the output goes to one site besides the shard's replicas. A durable
// program has only that manifest.
#pragma once

#include "catalog/checkpoints/checkpoint_round.h"
#include "catalog/checkpoints/checkpoint_schedule.h"

namespace neap {

/// The coordinator, as its checkpointer sees it.
class CheckpointHost {
 public:
  virtual ~CheckpointHost() = default;

  virtual AttemptId get_attempt() const = 0;
  virtual const std::set<ShardId>& get_participants() const = 0;
  virtual uint64_t get_task_count() const = 0;
  /// Returns false once the attempt has terminated or failed.
  virtual bool is_attempt_open() const = 0;
  /// Returns the record, and the outputs that the checkpoint or the result of `state` includes.
  virtual ProgramManifest make_manifest(const CheckpointState& state) const = 0;
  virtual void handle_view_change() = 0;
  /// ProgramCheckpointer::awaits_archive() may have become false.
  virtual void handle_archive_progress() = 0;
  /// Starts a new attempt from the checkpoint, or from the entry frame if there is none. `shard_state` completes the
  /// message "attempt N used a shard that ...".
  virtual void restart_program(std::string_view shard_state) = 0;
  /// Discards the attempt and the checkpoint, and computes the program again, or fails it with `reason` if that is
  /// impossible. Every wrong result leads here.
  virtual void recompute_program(const std::string& reason) = 0;
};

class ProgramCheckpointer {
 public:
  static constexpr const char* kKeyPrefix = "k";

  /// It does not call `host` during construction.
  ProgramCheckpointer(const CheckpointServices& services, CheckpointHost& host, const catalog::ProgramStatus& status,
                      bool is_durable, const RecordMap& records);

  const CheckpointState& get_state() const { return state_; }
  /// Returns whether the program cannot go on until its catalog shard has loaded its stored inputs.
  bool needs_relocation() const;
  /// The next primary of the catalog shard would have to start the round again.
  bool is_delaying_move() const {
    return has_urgent_round() && services_.store->may_delay_move(services_.shard.get_id());
  }
  /// Returns what a rollback waits for, or an empty string.
  std::string describe_rollback() const;
  std::set<ShardId> list_empty_shards() const {
    const auto shards = std::views::keys(empty_shards_);
    return {shards.begin(), shards.end()};
  }

  // The life cycle, in order.
  /// See StartProgram::input_shards.
  void start_program(const std::set<ShardId>& input_shards);
  /// Returns whether the program is on two sites only, and is about to get a third copy.
  bool awaits_archive() const;
  /// The entry frame was sent.
  void begin_attempt(const ElementDirectory& directory);
  void handle_attempt_report(ShardId sender, const AttemptReport& report);
  void handle_report(ShardId sender, const PartLoadReport& report);
  void handle_report(ShardId sender, const auto& report) {
    if (round_ && report.number == round_->get_cut().number) {
      round_->handle_report(sender, report);
      advance_round();
    }
  }
  void handle_view_change();
  /// If the lost `shard` had no state, adds it to the attempt's base counts and returns true.
  bool retire_shard(ShardId shard);
  /// To be called before end_attempt() if another attempt repeats its work. Returns false if it had yet to start.
  bool count_rollback();
  /// To be called while the host still has the attempt's participants.
  void end_attempt();
  /// The host's new attempt starts from the entry frame.
  void discard_checkpoint();
  /// No catalog shard may resume from a checkpoint so far. To be called before discard_checkpoint().
  void revoke_checkpoints();
  /// The host's new attempt starts from the checkpoint.
  void count_resumed_attempt();
  /// Asks shards to load the checkpoint, and returns them. Returns none if the view does not permit that yet.
  std::set<ShardId> start_loading();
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

 private:
  bool is_attempt_running() const { return !host_.get_participants().empty() && !state_.attempt.is_loading; }
  bool has_urgent_round() const { return round_ && round_->is_urgent(); }
  void schedule_tick();
  void save_state();
  /// Proposes the entry that the view should have, and returns whether it has it.
  bool update_home(bool is_needed);
  /// Returns whether the record with the outcome is saved, and otherwise calls update_home() once it is. No shard
  /// adopts a program whose entry is closed, so a failover to a replica without that record would lose the program.
  bool request_saved_outcome();

  void start_due_round();
  void start_round(bool is_stored);
  /// Returns the available catalog shards whose inputs have not been stored, or lack copies.
  std::vector<ShardId> list_due_input_shards() const;
  void advance_round();
  void confirm_round();
  void store_manifest();
  void apply_round(CheckpointState& state) const;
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

  // program_rollback.cpp
  /// Returns the shards whose absence stalls the program.
  std::set<ShardId> list_required_shards() const;
  /// Returns the holders of a part of which no copy is on a live site, or none.
  std::vector<SiteId> find_absent_holders() const;
  void check_absent_shards();
  void check_absent_holders();

  CheckpointServices services_;
  CheckpointHost& host_;
  ProgramUid program_;
  bool is_enabled_;
  bool is_ending_;   ///< The outcome is decided.
  bool is_closing_;  ///< It no longer waits for its third copy either.
  bool is_registering_ = false;
  bool has_result_upload_failed_ = false;
  std::shared_ptr<bool> is_outcome_saved_;  ///< Null until request_saved_outcome() is called.
  CheckpointState state_;
  CheckpointSchedule schedule_{services_, state_};

  std::shared_ptr<CheckpointRound> round_;
  bool is_round_finished_ = false;
  CheckpointStore::Handle manifest_upload_;
  CheckpointStore::Handle input_repair_;
  TimePoint input_repair_time_ = TimePoint::min();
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
  /// The participants that are known to have no state, and their counts. Their loss needs no rollback.
  std::map<ShardId, ShardCounts> empty_shards_;
  /// When other participants ran out of frames, if that was after the last cut.
  std::map<ShardId, TimePoint> idle_times_;
  std::map<ShardId, Activity> activities_;  ///< From the last report with no frames.
  std::set<ShardId> loading_shards_;
  std::map<ShardId, TimePoint> absence_times_;
  std::optional<TimePoint> holder_absence_time_;
  uint64_t last_task_count_ = 0;
  TimePoint progress_time_ = services_.get_time();
  Timer tick_timer_{services_.platform.loop};
};

/// Returns whether the machines of a catalog shard have crashed or are cut off, so that it may never be available
/// again.
bool is_catalog_shard_absent(const View& view, ShardId shard);

}  // namespace neap
