// Parameters of dispatch, stealing and the protocol of plans. placement.h has those of the cost model.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// A program keeps the workers for this long, since a switch changes the worker process and cools the caches.
NEAP_PARAMETER(Duration, time_slice, 50ms, 1ms, 500ms);
/// A shorter task ends before a pause would pay, and so is never backfill.
NEAP_PARAMETER(Duration, min_backfill_time, 4ms, 100us, 20ms);
/// A task of backfill is offered to other sites only after this time, which exceeds its longest pause.
NEAP_PARAMETER(Duration, backfill_retry_delay, 600ms, 500ms, 4s);
/// A replay that has found no free worker for this long runs on other sites, although its inputs must then travel.
NEAP_PARAMETER(Duration, max_replay_wait, 2s, 50ms, 8s);
/// A site with no free workers has other sites run at most this many of its replayed tasks at once.
NEAP_PARAMETER(size_t, max_remote_replayed_task_count, 8, 1, 32);
/// An attempt with no new ready frame for this long is stalled, possibly behind a replaying attempt's messages.
NEAP_PARAMETER(Duration, replay_stall_time, 200ms, 20ms, 2s);
/// A delay of a stencil that spans sites idles all of them, so it gets this many times the share of other work.
NEAP_PARAMETER(float, coupled_share_ratio, 8, 1, 64);
/// A collection with time to spare still runs one round for this many of a whole one that has none.
NEAP_PARAMETER(double, max_yield_factor, 8, 2, 64);
/// A critical load counts this fraction of a collection's rounds on top of those that remain. So large collections end
/// before small ones, and their outputs are read while the pool still computes.
NEAP_PARAMETER(double, critical_load_offset, 0.2, 0.01, 2);
/// A collection does not yield to one with over this many times its rounds.
NEAP_PARAMETER(float, max_yielding_length_ratio, 4, 1, 64);
/// An idle site probes this many victims without a pause.
NEAP_PARAMETER(uint32_t, immediate_probe_count, 3, 1, 8);
/// The pause before its next probe, which then doubles.
NEAP_PARAMETER(Duration, first_probe_backoff, 10ms, 1ms, 40ms);
/// A busy site probes at this interval, to find programs that should displace its own.
NEAP_PARAMETER(Duration, busy_probe_interval, 200ms, 20ms, 2s);
/// A site with anchors is idle for a moment in most rounds, so its backoff outlasts each wait, and ends here.
NEAP_PARAMETER(Duration, max_stencil_backoff, 80ms, 10ms, 800ms);
/// About this many sites of the pool follow the hint of a site with twice their load.
NEAP_PARAMETER(double, hint_follower_count, 32, 1, 128);
/// A program takes over busy sites from one that has this many times as many cores.
NEAP_PARAMETER(float, unfair_share_ratio, 1.25F, 1.1F, 4);
/// A shorter backlog of frames that are at their items is left to idle thieves.
NEAP_PARAMETER(Duration, min_busy_steal_time, 400ms, 10ms, 4s);
/// A site with more frames for each worker has got more than its share of a burst.
NEAP_PARAMETER(size_t, max_burst_share_count, 32, 2, 128);
/// The anchors that no plan has taken by then move with their shards.
NEAP_PARAMETER(Duration, evacuation_timeout, 250ms, 10ms, 1s);
/// A thief with under half of the load divides the intervals between plans by this.
NEAP_PARAMETER(int, light_thief_divisor, 8, 1, 32);
/// What a site offers to a further stencil while it spills. A refusal would gather the parts of leavers on a few sites.
NEAP_PARAMETER(double, spilling_core_fraction, 0.5, 0.1, 1);
/// A planner waits this long for the loads of a small pool, and then plans without the late ones.
NEAP_PARAMETER(Duration, plan_reply_timeout, 60ms, 10ms, 400ms);
/// A plan asks this many sites with no part, one for each part, and further ones for as long as they turn out to be
/// empty.
NEAP_PARAMETER(size_t, plan_candidate_count, 8, 1, 32);
/// A migration reserves the link for at most this multiple of the expected time of its bytes.
NEAP_PARAMETER(double, link_reservation_factor, 1.5, 0.5, 6);

}  // namespace neap::parameters
