#pragma once

#include <map>

#include "base/shard_id.h"

namespace neap {

/// One consistent cut through the shards of an attempt: see catalog/checkpoints/checkpoint_round.h.
struct CutId {
  uint64_t number = 0;     ///< Increases over all attempts of a program.
  bool is_stored = false;  ///< The cut becomes a checkpoint. Otherwise it only finds the shards with no state.
};

/// The shards that stand in for lost ones after a rollback. Handles contain shard ids and can be anywhere in a
/// program's data, so they are resolved when they are used. All other shard ids are rewritten when a checkpoint is
/// loaded.
struct ShardSuccessors {
  std::map<ShardId, ShardId> by_lost_shard;

  ShardId resolve_shard(ShardId shard) const {
    const auto entry = by_lost_shard.find(shard);
    return entry == by_lost_shard.end() ? shard : entry->second;
  }
};

/// Travels with the first message to each peer after a cut, which makes that message the marker of the channel.
struct CheckpointContext {
  CutId last_cut;
  ShardSuccessors successors;
};

}  // namespace neap
