#pragma once

#include "base/hash.h"
#include "base/shard_id.h"

namespace neap {

/// The name under which the body of a shared item's current value is cached, and where it is kept.
struct BodyIdentity {
  Sha256Digest digest{};
  ShardId source = kNoShard;  ///< The catalog shard that keeps the body, or kNoShard if the item's owner does.
};

}  // namespace neap
