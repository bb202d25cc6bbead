// Parameters of contended items; see memory/contention_tracker.h and execution/frames/contention_policy.h.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// The time constant of an item's change count. It spans several moves of an item between shards with slow disks.
NEAP_PARAMETER(Duration, contention_window, 500ms, 10ms, 10s);
/// With this many changes and moves in a window, an item stays at its owner. One handover counts as two.
NEAP_PARAMETER(double, min_contended_change_count, 3.5, 0.5, 14);
/// With this many, an item changes more often than it could move, so its writers are not stolen. Slow saves lower it.
NEAP_PARAMETER(double, min_saturated_change_count, 50, 1, 200);
/// A shard sends further frames after a referred one for this long, before it asks the owner again.
NEAP_PARAMETER(Duration, referral_lifetime, 100ms, 1ms, 1s);
/// A frame that keeps coming back to a shard, as thieves take it from its home, then fetches the item.
NEAP_PARAMETER(uint32_t, max_referral_count, 4, 1, 16);
/// A longer task fetches a contended item. The move, about 4 ms on an office link, then at most halves the item's rate.
NEAP_PARAMETER(Duration, max_referred_task_time, 4ms, 100us, 1s);
/// A frame fetches a contended item if it would otherwise take more bytes along.
NEAP_PARAMETER(size_t, max_referred_frame_bytes, 256 * kKibibyte, kKibibyte, 16 * kMebibyte);
/// After its last referral, a shard keeps the writers of saturated items from thieves for this long.
NEAP_PARAMETER(Duration, referral_retention_time, 2s, 10ms, 10s);

}  // namespace neap::parameters
