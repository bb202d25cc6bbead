#pragma once

#include <span>

#include "dataflow/frame_runner.h"
#include "dataflow/steal_messages.h"

namespace neap {

/// Sends the thief of `request` a share of the frames that wait in `runners`, and returns whether there was one worth
/// moving. It prefers frames with no data, then whole collections, then one end of a collection, since each cut between
/// neighbouring elements turns local tokens into messages.
bool share_frames(std::span<FrameRunner* const> runners, const StealRequest& request, TimePoint now,
                  uint32_t worker_count);

/// Returns a random shard of `kind` that can run frames, or kNoShard.
ShardId choose_working_shard(const View& view, ShardKind kind, uint64_t random);

}  // namespace neap
