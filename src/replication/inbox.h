#pragma once

#include <absl/container/btree_set.h>

#include <list>

#include "replication/borrower.h"
#include "replication/sliding_window.h"
#include "replication/staging.h"

namespace neap::replication {

/// The receiving ends of a shard's channels (see outbox.h).
///
/// A received packet waits, with the later ones of its channel, while the state machine cannot handle it. The sender's
/// window bounds them. A large packet also waits until it is staged, unless its bodies are loans: they would otherwise
/// travel to the backup in a batch, and delay every message of the shard.
class Inbox {
 public:
  struct ReceivedCount {
    ShardId sender = kNoShard;
    uint64_t packet_count = 0;
  };

  /// Restores the counts. They may never have been saved, so each is acknowledged only after another batch.
  /// `on_staged` must arrange a call of resume_channels().
  Inbox(const ShardContext& context, const ReplicaStore& store, StagingTable& stagings, const Borrower& borrower,
        Callback on_staged);

  /// Returns the stored count of delivered packets for each sender.
  static std::map<ShardId, uint64_t> read_counts(const ReplicaStore& store);

  /// Passes the messages of the new packets to `state_machine`. `source` is the site that sent `segment`.
  void deliver_segment(SiteId source, const ChannelSegment& segment, StateMachine& state_machine);
  /// Delivers the packets that need not wait any longer.
  void resume_channels(StateMachine& state_machine);
  /// Drops the channel from `sender` if that shard is lost.
  void drop_if_lost(ShardId sender);

  bool has_waiting_packets() const { return waiting_packet_count_ > 0; }
  bool has_changes() const { return !changed_senders_.empty(); }
  /// Returns whether so much has arrived that a sender's window could fill before the age limit.
  bool is_receipt_urgent() const { return uncollected_bytes_ >= kWindowBytes / 4; }
  /// Appends the changed records, and returns the counts to acknowledge once the batch is saved.
  std::vector<ReceivedCount> collect_changes(std::vector<Mutation>& mutations);
  void acknowledge_counts(const std::vector<ReceivedCount>& counts);

 private:
  struct Packet {
    std::vector<Message> messages;
    size_t byte_count = 0;
    std::unique_ptr<StagedChanges> staging;
    bool is_staging = false;
  };

  struct Channel {
    uint64_t get_delivered_count() const { return window.received_count - waiting_packets.size(); }

    /// The site that last sent a segment, which gets the receipts.
    SiteId source = kNoSite;
    ReceiveWindow window;
    std::list<Packet> waiting_packets;
    size_t bytes_since_receipt = 0;
    /// The least difference between a segment's arrival time and its send time, which is on the clock of `source`.
    Duration min_clock_offset = Duration::max();
  };

  /// Adds the time by which `segment` was slower than the fastest one of its channel to the trace counters.
  void trace_transfer(SiteId source, const ChannelSegment& segment, Channel& channel) const;

  /// In both, an exception ends the process, since a packet that is half handled can be neither repeated nor skipped.
  void accept_packet(Channel& channel, const Message& contents) noexcept;
  void deliver_packets(ShardId sender, Channel& channel, StateMachine& state_machine) noexcept;
  void send_receipt(SiteId source, ShardId sender, const Receipt& receipt) const;
  void send_delayed_receipts();

  const ShardContext& context_;
  StagingTable& stagings_;
  const Borrower& borrower_;
  Callback on_staged_;
  absl::btree_map<ShardId, Channel> channels_;
  /// Of the packets delivered since the last batch.
  std::vector<std::unique_ptr<StagedChanges>> uncollected_stagings_;
  absl::btree_set<ShardId> changed_senders_;
  size_t waiting_packet_count_ = 0;
  size_t uncollected_bytes_ = 0;
  absl::btree_set<ShardId> delayed_senders_;
  Timer receipt_timer_;
};

}  // namespace neap::replication
