#pragma once

#include "replication/body_stream.h"
#include "replication/follower_machine.h"
#include "replication/replica_store.h"

namespace neap::replication {

/// A follower's end of a log stream (see log_sender.h). While it exists, nothing else changes the store's records.
class LogReceiver final : private FollowedShard {
 public:
  LogReceiver(const ShardContext& context, ReplicaStore& store, StateMachineFactory& factory, const ProcessId& primary,
              const OpenLog& request, VersionedRecords prefetched_records);

  const ProcessId& get_primary() const { return primary_; }
  uint64_t get_stream_id() const { return stream_id_; }
  bool needs_snapshot() const { return needs_snapshot_; }
  std::vector<Buffer> list_staged_bodies() const { return bodies_.list_bodies(); }

  /// Answers the OpenLog request, or a repetition of it.
  void send_opened() const;
  /// Returns false if the stream must be closed, because an earlier receiver of it had a body or a derived value that
  /// an entry names. A malformed entry ends the process, since it already counts as received.
  bool handle_segment(const LogSegment& message) noexcept;
  /// Acknowledges the entries whose disk writes, and all earlier ones, have been synced.
  void acknowledge_synced_entries();

 private:
  struct PendingReceipt {
    uint64_t write_count = 0;
    uint64_t entry_count = 0;
  };

  ShardId get_id() const override { return context_.get_id(); }
  SiteId get_primary_site() const override { return primary_.site; }
  void scan_records(std::string_view prefix, const Storage::Visitor& visitor) const override {
    store_.scan_prefix(prefix, visitor);
  }
  void send_confirmation(Message confirmation) override;
  void report_damage(std::string_view description) override { context_.report_damage(description); }

  void start_machine();
  /// Gives the derived values and the returned loans of `part` to its changes. Returns false if this site lacks one.
  bool insert_local_values(LogPart& part) const;
  void apply_batch_part(LogPart part);
  void apply_snapshot_part(LogPart part);
  const Message& get_retained_value(const Change& change) const;
  void mark_copy_shared();
  void send_receipt(const Receipt& receipt, bool is_body_stream = false);

  const ShardContext& context_;
  ReplicaStore& store_;
  StateMachineFactory& factory_;
  ProcessId primary_;
  uint64_t stream_id_;
  ReceiveWindow window_;
  BodyReceiver bodies_{context_};
  bool needs_snapshot_;
  VersionedRecords prefetched_records_;
  VersionedRecords partial_snapshot_;
  std::vector<Change> partial_batch_;
  std::deque<PendingReceipt> pending_receipts_;
  std::optional<Message> unsent_confirmation_;  ///< The next receipt carries it.
  Timer confirmation_timer_{context_.get_platform().loop};
  /// Null until the copy is complete, and unless the shard is recomputable.
  std::unique_ptr<FollowerMachine> machine_;
};

}  // namespace neap::replication
