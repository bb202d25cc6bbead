#pragma once

#include "memory/permission_sharing.h"

namespace neap {

/// Serves an owner's queue of requests, and transfers ownership.
class ItemOwnership {
 public:
  ItemOwnership(const ItemSpaceContext& context, ItemEntries& entries, ItemRouter& router, RoundOptimizer& rounds,
                LocalAccess& access, PermissionSharing& sharing)
      : context_(context), entries_(entries), router_(router), rounds_(rounds), access_(access), sharing_(sharing) {}

  /// Serves a scheduled item that this shard owns.
  void serve_queue(Item& item);
  /// Moves an owned item to `receiver`, once the requests before it are served.
  void offer_ownership(const ItemId& id, ShardId receiver);
  /// Moves `item` at once. Needs the write permission.
  void transfer_ownership(Item& item, ShardId receiver);

  void handle_message(ShardId sender, OwnershipTransfer& transfer);

 private:
  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  ItemRouter& router_;
  RoundOptimizer& rounds_;
  LocalAccess& access_;
  PermissionSharing& sharing_;
};

}  // namespace neap
