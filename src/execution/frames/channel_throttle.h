#pragma once

#include <set>

#include "replication/shard.h"

namespace neap {

/// Backpressure for one attempt: it starts no task while a channel that it has filled is still full.
///
/// This cannot deadlock, because a shard consumes its channels whether or not it runs frames, and a replay is never
/// throttled. Attempts that do not send on the full channel are not affected.
class ChannelThrottle {
 public:
  explicit ChannelThrottle(Shard& shard) : shard_(shard) {}

  void send_message(ShardId receiver, Message message) {
    shard_.send_message(receiver, std::move(message));
    if (shard_.is_channel_full(receiver)) {
      full_receivers_.insert(receiver);
    }
  }

  bool is_throttled() {
    std::erase_if(full_receivers_, [this](ShardId receiver) { return !shard_.is_channel_full(receiver); });
    return !full_receivers_.empty();
  }

 private:
  Shard& shard_;
  std::set<ShardId> full_receivers_;
};

}  // namespace neap
