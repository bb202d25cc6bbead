#pragma once

#include <absl/container/flat_hash_map.h>

#include "memory/contention_tracker.h"
#include "memory/item_entries.h"
#include "memory/permission_tree.h"

namespace neap {

/// Takes requests and payloads to an item's owner or to a relay. It keeps the shard's hints, and acts as the directory.
class ItemRouter {
 public:
  ItemRouter(const ItemSpaceContext& context, ItemEntries& entries, PermissionTree& tree)
      : context_(context), entries_(entries), tree_(tree) {}

  void send_to_owner(const ItemId& id, Message payload);
  /// Starts to obtain `permission`, unless a request is under way.
  void request_permission(Item& item, Permission permission, Mobility mobility = Mobility::kNone);
  /// Ends the waits for `item` that follow a recent referral, and returns the least mobility of the others.
  Mobility refer_waiters(Item& item);
  ContentionTracker& get_contention() { return contention_; }
  /// At the owner: queues, redirects or refers a request, or delivers a payload.
  void accept_message(Item& item, const OwnerMessage& message);
  /// Counts a request towards the site's hot items.
  void count_request(const ItemId& id, std::string_view name = {});

  /// Returns the shard to which a message for the owner of `id` would go first.
  ShardId get_probable_owner(const ItemId& id);
  /// `owner` is a guess: a wrong one costs a hop.
  void set_hint(const ItemId& id, ShardId owner);
  /// At the directory, this also routes the parked messages.
  void record_owner(Item& item, ShardId owner, uint64_t move_count);
  /// Rejects every request and payload that waits for `item`.
  void mark_freed(Item& item);

  void handle_message(ShardId sender, OwnerMessage& message);
  void handle_message(ShardId sender, RelayRequest& relayed);
  void handle_message(ShardId sender, OwnerNotice& notice);
  void handle_message(ShardId sender, FreeNotice& notice);
  void handle_message(ShardId sender, ItemReferral& referral);

 private:
  void send_routed(OwnerMessage message);
  void route_message(OwnerMessage message);
  void reject_message(const OwnerMessage& message);
  /// Returns false if the requester has no parent other than this shard.
  bool send_to_relay(const ItemId& id, const PermissionRequest& request);
  /// At the owner: passes `request` to a relay if the item is hot, and returns whether it did.
  bool redirect_request(const Item& item, const PermissionRequest& request);
  /// At the owner: answers `request` with an ItemReferral if the item is contended, and returns whether it did.
  bool refer_request(const Item& item, ShardId requester, const MobileRequest& request);

  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  PermissionTree& tree_;
  ContentionTracker contention_{context_.services.platform.loop, context_.shard};
  absl::flat_hash_map<ItemId, ShardId> owner_hints_;
};

}  // namespace neap
