#pragma once

#include "execution/batch_pacer.h"
#include "execution/checkpoints/part_recorder.h"
#include "execution/frames/frame_runner.h"
#include "execution/lineage/attempt_replay.h"
#include "execution/lineage/parked_envelopes.h"
#include "execution/output_spool.h"
#include "memory/record_key.h"
#include "program/run_role.h"

namespace neap {

inline constexpr const char* kAttemptKeyPrefix = "a";
inline constexpr size_t kAttemptKeyBytes = 1 + sizeof(AttemptId);

inline std::string make_attempt_key_prefix(const AttemptId& id) { return make_record_key(kAttemptKeyPrefix, id); }

inline bool is_attempt_table_key(std::string_view key, char table) {
  return key.starts_with(kAttemptKeyPrefix) && key.size() > kAttemptKeyBytes && key[kAttemptKeyBytes] == table;
}

inline bool is_lineage_body_key(std::string_view key) { return is_attempt_table_key(key, kBodyKeyByte); }

/// What a batch may omit.
struct BatchPolicy {
  /// An attempt that no other shard depends on may be left out, and tokens may wait for further ones.
  bool may_defer = false;
  LineageLog::Mode lineage_mode = LineageLog::Mode::kSaving;
};

/// One attempt's part of a work shard. After a failover it first replays its lineage, if it has to, and only parks its
/// envelopes until then.
class ShardAttempt {
 public:
  struct Context {
    MemoryServices& services;
    TaskDispatcher& dispatcher;
    Shard& shard;
    ItemSpace& shared_items;
    const BatchPolicy& policy;
    CheckpointStore* checkpoint_store;
    LagThrottle& lag_throttle;
    const std::vector<ShardConfirmation>& confirmations;  ///< One for each follower.
  };

  /// Restores the attempt from those of `records` that are under `key_prefix`. A new attempt has empty `records`.
  /// `repeated_log` is what this site has computed as the attempt's active backup.
  ShardAttempt(const Context& context, const AttemptId& id, std::string key_prefix, const RecordMap& records,
               const RepeatedLog& repeated_log);

  AttemptLink& get_link() { return link_; }
  PartRecorder& get_recorder() { return recorder_; }
  bool is_cut_due() const { return execution_ && recorder_.is_cut_due(); }
  bool is_storing_urgent_part() const { return execution_ && recorder_.is_delaying_move(); }
  bool is_replaying() const { return !execution_; }
  size_t get_coupled_backlog_count() const {
    return execution_ && execution_->graph.is_coupled() ? execution_->runner.get_backlog_count() : 0;
  }
  /// Returns whether a move of the shard needs a flush. An active backup has the bodies already.
  bool is_flushed_before_move() const { return execution_ && !has_active_backup(link_.get_id()); }
  bool has_unfinished_flush() const { return is_flushed_before_move() && execution_->lineage.has_unfinished_flush(); }
  uint64_t get_sent_bytes() const { return is_flushed_before_move() ? execution_->lineage.get_sent_bytes() : 0; }
  bool has_awaited_bodies() const { return replay_ && replay_->get_plan().has_awaited_bodies(); }
  void supply_body(const std::string& key, const Message& value) { replay_->supply_body(key, value); }
  /// Returns null during a replay.
  LineageLog* find_lineage() const { return execution_ ? &execution_->lineage : nullptr; }

  bool can_handle_envelope() const { return !parked_envelopes_.is_full(); }
  void handle_envelope(ShardId sender, AttemptEnvelope envelope);
  void handle_probe(const AttemptProbe& probe);
  /// To be called when Context::confirmations has changed.
  void handle_confirmations();
  /// Must not be called during a replay.
  void handle_preview(const AttemptMessage& message) { execution_->graph.handle_preview(message); }
  /// Returns whether the next batch has tokens whose receivers would wait for its `save_time`.
  bool has_urgent_tokens(Duration save_time) const;
  /// Returns the time that should pass before the attempt's next batch.
  Duration collect_changes(std::vector<Mutation>& mutations);
  /// Returns how much longer the attempt's messages should wait for further ones, or nullopt if it has none.
  std::optional<Duration> compute_message_delay(bool may_await_joins) const;

 private:
  struct Execution {
    Execution(ShardAttempt& owner, const RecordMap& records, std::span<const Message> sent_messages);

    bool is_passive();
    void schedule_report();
    /// Returns whether there is a backlog of tasks so short that batches would take most of the site's time.
    bool has_short_task_backlog();

    OutputSpool outputs;
    FrameGraph graph;
    LineageLog lineage;
    RequiredAudits required_audits;
    FrameRunner runner;
    BatchPacer batch_pacer;
  };

  /// Returns the messages, with references, of the attempt's unreleased stubs.
  std::vector<Message> list_sent_messages() const;
  void resume_execution(ReplayPlan& plan);
  void finish_replay();
  void inspect_state(AttemptReport& report);
  void advance_halt();
  void handle_audit_change();

  Context context_;
  std::string key_prefix_;
  AttemptLink link_;
  PartRecorder recorder_{context_.checkpoint_store, link_, key_prefix_};
  ParkedEnvelopes parked_envelopes_;
  HaltState halt_state_ = HaltState::kRunning;  ///< Not replicated.
  /// Exactly one of them exists.
  std::unique_ptr<AttemptReplay> replay_;
  std::unique_ptr<Execution> execution_;
};

}  // namespace neap
