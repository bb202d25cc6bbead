// The block requests of all downloads of a site.
//
// The unanswered requests to other sites have at most SiteLimits::max_requested_block_bytes in total, plus one block
// for each source, so that a slow source cannot stop the others. A request counts until its reply arrives, even if its
// download has ended. So however often checkpoints fail and restart, they queue no more than that ahead of a catch-up.
//
// A slow request is probed. The answer to the probe follows the block on the background stream, so a request is
// repeated when it or its reply was lost, and never because the link is slow.
#pragma once

#include <list>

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

class BlockWindow {
 public:
  /// A request that has lost its last handle is not sent or repeated.
  using RequestHandle = std::shared_ptr<void>;

  explicit BlockWindow(SiteContext& context);

  /// Queues the request, unless an equal one is unanswered. It is forgotten if its source fails.
  [[nodiscard]] RequestHandle request_block(const BlockTransferKey& key);
  void handle_reply(const BlockTransferKey& key);
  /// Takes the request out of the window, and repeats it later.
  void handle_unqueued_block(const BlockTransferKey& key, uint64_t request_number);

 private:
  struct Request {
    enum class State : uint8_t { kQueued, kSent, kDeferred };

    std::weak_ptr<void> handle;
    State state = State::kQueued;
    TimePoint probe_time;
    uint64_t number = 0;  ///< Changes each time the request is sent.
  };
  using Requests = std::map<BlockTransferKey, Request>;

  void send_requests();
  void release_bytes(const BlockTransferKey& key);
  void schedule_tick();
  void handle_tick();

  SiteContext& context_;
  Requests requests_;
  std::list<Requests::iterator> queued_requests_;
  /// The bytes of the sent requests to each other site that has some, and their sum.
  std::map<SiteId, uint64_t> requested_bytes_;
  uint64_t total_requested_bytes_ = 0;
  uint64_t last_request_number_ = 0;
  Timer tick_timer_;
};

}  // namespace neap::checkpoint
