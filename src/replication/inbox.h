#pragma once

#include <absl/container/btree_set.h>

#include "replication/replica_store.h"
#include "replication/sliding_window.h"

namespace neap::replication {

/// The receiving ends of a shard's channels (see outbox.h).
class Inbox {
 public:
  struct ReceivedCount {
    ShardId sender = kNoShard;
    uint64_t packet_count = 0;
  };

  /// Restores the counts. They may never have been saved, so each is acknowledged only after another batch.
  Inbox(const ShardContext& context, const ReplicaStore& store);

  /// Passes the messages of the new packets to `state_machine`. `source` is the site that sent `segment`.
  /// An exception ends the process, since a packet that is half delivered can be neither repeated nor skipped.
  void deliver_segment(SiteId source, const ChannelSegment& segment, StateMachine& state_machine) noexcept;
  /// Drops the channel from `sender` if that shard is lost.
  void drop_if_lost(ShardId sender);

  bool has_changes() const { return !changed_senders_.empty(); }
  /// Returns whether so much has arrived that a sender's window could fill before the age limit.
  bool is_receipt_urgent() const { return uncollected_bytes_ >= kWindowBytes / 4; }
  /// Appends the changed records, and returns the counts to acknowledge once the batch is saved.
  std::vector<ReceivedCount> collect_changes(std::vector<Mutation>& mutations);
  void acknowledge_counts(const std::vector<ReceivedCount>& counts);

 private:
  struct Channel {
    /// The site that last sent a segment, which gets the receipts.
    SiteId source = kNoSite;
    ReceiveWindow window;
    size_t bytes_since_receipt = 0;
  };

  void send_receipt(SiteId source, ShardId sender, const Receipt& receipt) const;
  void send_delayed_receipts();

  const ShardContext& context_;
  absl::btree_map<ShardId, Channel> channels_;
  absl::btree_set<ShardId> changed_senders_;
  size_t uncollected_bytes_ = 0;
  absl::btree_set<ShardId> delayed_senders_;
  Timer receipt_timer_;
};

}  // namespace neap::replication
