// Parameters that decide when a shard cuts a batch.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// Further changes wait for an acknowledgement, and then share one batch.
NEAP_PARAMETER(size_t, max_batches_in_flight, 4, 1, 16);
/// Bounds the work that a crash repeats.
NEAP_PARAMETER(Duration, max_batch_age, 2s, 200ms, 4s);
/// Batches that nothing waits for carry 10 MB/s, which costs about 1% of a core at each end.
NEAP_PARAMETER(Duration, batch_interval_per_byte, 100ns, 10ns, 1us);
/// Bounds the interval that batch_interval_per_byte gives to a large batch.
NEAP_PARAMETER(Duration, max_batch_interval, 10s, 1s, 10s);
/// A crash repeats at most this fraction of the attempt's time in the shard.
NEAP_PARAMETER(int, batch_age_divisor, 4, 2, 16);
/// Four times what the primary and the backup spend together.
NEAP_PARAMETER(Duration, batch_delay_per_mutation, 8us, 1us, 64us);
/// The same for each byte of a batch.
NEAP_PARAMETER(Duration, batch_delay_per_byte, 12ns, 1ns, 100ns);
/// Bounds the sum of those delays, since messages wait for the batch.
NEAP_PARAMETER(Duration, max_batch_delay, 20ms, 1ms, 80ms);
/// Other sites wait for the grants and releases of a shard that accumulates (journal/hot-item-rounds.md).
NEAP_PARAMETER(Duration, max_accumulation_delay, 2ms, 100us, 20ms);
/// On contended cores, each step of the dilation adds this to the interval between batches.
NEAP_PARAMETER(Duration, dilated_batch_interval, 40ms, 4ms, 160ms);
/// A token is previewed if it then arrives this much sooner: about ten times the CPU time of a message.
NEAP_PARAMETER(Duration, min_preview_gain, 1ms, 10us, 100ms);
/// Tokens wait this long for others to share their batch. A batch and its packets then cost a few percent of a core.
NEAP_PARAMETER(Duration, max_token_delay, 12ms, 1ms, 48ms);
/// The tokens of one continuation wait this long to share a message.
NEAP_PARAMETER(Duration, max_join_token_delay, 100ms, 1ms, 400ms);

}  // namespace neap::parameters
