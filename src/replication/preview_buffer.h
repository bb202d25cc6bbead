// Previews take the transfer of a packet out of the delay that follows its save.
//
//   1. When the primary cuts a batch, it may send each packet of it at once, in a PacketPreview.
//   2. The receiver keeps the packet, and shows its messages to the state machine, which may prepare for them. They
//      have no effect yet, since the batch may never be saved.
//   3. Once it is saved, the packet's first ChannelSegment names the preview instead of carrying the packet. A receiver
//      that lacks the preview reports a gap, and gets the packet again.
#pragma once

#include <absl/container/btree_map.h>

#include "replication/shard.h"
#include "replication/shard_context.h"

namespace neap::replication {

/// In a PacketPreview of Shard::send_previews(), which no segment will name.
inline constexpr uint64_t kNoPreviewId = 0;

/// The previews that a primary has received.
class PreviewBuffer {
 public:
  explicit PreviewBuffer(const ShardContext& context) : context_(context) {}

  void add_preview(const PacketPreview& preview, StateMachine& state_machine);
  void add_body(const PushedBody& pushed) { add_packet(pushed.sender, pushed.id, {{}, {pushed.body}}); }
  /// Returns `segment` with the packets and bodies that it names, or a segment that proves a gap if one of them is
  /// missing.
  ChannelSegment insert_packets(ChannelSegment segment);

 private:
  using Packets = absl::btree_map<std::pair<ShardId, uint64_t>, Message>;

  void add_packet(ShardId sender, uint64_t id, Message packet);
  std::optional<Message> take_packet(ShardId sender, uint64_t id);
  void discard_old_packets();

  const ShardContext& context_;
  /// By sender and preview id: those that have arrived since the timer started, and those of the period before.
  std::array<Packets, 2> generations_;
  Timer timer_{context_.get_platform().loop};
};

}  // namespace neap::replication
