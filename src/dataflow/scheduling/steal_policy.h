// Which work moves from a victim to a thief.
#pragma once

#include <span>

#include "dataflow/frames/frame_runner.h"
#include "dataflow/scheduling/dispatcher.h"
#include "dataflow/scheduling/steal_messages.h"

namespace neap {

struct SiteLoad {
  /// The run time of one frame on each anchor that has any, plus that of the other ready frames. For a stencil it is
  /// the time of one round, so sites with equal loads do not wait for each other.
  Duration time{};
  /// A thief's load must be below this for a steal to bring the two closer: `time` less about one and a half frames.
  Duration surplus_time{};
};

SiteLoad measure_load(std::span<FrameRunner* const> runners, TimePoint now);
LoadHint make_load_hint(SiteId local_site, const Dispatcher& dispatcher, TimePoint now);

/// Returns the value for StealRequest::collections.
std::vector<uint64_t> list_collections(std::span<FrameRunner* const> runners);

/// Returns the claim of the most urgent program that is running or ready in `runners`.
Urgency find_highest_urgency(std::span<FrameRunner* const> runners);

/// Returns the surplus time for each worker above which a victim evens out its load with the thief of `request`.
Duration get_min_victim_load(const StealRequest& request);

/// Sends the thief of `request` a share of the work in `runners`, and returns whether there was one worth moving. It
/// prefers frames with no data, then whole collections, then a part of a collection, since each cut between
/// neighbouring elements turns local tokens into messages.
bool share_frames(std::span<FrameRunner* const> runners, const StealRequest& request, TimePoint now,
                  uint32_t worker_count);

/// Returns a random shard of `kind` that can run frames, or kNoShard.
ShardId choose_working_shard(const View& view, ShardKind kind, uint64_t random);

}  // namespace neap
