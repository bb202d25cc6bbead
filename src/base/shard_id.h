#pragma once

#include <cstdint>

#include "base/hash.h"

namespace neap {

/// Shard ids are never reused. A shard keeps its id when its replicas move to other sites.
using ShardId = uint32_t;
inline constexpr ShardId kNoShard = 0;

/// Shards 1 to kCatalogShardCount are created with the cluster and are never lost.
inline constexpr ShardId kCatalogShardCount = 32;

/// Returns the catalog shard for a program id or the hash of a name.
constexpr ShardId get_catalog_shard(const Uid& id) { return 1 + static_cast<ShardId>(id.low % kCatalogShardCount); }

}  // namespace neap
