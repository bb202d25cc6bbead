#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "memory/body_exchange.h"
#include "memory/item_messages.h"
#include "memory/partial_copy.h"

namespace neap {

/// A body up to this size travels in the grant and is replicated with the copy; a larger one uses the BodyExchange.
inline constexpr uint32_t kMaxSmallBodyBytes = 4096;

/// Sending a body of this size takes about as long as opening a connection.
inline constexpr uint32_t kMaxRelayedBodyBytes = 256U << 10U;

struct Item;

/// A local party that waits for a permission on one item.
class ItemWaiter {
 public:
  virtual ~ItemWaiter() = default;

  /// The permission is usable, and may be pinned, during this call. `item` is null if it has been freed.
  virtual void handle_permission(Item* item) = 0;
  /// Ends a wait with an Item::Wait::mobility instead: the item stays in `home`.
  virtual void handle_referral(ShardId /*home*/) {}
};

/// The replicated part of a shard's entry for an item, apart from the body, the deltas and parked messages.
struct ItemState {
  bool is_owned = false;
  /// Valid at the owner and while a permission is held.
  ValueHeader value;
  DepthMarks marks;
  /// At the owner, the permission that it shares with `holders`. Elsewhere, the permission held.
  std::optional<Permission> shared_permission;
  /// While a permission is held: the owner or relay that granted it, and the owner.
  ShardId grantor = kNoShard;
  ShardId owner = kNoShard;
  /// At the directory: the shard that owned the item after `move_count` moves.
  ShardId registered_owner = kNoShard;
  uint64_t move_count = 0;
  std::vector<PermissionRequest> queue;  ///< At the owner or a relay.
  std::vector<ShardId> holders;          ///< The shards that this one has granted to, in that order.
  std::vector<ShardId> awaited_releases;
  bool is_revoked = false;  ///< The permission held is revoked or evicted, and is released as soon as possible.
};

/// All that one shard knows about one item, as its owner, its directory, a holder of a permission or a requester.
struct Item {
  struct Wait {
    ItemWaiter* waiter = nullptr;
    Permission permission = Permission::kRead;
    bool needs_existence = false;
    ByteRange range;  ///< Of a read.
    /// The waiter has reserved the item, and gets the write permission ahead of the queue.
    bool is_upgrade = false;
    /// The waiter would pin the copy held, which is already revoked, so it waits for the next one.
    bool needs_next_copy = false;
    Mobility mobility = Mobility::kNone;
  };

  /// Whether another shard may still use the shared permission.
  bool has_remote_holders() const { return !state.holders.empty() || !state.awaited_releases.empty(); }
  bool has_upgrade_wait() const { return !waits.empty() && waits.front().is_upgrade; }
  /// Whether a pin delays a request, or would overtake one.
  bool has_waiting_request() const {
    return state.is_owned ? !state.queue.empty() || has_upgrade_wait() : state.is_revoked;
  }
  /// At the directory: whether a shard reset has left the item without a known owner.
  bool awaits_salvage() const { return !state.is_owned && state.registered_owner == kNoShard; }

  ItemId id;
  ItemState state;
  Buffer body;
  /// Of the current value of a shared item, if its body is large and has been hashed.
  std::unique_ptr<BodyIdentity> identity;
  DeltaSet deltas;
  std::vector<OwnerMessage> parked_messages;  ///< At the directory, until the next owner registers.

  // The rest is soft state, which a failover discards together with the running frames.
  std::list<Wait> waits;
  std::unique_ptr<BodyExchange::Handle> body_handle;
  DigestCalculator::Handle digest_computation;  ///< At the owner, for `identity`.
  std::unique_ptr<PartialCopy> partial_copy;    ///< While the body is missing.
  uint32_t requested_permissions = 0;           ///< One bit for each permission with a request under way.
  uint32_t shared_pin_count = 0;                ///< Of the pins on ItemState::shared_permission.
  uint32_t observer_count = 0;                  ///< Transactions that keep it from being evicted or reclaimed.
  uint32_t idle_count_at_use = 0;
  bool is_write_pinned = false;
  bool is_freed = false;
  bool is_scheduled = false;
  bool has_unpacking_failed = false;  ///< The body is a packed input that is damaged.
  bool is_unused_push = false;        ///< The copy held came with no request, and has been neither read nor relayed.
  bool is_relay_shared = false;       ///< From the grant of the permission held.
  bool is_recently_used = true;       ///< Cleared by each scan for copies to evict.
  uint8_t changed_parts = 0;
  uint8_t saved_parts = 0;
};

}  // namespace neap
