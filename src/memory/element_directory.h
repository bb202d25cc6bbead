// Assigns the index blocks of an attempt's collections to directory shards.
//
// The directory shard of an element owns it until it is first written, and tracks its owner afterwards. The first
// blocks of a collection belong to the shard that created it, so a small collection involves no other. The further ones
// belong to a list of shards in turn. That list is fixed when the attempt starts, so all shards agree with no message.
#pragma once

#include <vector>

#include "task/item_id.h"

namespace neap {

struct ElementDirectory {
  static constexpr size_t kMaxShardCount = 256;
  static constexpr uint64_t kCreatorBlockCount = 4;

  /// Returns the directory shard of an item of any kind.
  ShardId find_shard(const ItemId& id) const;

  uint64_t block_size = 1;
  std::vector<ShardId> shards;  ///< If empty, a collection's creator has all its blocks.
};

}  // namespace neap
