// The reset of all shards after `neap recover` has given up a durable one.
//
// The view gives each shard a reset epoch. A primary whose copy is older restarts its state machine from a batch that
// erases the channels and adds a marker record. Channel traffic from before the reset is dropped, so every channel
// starts again at index 0. The state machine finds the marker, repairs its own state, and erases the marker.
// The marker holds the unacknowledged messages, some of which their receivers may have handled.
#pragma once

#include "base/message.h"
#include "base/shard_id.h"

namespace neap {

using DroppedMessages = std::vector<std::pair<ShardId, Message>>;  ///< With their receivers.

inline constexpr const char* kResetMarkerKey = "!reset";

}  // namespace neap
