// The reset of all shards after `neap recover` has given up a durable one.
//
// The view gives each shard a reset epoch. A primary whose copy is older restarts its state machine from a batch that
// erases the channels and adds a marker record. Channel traffic from before the reset is dropped, so every channel
// starts again at index 0. The state machine finds the marker, repairs its own state, and erases all records
// whose keys start with the marker's. They hold the counts and the unacknowledged packets of the erased channels.
#pragma once

#include <map>

#include "base/message.h"
#include "base/shard_id.h"

namespace neap {

/// Unacknowledged messages with their receivers. Only a marker of disk format 5 holds them.
using DroppedMessages = std::vector<std::pair<ShardId, Message>>;

/// It was delivered if `index` is below the receiver's count for its sender.
struct DroppedPacket {
  ShardId receiver = kNoShard;
  uint64_t index = 0;
  std::vector<Message> messages;
};

/// The packets that a shard has sent and received, by peer.
struct ChannelCounts {
  uint64_t reset_view_number = 0;  ///< Of the reset after which the channels started.
  std::map<ShardId, uint64_t> sent_counts;
  std::map<ShardId, uint64_t> received_counts;
};

inline constexpr const char* kResetMarkerKey = "!reset";
inline constexpr const char* kChannelCountsKey = "!reset/counts";
inline constexpr const char* kDroppedPacketPrefix = "!reset/packet";

}  // namespace neap
