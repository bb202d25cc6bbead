// Parameters of the task log and its flushes.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// With the time that a flush takes, this bounds the duration of a replay beyond the attempt's slack.
NEAP_PARAMETER(double, max_replay_time_s, 8, 0.1, 40);
/// A generation's records and loans stay within this multiple of the bodies that they stand for.
NEAP_PARAMETER(size_t, max_log_ratio, 4, 1, 16);
/// The cost of a flushed byte, as a share of SiteLimits::flush_run_time_per_byte: 5 ns in the two daemons, and the rest
/// in their kernels and for the tokens that share its links.
NEAP_PARAMETER(double, flush_byte_cost_fraction, 0.2, 0.01, 1);
/// A state below this size is so cheap that it flushes at the full configured rate, however rare crashes are.
NEAP_PARAMETER(double, small_state_bytes, 1e6, 1e3, 1e7);
/// The more sites a collection needs, the likelier it is to end last, and its stall then idles the rest of the pool
/// too. So its cores count once for each site that they fill, up to this many times. A larger weight does not pay,
/// since flushes slow the whole collection too.
NEAP_PARAMETER(double, max_flush_stall_weight, 3, 1, 12);
/// A new attempt with a small share of the pool catches up a stall of this part of its remaining time.
NEAP_PARAMETER(double, stall_slack_fraction, 0.4, 0, 1);
/// A stall within an attempt's slack idles the cores of at most this many sites: those of the collection that the crash
/// has hit. The attempt's other collections go on.
NEAP_PARAMETER(double, slack_stall_site_count, 8, 0, 64);

}  // namespace neap::parameters
