#include "memory/body_sources.h"

#include <algorithm>

namespace neap {

BodySources choose_body_sources(std::span<const ShardId> earlier_holders) {
  BodySources sources{.rank = static_cast<uint32_t>(earlier_holders.size())};
  // The owner has position 0 and one child: it is usually the source of many other bodies as well.
  const int64_t position = std::ssize(earlier_holders) + 1;
  // Siblings have different substitutes, or the failure of their parent would leave one holder with four children.
  const int64_t substitute_position = position / 2 + (position % 2 == 0 ? -1 : 1);
  for (const int64_t source_position : {position / 2, substitute_position, position / 4, position - 1}) {
    if (source_position == position || source_position == 0) {
      continue;
    }
    const ShardId shard = earlier_holders[source_position - 1];
    if (std::ranges::count(sources.shards, shard) == 0) {
      sources.shards.push_back(shard);
    }
  }
  return sources;
}

}  // namespace neap
