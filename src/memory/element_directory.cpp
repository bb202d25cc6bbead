#include "memory/element_directory.h"

#include <bit>

namespace neap {

ShardId ElementDirectory::find_shard(const ItemId& id) const {
  if (shards.empty() || id.kind != ItemKind::kElement || id.index < kCreatorBlockCount * block_size) {
    return id.directory_shard;
  }
  // Blocks grow with the index, so that a shard's reclaimed elements form a logarithmic number of ranges.
  const uint64_t block_index = id.index / std::max(block_size, std::bit_floor(id.index) / kMaxShardCount);
  return shards[(id.low % shards.size() + block_index) % shards.size()];
}

}  // namespace neap
