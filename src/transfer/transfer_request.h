// What a protocol tells the TransferScheduler about one message of bulk data.
#pragma once

#include <memory>

#include "platform/event_loop.h"

namespace neap {

/// The classes of bulk data, from the most urgent. kTokens is sent with Priority::kBulk, and the others with
/// Priority::kBackground.
enum class TransferClass : uint8_t {
  kTokens,          ///< Channels and batches.
  kReplica,         ///< The copy of a shard that lacks a replica, or whose replica leaves.
  kAwaited,         ///< A task or a client waits for it.
  kLeaveCopy,       ///< A leaver's shards and files. As kAwaited, but it can be paused.
  kUrgentCopy,      ///< A flush, or a checkpoint whose loss bound is at risk.
  kPausableCopy,    ///< Any other planned move of a shard, or an audit's large inputs. As kUrgentCopy otherwise.
  kBackgroundCopy,  ///< Any other checkpoint.
};
inline constexpr size_t kTransferClassCount = 7;

constexpr bool is_pausable(TransferClass transfer_class) {
  return transfer_class == TransferClass::kLeaveCopy || transfer_class == TransferClass::kPausableCopy;
}

enum class TransferDirection : uint8_t { kOutgoing, kIncoming };

struct TransferRequest {
  TransferDirection direction = TransferDirection::kOutgoing;
  TransferClass transfer_class = TransferClass::kAwaited;
  uint64_t peer = 0;  ///< A SiteId.
  size_t byte_count = 0;
};

/// A transfer that waits for its turn. Destroying it cancels the transfer, which is legal inside its own callback.
using PendingSend = std::shared_ptr<Callback>;
/// The pausable classes wait while one exists.
using MovePause = std::shared_ptr<void>;

}  // namespace neap
