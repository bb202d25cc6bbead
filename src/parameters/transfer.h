// Parameters of the order in which bulk data crosses a site's link (transfer/transfer_scheduler.h).
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// The network's queue for one peer holds about this much background data, in time at the measured rate. It keeps the
/// link busy while the event loop does other work, and an urgent transfer waits no longer.
NEAP_PARAMETER(Duration, transfer_queue_time, 16ms, 4ms, 100ms);
/// The share of the link that a copy gets beside the next higher class. Two classes below, it gets the square.
NEAP_PARAMETER(double, transfer_share_per_level, 0.25, 0.125, 1);
/// However slow the link is, a class of copies starts one message in this time. That protects the loss bound.
NEAP_PARAMETER(Duration, max_transfer_gap, 1s, 100ms, 2s);
/// Late checkpoints delay a planned move for at most this long at a time. It is what remains of the loss bound when a
/// checkpoint can first be urgent.
NEAP_PARAMETER(Duration, max_move_delay, 40s, 20s, 40s);

}  // namespace neap::parameters
