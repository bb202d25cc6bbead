// Parameters of a shard's frames and reports.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// The delay of a passive report adds to the program's run time, so it is a small fraction of the time so far.
NEAP_PARAMETER(int, passive_delay_divisor, 64, 16, 256);
/// Bounds that delay.
NEAP_PARAMETER(Duration, max_passive_delay, 100ms, 1ms, 400ms);
/// The least such delay, for each site that the attempt has kept busy: about the coordinator's time for one report.
NEAP_PARAMETER(Duration, passive_delay_per_site, 300us, 0us, 2ms);
/// The interval between a shard's first progress reports in a small pool.
NEAP_PARAMETER(Duration, min_progress_interval, 250ms, 50ms, 1s);
/// Bounds the rate at which a coordinator gets the reports of a large pool.
NEAP_PARAMETER(Duration, progress_interval_per_site, 10ms, 1ms, 100ms);
/// A report costs about ten messages and four fsyncs, so the interval grows with the attempt's age, up to this.
NEAP_PARAMETER(Duration, steady_progress_interval, 3s, 1s, 12s);
/// The run time to fetch for in parallel: a miss that revokes other holders takes some ten round trips. Fetching frames
/// cannot be stolen.
NEAP_PARAMETER(Duration, fetch_horizon, 120ms, 1ms, 500ms);
/// A frame goes to the home of a shared item if fetching it would take over this share of its readers' run time.
NEAP_PARAMETER(double, max_shared_fetch_share, 0.125, 0.001, 1000);
/// Keyed frames that feed other anchors overtake those that do not, if they are fewer than this many levels deeper.
NEAP_PARAMETER(uint32_t, keyed_lookahead_depth, 3, 0, 16);
/// The copies for this many of the next keyed frames of each worker are fetched while earlier frames run.
NEAP_PARAMETER(size_t, keyed_prefetch_count_per_worker, 48, 0, 128);
/// Bounds the frames that fetch their items at once, for very short tasks.
NEAP_PARAMETER(size_t, max_fetch_count_per_worker, 512, 2, 2048);
/// Bounds the memory of results whose frames wait for a failover.
NEAP_PARAMETER(size_t, max_speculation_count_per_worker, 3, 1, 12);
/// A keyed frame is fused only if it takes less than SiteLimits::max_keyed_fusion_time divided by this. With 2, frames
/// of 10 ms are fused too: up to a third fewer messages, but no gain in time (journal/keyed-fusion.md).
NEAP_PARAMETER(int, fused_call_time_divisor, 8, 2, 64);
/// Interior frames get a fused task of their own from this run time on, which is about what a task costs the site.
NEAP_PARAMETER(Duration, min_interior_task_time, 1ms, 1us, 100ms);
/// Each of several workers gets this many fused tasks in a step of a stencil, so that it has one while another commits.
NEAP_PARAMETER(size_t, fused_task_count_per_step, 3, 1, 12);
/// The CPU time that a keyed frame saves by being fused. Workers that idle for longer make the fused tasks short.
NEAP_PARAMETER(Duration, fusion_gain_per_call, 200us, 1us, 100ms);
/// Divides SiteLimits::max_keyed_fusion_time for those short tasks, which then delay tokens by less than a save does.
NEAP_PARAMETER(int, idle_fusion_time_divisor, 16, 1, 64);
/// Long enough to hide the round trip to the worker. The results of a batch wait for its end.
NEAP_PARAMETER(Duration, update_batch_time, 4ms, 100us, 40ms);
/// Bounds a batch of very short updates.
NEAP_PARAMETER(size_t, max_update_batch_frame_count, 1024, 2, 1024);
/// A shorter task runs again at the owner of a contended item, since moving the item takes about 4 ms on an office
/// link.
NEAP_PARAMETER(Duration, max_repeated_update_time, 1ms, 10us, 100ms);
/// The longest time for which a move waits for other shards to acknowledge large messages.
NEAP_PARAMETER(Duration, max_shard_move_delay, 3s, 100ms, 6s);

}  // namespace neap::parameters
