#pragma once

#include "catalog/checkpoints/checkpoint_state.h"

namespace neap {

/// Gives each lost shard that the checkpoint of `state` may refer to a successor that the program has not used, since
/// the states of two shards cannot be merged. It spreads the parts over the sites, preferring those that hold them.
/// Returns the number of shards that `view` lacks for this, and changes nothing unless that is 0.
size_t assign_successors(const View& view, const Checkpoint& checkpoint, RunCheckpointState& state);

}  // namespace neap
