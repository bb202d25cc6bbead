#pragma once

#include "replication/replica_store.h"
#include "replication/sliding_window.h"

namespace neap::replication {

/// A follower's end of a log stream (see log_sender.h). While it exists, nothing else changes the store's records.
class LogReceiver {
 public:
  LogReceiver(const ShardContext& context, ReplicaStore& store, const ProcessId& primary, const OpenLog& request);

  const ProcessId& get_primary() const { return primary_; }
  uint64_t get_stream_id() const { return stream_id_; }

  /// Answers the OpenLog request, or a repetition of it.
  void send_opened() const;
  /// A malformed entry ends the process, since it already counts as received.
  void handle_segment(const Segment& segment) noexcept;
  /// Acknowledges the entries whose disk writes, and all earlier ones, have been synced.
  void acknowledge_synced_entries();

 private:
  struct PendingReceipt {
    uint64_t write_count = 0;
    uint64_t entry_count = 0;
  };

  /// A full site postpones a planned move until it has space, but always helps to repair a shard.
  bool should_postpone_snapshot();
  void apply_batch_part(LogPart part);
  void apply_snapshot_part(LogPart part);
  void send_receipt(const Receipt& receipt) const;

  const ShardContext& context_;
  ReplicaStore& store_;
  ProcessId primary_;
  uint64_t stream_id_;
  ReceiveWindow window_;
  bool needs_snapshot_;
  bool has_logged_postponement_ = false;
  VersionedRecords partial_snapshot_;
  std::vector<Change> partial_batch_;
  std::deque<PendingReceipt> pending_receipts_;
};

}  // namespace neap::replication
