// The primary role of one shard: it runs the state machine and saves its batches.
//
// A batch is cut from the state machine's and the channels' changes, sent to the followers and applied to the local
// store. It is saved when the required followers hold it and the local disk has synced it. Only then do its packets,
// receipts and callbacks leave. The store that a primary starts from may end in batches that were never saved; they are
// saved with its first own batch.
//
// A planned swap cuts a last batch, destroys the state machine, and is proposed when that batch is saved.
//
// While the store has placeholders (see loan_fetcher.h), the state machine runs in isolation: the primary has no
// follower, cuts no batch, and must be given no payload.
#pragma once

#include "replication/batch_scheduler.h"
#include "replication/body_handover.h"
#include "replication/followers.h"
#include "replication/inbox.h"
#include "replication/outbox.h"
#include "replication/preview_buffer.h"
#include "replication/staging.h"

namespace neap::replication {

class Primary final : public Shard, public BodyHandover {
 public:
  /// Restores the state machine from `store`. Call handle_view_change() next.
  Primary(ShardContext& context, ReplicaStore& store, StateMachineFactory& factory);

  ShardId get_id() const override { return context_.get_id(); }
  ShardKind get_kind() const override { return context_.get_config().kind; }
  void mark_changed() override;
  bool is_channel_full(ShardId receiver) const override { return outbox_.is_channel_full(receiver); }
  void send_message(ShardId receiver, Message message) override;
  void send_previews(ShardId receiver, const std::vector<Message>& messages) override {
    outbox_.send_previews(receiver, messages);
  }
  void call_when_acknowledged(ShardId receiver, Callback on_acknowledged) override;
  void push_body(ShardId receiver, const Buffer& body, Callback on_ended) override {
    outbox_.push_body(receiver, body, std::move(on_ended));
  }
  std::vector<Message> list_stubs() const override { return outbox_.list_stubs(); }
  void resume_channels() override;
  void call_when_saved(Callback on_saved) override;
  std::unique_ptr<StagedChanges> stage_changes(std::span<const Mutation> mutations, Callback on_staged) override;
  void scan_records(std::string_view prefix, const Storage::Visitor& visitor) const override {
    store_.scan_prefix(prefix, visitor);
  }
  bool is_borrowed(const std::string& key, const Buffer& body) const override {
    return borrower_.is_offered(body) || store_.find_loan(key) != nullptr;
  }
  void request_loan(ShardId holder, const Uid& version, const Buffer& body) override {
    borrower_.request_loan(holder, version, body);
  }
  Buffer place_part(const ValuePart& part) override { return store_.place_part(part); }
  bool report_damage(std::string_view description) override {
    context_.report_damage(description);
    return true;
  }
  bool has_recent_damage() const override { return context_.has_recent_rollback(); }
  double get_crash_rate() const override { return context_.get_crash_rate(); }
  Duration get_save_time() const override { return save_time_; }
  Duration get_congested_time() const override { return congested_time_; }

  void announce_body(ShardId receiver, const Buffer& body) override;
  void accept_prepared_body(ShardId sender, uint64_t push_id, const Buffer& body) override {
    previews_.add_body({sender, push_id, body});
  }
  void record_prepared_body(ShardId receiver, uint64_t push_id, const Buffer& body) override {
    outbox_.get_pusher().record_received_body(receiver, push_id, body);
  }

  /// Puts the last changes into the store and destroys the state machine, if it still runs.
  void stop_state_machine();
  bool is_stopped() const { return state_machine_ == nullptr; }
  /// Is empty until this primary has saved a batch.
  const std::optional<LogPosition>& get_saved_position() const { return saved_position_; }

  void supply_value(const Mutation& mutation) { state_machine_->supply_value(mutation.key, mutation.value); }
  std::string get_awaited_prefix() { return state_machine_->get_awaited_prefix(); }

  void handle_view_change(const ViewChange& change);
  /// Handles the answers of followers and the traffic of channels.
  void handle_payload(const ProcessId& sender, const Payload& payload);
  void handle_interruption(SiteId peer);
  /// Releases the batches that are saved by now, and takes the next step of a reconfiguration.
  void advance_pipeline();

 private:
  static constexpr Duration kBatchDueTime = std::chrono::milliseconds(25);

  struct UnsavedBatch {
    uint64_t number = 0;
    LogPosition position;
    uint64_t write_count = 0;
    uint64_t generation = 0;
    TimePoint cut_time;
    int64_t message_count = 0;
    std::vector<Outbox::Packet> packets;
    std::vector<Inbox::ReceivedCount> received_counts;
    std::vector<Callback> callbacks;
  };

  void cut_batch();
  void release_saved_batches();
  void advance_swap();
  void update_scheduler();

  ShardContext& context_;
  ReplicaStore& store_;
  const StateMachineFactory& factory_;
  Followers followers_;
  StagingTable stagings_;
  Borrower borrower_{context_, store_, stagings_, *this};
  Outbox outbox_;
  Inbox inbox_;
  PreviewBuffer previews_{context_};
  Duration save_time_{};  ///< A moving average over the batches.
  BatchScheduler scheduler_;
  Timer resumption_timer_{context_.get_platform().loop};
  /// Starts at a random value, so that no two primaries assign the same version.
  uint64_t next_version_;
  uint64_t initial_write_count_;
  uint64_t saved_batch_ = 0;
  TimePoint last_save_time_ = TimePoint::min();
  Duration congested_time_{};
  std::vector<TimePoint> message_send_times_;  ///< Of the next batch.
  std::optional<LogPosition> saved_position_;
  std::vector<Callback> next_batch_callbacks_;
  std::deque<UnsavedBatch> unsaved_batches_;
  /// Last, so that its destructor may call the Shard.
  std::unique_ptr<StateMachine> state_machine_;
};

}  // namespace neap::replication
