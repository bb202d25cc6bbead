// The sending ends of a shard's channels.
//
// The messages of one batch for one receiver form a packet (several, if they are large). A channel numbers its packets.
//   1. The batch that sends a packet also writes it as a record, so every later primary sends the same packet.
//   2. The packet is released when that batch is saved.
//   3. The receiver (see inbox.h) delivers packets in order, and writes their count in the batch of their effects.
//   4. When that batch is saved it acknowledges the count, and the sender erases the records with its next batch.
#pragma once

#include <absl/container/btree_set.h>

#include <map>

#include "replication/replica_store.h"
#include "replication/sliding_window.h"

namespace neap::replication {

class Outbox {
 public:
  struct Packet {
    ShardId receiver = kNoShard;
    Message messages;
  };

  /// Restores the channels. Their packets may never have been saved, so they belong to the next batch.
  Outbox(const ShardContext& context, const ReplicaStore& store);

  void add_message(ShardId receiver, Message message);
  /// See Shard::is_channel_full().
  bool is_channel_full(ShardId receiver) const;
  bool has_restored_packets() const { return !restored_packets_.empty(); }
  bool has_changes() const { return !changed_receivers_.empty(); }
  /// Appends the changed records, and returns the packets to release once the batch is saved.
  std::vector<Packet> collect_changes(std::vector<Mutation>& mutations);
  void release_packets(std::vector<Packet> packets);

  void handle_receipt(const ChannelReceipt& receipt);
  /// Follows the view's entry for `receiver`: re-routes the channel, or drops it if the shard is lost.
  void update_route(ShardId receiver);
  void handle_interruption(SiteId peer);

 private:
  struct Channel {
    Channel(const ShardContext& context, ShardId receiver, uint64_t first_index);

    /// The receiver's primary: no site while the receiver belongs to a later view.
    ProcessId destination;
    uint64_t destination_epoch = 0;
    /// The packets from `erased_count` up to `written_count` are records.
    uint64_t erased_count;
    uint64_t written_count;
    std::vector<Message> unwritten_messages;
    size_t unwritten_bytes = 0;
    size_t unreleased_bytes = 0;  ///< Packets whose batch is not yet saved.
    SendWindow window;
  };

  Channel& open_channel(ShardId receiver, uint64_t first_index);

  const ShardContext& context_;
  std::map<ShardId, Channel> channels_;
  absl::btree_set<ShardId> changed_receivers_;
  std::vector<Packet> restored_packets_;
};

}  // namespace neap::replication
