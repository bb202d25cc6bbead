// The log stream from a primary to one follower: its backup, or a candidate for that role.
//
//   1. OpenLog names the primary's position. The follower accepts it only from the primary of the epoch in its view.
//   2. LogOpened says whether the follower is at that position. If not, it lists the versions of its large records.
//   3. In that case the sender walks through its records in key order, omitting the values that the follower holds.
//      Batches cut meanwhile are forwarded for the keys already passed, so the walk ends at the latest batch. The
//      follower keeps its old copy until then.
//   4. Batches follow in order. The follower acknowledges a batch's last part when it holds the batch.
//
// A stream outlives epochs that keep the primary. The follower closes it for good when its view names another primary,
// which is what fences the old one.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "replication/replica_store.h"
#include "replication/sliding_window.h"

namespace neap::replication {

class LogSender {
 public:
  /// Opens a stream. `store` holds the state after batch `batch_number`.
  LogSender(ShardContext& context, const ReplicaStore& store, const ProcessId& follower, uint64_t batch_number);

  const ProcessId& get_follower() const { return follower_; }
  uint64_t get_stream_id() const { return stream_id_; }
  /// Returns the last batch that the follower holds, or nothing before it has caught up.
  std::optional<uint64_t> get_held_batch() const { return held_batch_; }
  /// Returns the size of the unacknowledged batches.
  size_t get_backlog_bytes() const { return window_->get_queued_bytes() - snapshot_bytes_; }

  /// The store must apply the batch before the next call of any other function.
  void send_batch(uint64_t batch_number, std::span<const Change> changes, const LogPosition& position);
  void handle_opened(const LogOpened& opened);
  void handle_receipt(const std::optional<Receipt>& receipt);
  void handle_epoch_change();
  void handle_interruption();

 private:
  struct Snapshot {
    /// The records before this key have been appended to the stream.
    std::string next_key;
    absl::flat_hash_set<uint64_t> held_versions;
  };

  /// What follows from the acknowledgement of `entry_count` entries.
  struct Marker {
    uint64_t entry_count = 0;
    std::optional<uint64_t> held_batch;
    size_t snapshot_bytes = 0;
  };

  void open_stream();
  void reset_window();
  void send_open_request();
  void append_changes(std::span<const Change> changes, const std::optional<LogPosition>& position);
  void append_snapshot_part(Snapshot& snapshot);
  void continue_sending();

  ShardContext& context_;
  const ReplicaStore& store_;
  ProcessId follower_;
  uint64_t last_batch_;
  uint64_t stream_id_ = 0;
  LogPosition open_position_;
  /// Waits from OpenLog to LogOpened. Batches are queued meanwhile.
  RetryTimer open_timer_;
  std::unique_ptr<SendWindow> window_;
  std::deque<Marker> markers_;
  std::optional<Snapshot> snapshot_;
  size_t snapshot_bytes_ = 0;
  std::optional<uint64_t> held_batch_;
};

}  // namespace neap::replication
