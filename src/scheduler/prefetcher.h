#pragma once

#include "scheduler/local_parts.h"
#include "scheduler/steal_messages.h"

namespace neap {

/// Lets the receivers of a plan fetch the module and their anchors' inputs while the collection still runs. It has the
/// receivers' side and the planner's side of that step; see plan_messages.h.
class Prefetcher {
 public:
  Prefetcher(Platform& platform, Messenger& messenger, const Dispatcher& dispatcher, const LocalParts& parts)
      : platform_(platform), messenger_(messenger), dispatcher_(dispatcher), parts_(parts) {}

  /// Does this site's share of `order`, as a sender and as a receiver.
  void start_prefetch(SiteId planner, const TransferOrder& order);
  void cancel_prefetch(const CollectionId& collection) { prefetches_.erase(collection); }
  /// Call it after each arrival of an attempt or of an item.
  void advance_prefetches();

  /// Sends `start` to `participants` once `receivers` have all sent a PrefetchEnd, or after `timeout`.
  void await_receivers(const TransferStart& start, std::set<SiteId> receivers, std::vector<SiteId> participants,
                       Duration timeout);
  void handle_end(SiteId receiver, const PrefetchEnd& end);

 private:
  struct Prefetch {
    uint64_t plan_id = 0;
    SiteId planner = kNoSite;
    ShardId shard = kNoShard;
    std::vector<ItemId> unrequested_inputs;
  };

  struct Barrier {
    explicit Barrier(EventLoop& loop) : timer(loop) {}

    TransferStart start;
    std::set<SiteId> receivers;
    std::vector<SiteId> participants;
    Timer timer;
  };

  void send_start(uint64_t plan_id);

  Platform& platform_;
  Messenger& messenger_;
  const Dispatcher& dispatcher_;
  const LocalParts& parts_;
  std::map<CollectionId, Prefetch> prefetches_;
  std::map<uint64_t, Barrier> barriers_;  ///< By plan id.
};

}  // namespace neap
