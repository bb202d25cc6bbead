#pragma once

#include "memory/local_access.h"

namespace neap {

/// Grants, relays, revokes and releases shared permissions.
class PermissionSharing {
 public:
  using CopyHandler = absl::AnyInvocable<void(const Item& copy)>;

  PermissionSharing(const ItemSpaceContext& context, ItemEntries& entries, PermissionTree& tree, ItemRouter& router,
                    RoundOptimizer& rounds, LocalAccess& access, CopyHandler on_copy_received)
      : context_(context),
        entries_(entries),
        tree_(tree),
        router_(router),
        rounds_(rounds),
        access_(access),
        on_copy_received_(std::move(on_copy_received)) {}

  void grant_permission(Item& item, const PermissionRequest& request);
  void revoke_holders(Item& item);
  /// Releases the permission held, once its pins and the grants relayed from it have ended.
  void start_release(Item& item);
  /// Releases a read copy whose value is still current, and keeps its body in the BodyStore.
  void evict_copy(Item& item);
  /// Serves a scheduled item that another shard owns.
  void serve_holder(Item& item);

  void handle_message(ShardId sender, PermissionGrant& grant) { accept_grant(sender, grant, nullptr); }
  void handle_message(ShardId sender, CacheableGrant& grant) { accept_grant(sender, grant.grant, &grant.identity); }
  void handle_message(ShardId sender, Revocation& revocation);
  void handle_message(ShardId sender, PermissionRelease& release);
  void handle_message(ShardId sender, ReleasedMarks& released);

 private:
  void accept_grant(ShardId sender, PermissionGrant& grant, const BodyIdentity* identity);
  void relay_permission(Item& item, Permission permission);
  void merge_marks(Item& item, DepthMarks& released_marks);

  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  PermissionTree& tree_;
  ItemRouter& router_;
  RoundOptimizer& rounds_;
  LocalAccess& access_;
  CopyHandler on_copy_received_;
};

}  // namespace neap
