// The block requests of all downloads of a site.
//
// Each request waits for the TransferScheduler, and counts against its budget until the reply arrives, even if its
// download has ended. So however often checkpoints fail and restart, they queue no more than that ahead of a catch-up.
//
// A slow request is probed. The answer to the probe follows the block on the background stream, so a request is
// repeated when it or its reply was lost, and never because the link is slow.
#pragma once

#include "checkpoint/protocol.h"

namespace neap::checkpoint {

struct SiteContext;

/// A block of a program, and the other site of its transfer.
struct BlockTransferKey {
  SiteId peer = kNoSite;
  Uid program;
  BlockId block;

  auto operator<=>(const BlockTransferKey&) const = default;
};

class BlockRequester {
 public:
  /// A request that has lost its last handle is not sent or repeated.
  using RequestHandle = std::shared_ptr<void>;

  explicit BlockRequester(SiteContext& context);

  /// Queues the request, unless an equal one is unanswered. It is forgotten if its source fails.
  [[nodiscard]] RequestHandle request_block(const BlockTransferKey& key, TransferClass transfer_class);
  void handle_reply(const BlockTransferKey& key);
  /// Repeats the request, unless it has been sent again since `request_number`.
  void handle_unqueued_block(const BlockTransferKey& key, uint64_t request_number);

 private:
  struct Request {
    std::weak_ptr<void> handle;
    TransferClass transfer_class = TransferClass::kAwaited;
    PendingSend transfer;
    uint64_t number = 0;  ///< Changes each time the request is sent, and is 0 while it waits for that.
    TimePoint probe_time;
  };
  using Requests = std::map<BlockTransferKey, Request>;

  void schedule_request(Requests::iterator entry);
  void schedule_tick();
  void handle_tick();

  SiteContext& context_;
  Requests requests_;
  uint64_t last_request_number_ = 0;
  Timer tick_timer_;
};

}  // namespace neap::checkpoint
