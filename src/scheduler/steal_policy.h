// Which work moves from a victim to a thief.
#pragma once

#include "scheduler/site_load.h"

namespace neap {

/// Returns the surplus time for each worker above which a victim evens out its load with the thief of `request`.
Duration get_min_victim_load(const StealRequest& request);

/// Returns whether the backlog of `runner` has waited, or will wait, for longer than a move over `round_trip` takes.
bool outlasts_distant_move(const FrameRunner& runner, Duration round_trip, TimePoint now, uint32_t worker_count);

/// Sends the thief of `request` a share of the frames that have no anchor, and returns whether one was worth moving.
bool share_frames(const Dispatcher& dispatcher, SiteId thief, const StealRequest& request, TimePoint now);

/// Sends an idle thief the oldest frame of `runner` that has no anchor, and returns whether one would end sooner there.
/// A task's run time is shorter by `saved_time` on the thief.
bool forward_frame(FrameRunner& runner, SiteId thief, const StealRequest& request, Duration saved_time);

}  // namespace neap
