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
  /// Returns false if the first request has to wait, or if there is none.
  bool serve_next_request(Item& item);
  /// Starts to revoke the shared permission, and returns whether no holder and no pin is left.
  bool try_revocation(Item& item);
  /// Grants a copy of a named item to its directory while earlier requests wait for other readers.
  void serve_directory_read(Item& item);

  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  ItemRouter& router_;
  RoundOptimizer& rounds_;
  LocalAccess& access_;
  PermissionSharing& sharing_;
};

}  // namespace neap
