#pragma once

#include <map>

#include "execution/checkpoints/part_loader.h"
#include "execution/lineage/lag_throttle.h"
#include "execution/shard_attempt.h"
#include "execution/task_dispatcher.h"
#include "program/shared_items.h"
#include "program/tombstone_set.h"

namespace neap {

/// The contents of a durable or recomputable shard: its share of each running attempt, and its shared items.
class WorkShard : public StateMachine {
 public:
  WorkShard(MemoryServices& services, TaskDispatcher& dispatcher, EngineCounters& counters,
            CheckpointStore* checkpoint_store, Shard& shard, const RecordMap& records,
            const RepeatedLogs& repeated_logs = {});

  void collect_changes(std::vector<Mutation>& mutations) override;
  void handle_batch_cut() override;
  Duration get_batch_delay() const override;
  bool is_delaying_move() const override;
  void prepare_close() override { is_closing_ = true; }
  bool can_handle_message(const Message& message) override;
  void handle_message(ShardId sender, const Message& message) override;
  bool should_send_previews(Duration save_time) const override;
  void handle_preview(const Message& message) override;
  std::optional<Message> make_stub(const Message& message) override;
  std::optional<Message> restore_message(const Message& stub) override;
  void release_stub(const Message& stub) override;
  void handle_confirmations(std::span<const FollowerReport> reports) override;
  bool is_value_derived(const std::string& key) const override;
  bool may_borrow_bodies() const override;
  void supply_value(const std::string& key, const Message& value) override;
  std::string get_awaited_prefix() override;

  /// Ends the attempts of programs that have been relocated since, because their catalog shard may never do so.
  void handle_view_change();
  ItemSpace& get_shared_items() { return shared_items_.get_space(); }

 private:
  ShardAttempt& add_attempt(const AttemptId& id, const RecordMap& records, const RepeatedLog& repeated_log = {});
  ShardAttempt* find_attempt(const AttemptId& id);
  bool is_replaying() const;
  BatchPolicy select_batch_policy() const;
  /// Tells `lag_throttle_` whether no follower can repeat tasks now.
  void update_repair_state();
  /// Returns how long a dilated site with a backlog of tiles waits, so that several tasks share a batch and its
  /// packets.
  Duration compute_dilation_delay() const;
  /// Returns whether the flush of a move should wait, because it would save bodies that are on their way to other
  /// shards.
  bool should_await_receipts();
  void handle_envelope(ShardId sender, AttemptEnvelope envelope);
  /// To be called when an attempt has started or ended here.
  void update_shared_items();
  void forget_program(const ProgramUid& program);
  void handle_cut_request(ShardId sender, const CutRequest& request);
  bool has_attempt_ended(const AttemptId& id) const;
  void handle_probe(ShardId sender, const AttemptProbe& probe);
  void stop_attempt(const AttemptId& id);
  void end_attempt(const AttemptId& id);

  MemoryServices& services_;
  TaskDispatcher& dispatcher_;
  EngineCounters& counters_;
  CheckpointStore* checkpoint_store_;
  Shard& shard_;
  RecordJournal journal_;
  TombstoneSet ended_attempts_;
  SharedItems shared_items_;
  LagThrottle lag_throttle_{services_.platform.loop, dispatcher_.get_executor().get_worker_count()};
  std::vector<FollowerReport> follower_reports_;
  std::vector<ShardConfirmation> confirmations_;  ///< Decoded from `follower_reports_`.
  std::map<AttemptId, ShardAttempt> attempts_;
  PartLoader loader_;
  BatchPolicy policy_;  ///< Of the last batch.
  TimePoint earliest_batch_time_;
  TimePoint last_batch_time_;
  Timer move_timer_{services_.platform.loop};
  bool is_move_pending_ = false;
  bool is_awaiting_receipts_ = false;
  bool is_closing_ = false;
};

}  // namespace neap
