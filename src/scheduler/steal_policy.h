// Which work moves from a victim to a thief.
#pragma once

#include "scheduler/migrator.h"
#include "scheduler/site_load.h"

namespace neap {

/// Returns the shard in which the thief of `request` takes frames of `runner`, or kNoShard.
ShardId get_receiver(const FrameRunner& runner, const StealRequest& request);

/// Returns the surplus time for each worker above which a victim evens out its load with the thief of `request`.
Duration get_min_victim_load(const StealRequest& request);

/// Sends the thief of `request` a share of the work in `runners`, and returns whether there was one worth moving. It
/// prefers frames with no data, then whole collections, then a part of a collection, since each cut between
/// neighbouring elements turns local tokens into messages.
bool share_frames(const Dispatcher& dispatcher, Migrator& migrator, SiteId thief, const StealRequest& request,
                  const EventLoop& loop);

}  // namespace neap
