// The sending ends of a shard's channels.
//
// The messages of one batch for one receiver form a packet (several, if they are large). A channel numbers its packets.
//   1. The batch that sends a packet also writes it as a record, so every later primary sends the same packet.
//      The record may hold stubs (see shard.h). A later primary then sends it once their messages are restored,
//      unless the receiver has it already.
//   2. The packet is released when that batch is saved.
//   3. The receiver (see inbox.h) delivers packets in order, and writes their count in the batch of their effects.
//   4. When that batch is saved it acknowledges the count, and the sender erases the records with its next batch.
#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <map>

#include "replication/body_pusher.h"
#include "replication/replica_store.h"
#include "replication/shard_reset.h"
#include "replication/sliding_window.h"

namespace neap::replication {

class Outbox {
 public:
  struct Packet {
    ShardId receiver = kNoShard;
    Message contents;
    bool has_stubs = false;
    uint64_t index = 0;  ///< In its channel.
  };

  /// Restores the channels. Their packets may never have been saved, so they belong to the next batch.
  /// `state_machine` is null while the primary has none.
  Outbox(const ShardContext& context, const ReplicaStore& store, const std::unique_ptr<StateMachine>& state_machine,
         uint64_t first_preview_id);

  /// Returns the stored packets, without their stubs.
  static std::vector<DroppedPacket> list_packets(const ReplicaStore& store);
  /// Leaves `received_counts` empty.
  static ChannelCounts read_counts(const ReplicaStore& store);

  void add_message(ShardId receiver, Message message);
  void push_body(ShardId receiver, const Buffer& body, Callback on_ended);
  BodyPusher& get_pusher() { return pusher_; }
  /// See Shard::is_channel_full().
  bool is_channel_full(ShardId receiver) const;
  bool has_unwritten_messages(ShardId receiver) const;
  /// Requires has_unwritten_messages().
  void call_when_acknowledged(ShardId receiver, Callback on_acknowledged);
  std::vector<Message> list_stubs() const;
  bool has_restored_packets() const { return !restored_packets_.empty(); }
  bool has_changes() const { return !changed_receivers_.empty(); }
  /// Forms the packets of the next batch, and returns them for release once it is saved. Call it before
  /// StateMachine::collect_changes().
  std::vector<Packet> form_packets();
  void collect_changes(std::vector<Mutation>& mutations);
  /// Sends previews of those of `packets` that would be sent at once on their release; see preview_buffer.h.
  void send_previews(std::span<const Packet> packets);
  /// See Shard::send_previews().
  void send_previews(ShardId receiver, const std::vector<Message>& messages);
  void release_packets(std::vector<Packet> packets);
  /// Sends the released packets whose messages can be restored by now.
  void resume_channels();

  void handle_receipt(const ChannelReceipt& receipt);
  void handle_receipt(const PushReceipt& receipt) { pusher_.handle_receipt(receipt); }
  /// Follows the view's entry for `receiver`: re-routes the channel, or drops it if the shard is lost.
  void update_route(ShardId receiver);
  void handle_interruption(SiteId peer);

 private:
  struct Channel {
    Channel(const ShardContext& context, BodyPusher& pusher, ShardId receiver, uint64_t first_index);

    void send_segment(const ShardContext& context, BodyPusher& pusher, ShardId receiver, Segment segment);

    /// The receiver's primary: no site while the receiver belongs to a later view.
    ProcessId destination;
    uint64_t destination_epoch = 0;
    /// The packets from `erased_count` up to `written_count` are records.
    uint64_t erased_count;
    uint64_t written_count;
    std::vector<Message> unwritten_messages;
    size_t unwritten_bytes = 0;
    size_t unreleased_bytes = 0;  ///< Written packets that are not yet in the window.
    /// Saved, but the first has a stub whose message cannot be restored yet.
    std::list<Packet> paused_packets;
    /// Both are in the order of their packets' indexes.
    std::list<std::pair<uint64_t, Message>> stubs;
    std::list<std::pair<uint64_t, Callback>> callbacks;
    std::vector<Callback> unwritten_callbacks;
    /// The index and preview id of each packet of which `destination` has been sent only a preview.
    std::list<std::pair<uint64_t, uint64_t>> previews;
    SendWindow window;
  };

  Channel& open_channel(ShardId receiver, uint64_t first_index);
  bool can_send_preview(const Channel& channel, const Message& contents) const;
  Packet write_packet(ShardId receiver, Channel& channel, PacketContents contents);
  /// Returns whether `packet` is now free of stubs.
  bool restore_messages(Packet& packet);
  void send_packets(Channel& channel);
  /// Drops the paused packets before `acknowledged_count`, so that later ones need not wait for their stubs.
  void skip_paused_packets(Channel& channel, uint64_t acknowledged_count);
  void release_stubs(Channel& channel, uint64_t packet_count);

  const ShardContext& context_;
  const std::unique_ptr<StateMachine>& state_machine_;
  BodyPusher pusher_{context_};
  std::map<ShardId, Channel> channels_;
  absl::btree_set<ShardId> changed_receivers_;
  std::vector<Packet> restored_packets_;
  std::vector<Mutation> uncollected_packets_;
  /// It starts at a random value, so that no preview of another primary has the same id.
  uint64_t next_preview_id_;
};

}  // namespace neap::replication
