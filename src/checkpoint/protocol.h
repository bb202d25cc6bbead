// The messages of Service::kCheckpoint; checkpoint_store.h describes the protocol. Any of them may be lost or repeated.
#pragma once

#include <variant>

#include "checkpoint/stored_object.h"
#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"

namespace neap::checkpoint {

/// What a holder knows about an object, besides its contents.
struct ObjectLabel {
  uint64_t number = 0;  ///< Of the checkpoint for which it was stored.
  bool is_manifest = false;
};

/// The records in which the replicas of a shard may already have an object's large buffers.
struct ReplicaRange {
  ShardId shard = kNoShard;
  std::string key_prefix;
  /// Equal for the objects of different programs whose large buffers have the same SHA-256 digests. A holder of one
  /// copies the blocks of the next from its own disk.
  std::optional<Sha256Digest> sharing_key;
};

struct StoreRequest {
  BlockId root;
  ObjectLabel label;
  ReplicaRange replica_range;
  bool is_handover = false;  ///< The sender leaves, so a site that already has the object refuses it.
  TransferClass transfer_class = TransferClass::kAwaited;  ///< It may change with each repetition.
  /// The other holders, once the sender's link is too slow to send each its own copy. They are asked first.
  std::vector<SiteId> peers = {};
};

/// An upload has ended. Until the catalog shard names the object, this is all that a holder knows of the other copies.
struct HolderNotice {
  BlockId root;
  std::vector<SiteId> holders;
};

struct StoreReply {
  /// kAwaitingBlocks is as kFetching, but the holder waits for the link and not for its disk.
  enum class State : uint8_t { kFetching, kStored, kRefused, kAwaitingBlocks };

  BlockId root;
  uint64_t number = 0;
  State state = State::kFetching;
  uint64_t finished_block_count = 0;  ///< Of all objects, since they share the holder's link and disk.
};

struct BlockRequest {
  BlockId block;
  TransferClass transfer_class = TransferClass::kAwaited;
};

struct BlockReply {
  BlockId block;
  std::optional<Buffer> contents;  ///< Empty if the sender has no intact copy.
};

/// Answered with BlockNotQueued, unless the reply to the request for `block` has yet to be sent.
struct BlockProbe {
  BlockId block;
  uint64_t request_number = 0;
};

/// No BlockReply follows unless the request is repeated.
struct BlockNotQueued {
  BlockId block;
  uint64_t request_number = 0;  ///< Of the probe that it answers. A later request is not affected.
};

/// To the primary of the program's catalog shard.
struct RetentionQuery {
  uint64_t view_number = 0;
  std::set<BlockId> roots;  ///< Of the sender's objects.
};

/// The holder keeps `retained_objects`, and the objects whose number is at least `min_open_number`.
struct RetentionReply {
  uint64_t min_open_number = UINT64_MAX;
  std::map<BlockId, std::vector<SiteId>> retained_objects;  ///< The holders of each root.
  /// If set, the reply says nothing about other objects, which a leaver may have handed over since the query.
  std::optional<std::set<BlockId>> queried_roots;
  std::set<BlockId> replaced_roots;  ///< The retained objects that a checkpoint which is being stored will replace.
  std::set<BlockId> lasting_roots;   ///< Those that no checkpoint is expected to replace.
  bool is_result = false;            ///< The program has ended, and its catalog shard can store the object again.
};

struct ManifestQuery {};

/// Names the sender's newest manifest.
struct ManifestReply {
  uint64_t number = 0;  ///< 0 if it has none.
  BlockId root;
};

/// Asks for the newest manifests of all programs whose home is `shard`.
struct ShardManifestQuery {
  ShardId shard = kNoShard;
  uint64_t view_number = 0;
};

struct ShardManifestReply {
  ShardId shard = kNoShard;
  std::map<Uid, ManifestReply> manifests;
};

/// To a former primary of `shard`: see detached_parts.h.
struct PartQuery {
  ShardId shard = kNoShard;
  uint64_t number = 0;
};

/// Sent only once the upload has ended, or if there is none.
struct PartReply {
  ShardId shard = kNoShard;
  uint64_t number = 0;
  std::optional<StoredObject> part;
  uint64_t byte_count = 0;
};

using Payload = std::variant<StoreRequest, StoreReply, BlockRequest, BlockReply, RetentionQuery, RetentionReply,
                             ManifestQuery, ManifestReply, BlockProbe, BlockNotQueued, ShardManifestQuery,
                             ShardManifestReply, HolderNotice, PartQuery, PartReply>;

struct Envelope {
  Uid program;
  Payload payload;
};

}  // namespace neap::checkpoint
