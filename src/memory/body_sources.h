#pragma once

#include <span>
#include <vector>

#include "base/shard_id.h"

namespace neap {

/// Where a new holder of a read copy should fetch the body, as an alternative to the owner.
struct BodySources {
  /// The number of earlier holders. A download waits for long only on one of lower rank, so no cycle lasts.
  uint32_t rank = 0;
  std::vector<ShardId> shards;  ///< In order of preference.
};

/// Returns the sources of a large body for the holder that follows `earlier_holders`, which are in grant order.
///
/// The first sources form a binary tree, so no uplink carries the body more than twice. The second ones form another,
/// and a slow download alternates between the two. The remaining sources replace those that fail.
BodySources choose_body_sources(std::span<const ShardId> earlier_holders);

}  // namespace neap
