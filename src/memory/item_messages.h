// The messages of the coherence protocol, which item_space.h describes. All travel on the shards' channels.
#pragma once

#include <variant>
#include <vector>

#include "base/message.h"
#include "memory/body_identity.h"
#include "memory/body_sources.h"
#include "memory/delta_set.h"

namespace neap {

/// What a shard may do with an item: kRead, kWrite (which is ownership) or one delta mode.
using Permission = AccessMode;

/// What every holder of a permission knows about the item's value.
struct ValueHeader {
  /// Random, and new with every value. A counter could repeat after a failover, with another value.
  Uid version;
  uint32_t size = 0;
  bool exists = false;
  bool is_sealed = false;
  /// A client has stored the real value, which exceeds the item size limit, in chunks. Tasks must not see this one.
  bool is_manifest = false;
  /// The item is absent because of a recovery, and may have had a value. It must not be reported as nonexistent.
  bool is_lost = false;
};

struct PermissionRequest {
  ShardId requester = kNoShard;
  Permission permission = Permission::kRead;

  bool operator==(const PermissionRequest&) const = default;
};

/// Where the frame that waits for an item may be sent instead; see contention_tracker.h.
enum class Mobility : uint8_t { kNone, kLowerShard, kAnyShard };

/// A request that the owner may answer with an ItemReferral.
struct MobileRequest {
  Permission permission = Permission::kRead;
  Mobility mobility = Mobility::kNone;
};

/// The item is contended, and stays in `home` or is on its way there. The request for `permission` has ended.
struct ItemReferral {
  ItemId item;
  Permission permission = Permission::kRead;
  ShardId home = kNoShard;
};

/// A request, or a payload of the layer above, on its way to the item's owner.
struct OwnerMessage {
  ItemId item;
  ShardId origin = kNoShard;
  bool is_forwarded = false;
  /// The directory holds the message until it knows of this many moves, since older owners have already been tried.
  uint64_t min_move_count = 0;
  std::variant<Permission, Message, MobileRequest> content;
};

/// "The sender owns the item": a registration for the directory, a hint for any other shard.
struct OwnerNotice {
  ItemId item;
  uint64_t move_count = 0;
};

/// A kSingle item no longer exists: from its last owner to the directory, and from either to requesters.
struct FreeNotice {
  ItemId item;
};

/// Asks the requester's parent in the PermissionTree for a shared permission.
struct RelayRequest {
  ItemId item;
  PermissionRequest request;
};

struct PermissionGrant {
  ItemId item;
  Permission permission = Permission::kRead;
  ValueHeader value;
  DepthMarks marks;
  Buffer small_body;
  BodySources body_sources;
  ShardId owner = kNoShard;
  bool is_relay_shared = false;  ///< A relay between the owner and the receiver serves several shards.
};

/// A read grant whose body the receiver may have in its BodyStore.
struct CacheableGrant {
  PermissionGrant grant;
  BodyIdentity identity;
};

struct OwnershipTransfer {
  ItemId item;
  ValueHeader value;
  DepthMarks marks;
  Buffer body;
  uint64_t move_count = 0;
  std::vector<PermissionRequest> queue;
  Message attachment;
};

struct Revocation {
  ItemId item;
};

struct PermissionRelease {
  ItemId item;
  DepthMarks marks;
  DeltaSet deltas;
  bool subscribes = false;  ///< Asks for a copy if the item is read next. The receiver may forget this.
};

/// Directly precedes a large PermissionRelease, which then has no marks.
struct ReleasedMarks {
  ItemId item;
  DepthMarks marks;
};

/// After a shard reset: from the owner of a named item to its directory, which becomes the owner.
struct SalvagedItem {
  ItemId item;
  ValueHeader value;
  Buffer body;
};

/// No further SalvagedItem follows.
struct SalvageEnd {};

using ItemMessage = std::variant<OwnerMessage, OwnerNotice, FreeNotice, PermissionGrant, OwnershipTransfer, Revocation,
                                 PermissionRelease, SalvagedItem, SalvageEnd, RelayRequest, ReleasedMarks,
                                 CacheableGrant, ItemReferral>;

}  // namespace neap
