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
  kAwaited,         ///< A task, a leave or a client waits for it.
  kUrgentCopy,      ///< A flush, or a checkpoint whose loss bound is at risk.
  kBackgroundCopy,  ///< Any other checkpoint.
};
inline constexpr size_t kTransferClassCount = 5;

enum class TransferDirection : uint8_t { kOutgoing, kIncoming };

struct TransferRequest {
  TransferDirection direction = TransferDirection::kOutgoing;
  TransferClass transfer_class = TransferClass::kAwaited;
  uint64_t peer = 0;  ///< A SiteId.
  size_t byte_count = 0;
};

/// A transfer that waits for its turn. Destroying it cancels the transfer, which is legal inside its own callback.
using PendingSend = std::shared_ptr<Callback>;

}  // namespace neap
