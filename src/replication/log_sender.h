// The log stream from a primary to one follower: its backup, or a candidate for that role.
//
//   1. OpenLog names the primary's position. The follower accepts it only from the primary of the epoch in its view.
//   2. LogOpened says whether the follower is at that position. If not, it lists the versions of its large records.
//   3. In that case the sender sends a snapshot (see catch_up.h). Batches cut meanwhile are forwarded for the keys
//      already passed, so the snapshot ends at the latest batch. The follower keeps its old copy until then.
//   4. Batches follow in order. The follower acknowledges a batch's last part when it holds the batch.
//   5. If the snapshot was allowed to end with missing values, they arrive between the batches.
//
// A stream outlives epochs that keep the primary. The follower closes it for good when its view names another primary,
// which is what fences the old one.
#pragma once

#include <map>

#include "replication/catch_up.h"

namespace neap::replication {

class LogSender {
 public:
  /// Opens a stream. `store` holds the state after batch `batch_number`.
  LogSender(ShardContext& context, const ReplicaStore& store, const ProcessId& follower, uint64_t batch_number);

  const ProcessId& get_follower() const { return follower_; }
  uint64_t get_stream_id() const { return stream_id_; }
  bool is_open() const { return !open_timer_.is_waiting(); }
  /// Returns the last batch that the follower holds in a complete copy, or nothing before it has caught up.
  std::optional<uint64_t> get_held_batch() const { return is_follower_complete_ ? applied_batch_ : std::nullopt; }
  /// As get_held_batch(), but the follower's copy may be incomplete.
  std::optional<uint64_t> get_applied_batch() const { return applied_batch_; }
  /// Returns the size of the unacknowledged entries.
  size_t get_backlog_bytes() const { return window_->get_queued_bytes(); }

  /// Returns the last confirmation of this stream (see follower_machine.h).
  const std::optional<Message>& get_confirmation() const { return confirmation_; }
  /// Returns whether one has arrived since the previous call.
  bool take_confirmation_change() { return std::exchange(has_new_confirmation_, false); }

  /// Lets a snapshot end while the follower lacks shared records (see replica_store.h). It has no effect once the
  /// follower has held a complete copy, since a proposal may rely on that.
  void allow_incomplete_copy();
  /// The store must apply the batch before the next call of any other function. The bodies of those
  /// `returnable_loans` that the follower has lent are only named.
  void send_batch(uint64_t batch_number, std::span<const Change> changes, const LogPosition& position,
                  const LoansByAddress& returnable_loans);
  /// Starts or continues the transfer of `buffers` under `staging_id`, and returns whether the follower holds them.
  /// A flush does not wait long for a paused move: the snapshot then defers the flush's records.
  bool stage_buffers(uint64_t staging_id, std::span<const Buffer> buffers, BodyPriority priority);
  void release_buffers(uint64_t staging_id);

  void handle_opened(const LogOpened& opened);
  void handle_receipt(const LogReceipt& message);
  void handle_epoch_change();
  void handle_interruption();

 private:
  /// What follows from the acknowledgement of an entry.
  struct Marker {
    std::optional<uint64_t> applied_batch;
    bool is_complete = false;
    std::vector<BodyHandle> referenced_bodies;
  };

  struct Staging {
    std::vector<BodyHandle> bodies;
    TimePoint start_time;
    bool is_deferred = false;
  };

  /// Returns the body of `value` if it has only one, which belongs to a deferred staging and has yet to arrive.
  BodyHandle find_deferred_body(const Message& value) const;
  void open_stream();
  void reset_window();
  SendWindow::Transmitter make_transmitter(Priority priority);
  void send_open_request();
  void append_changes(std::span<const Change> changes, const std::optional<LogPosition>& position,
                      const LoansByAddress& returnable_loans = {});
  void append_part(std::span<const Change> changes, const std::optional<LogPosition>& position,
                   const LoansByAddress& returnable_loans);
  void advance_catch_up(CatchUp& catch_up);
  void continue_sending();

  ShardContext& context_;
  const ReplicaStore& store_;
  ProcessId follower_;
  uint64_t last_batch_;
  uint64_t stream_id_ = 0;
  LogPosition open_position_;
  /// Waits from OpenLog to LogOpened. Batches are queued meanwhile, up to a limit.
  RetryTimer open_timer_;
  bool has_dropped_batches_ = false;
  std::unique_ptr<SendWindow> window_;
  /// Before the members that hold its handles.
  std::unique_ptr<BodySender> bodies_;
  /// One for each unacknowledged entry.
  std::deque<Marker> markers_;
  std::map<uint64_t, Staging> stagings_;
  size_t deferred_staging_count_ = 0;
  std::optional<CatchUp> catch_up_;
  bool is_in_snapshot_ = false;
  bool is_incomplete_copy_allowed_ = false;
  std::optional<uint64_t> applied_batch_;
  bool is_follower_complete_ = false;
  std::optional<Message> confirmation_;
  bool has_new_confirmation_ = false;
};

}  // namespace neap::replication
