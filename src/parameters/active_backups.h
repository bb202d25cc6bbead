// Parameters of active backups.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// The work that a backup may have yet to repeat, as the time that it takes on the primary's workers. It bounds the
/// stall after a failover. With a longer one the primary also pauses for longer, and its neighbours wait for tokens.
NEAP_PARAMETER(Duration, max_backup_lag, 500ms, 10ms, 4s);
/// The same for a new follower. A primary that has half of its site works for twice as long while the follower copies
/// its state. Checkpoints, and the leaves that wait for them, are delayed until the follower has caught up.
NEAP_PARAMETER(Duration, max_repair_lag, 4s, 100ms, 20s);
/// After a repair the limit falls by this many seconds in each second, so the primary slows down without stopping.
NEAP_PARAMETER(double, lag_recovery_rate, 0.3, 0.05, 1);
/// Bounds the records and the inputs that a shard's log retains for a lagging backup.
NEAP_PARAMETER(size_t, max_unconfirmed_log_bytes, 512 * kMebibyte, kMebibyte, kGibibyte);
/// The age at which a generation of the log is closed. A new backup repeats this much more than the lag, and each
/// generation costs a small record for each live body.
NEAP_PARAMETER(Duration, confirmed_generation_age, 1s, 20ms, 10s);
/// A site publishes another speed class only after its estimate has differed for this long. Other load on a machine
/// often lasts for seconds, and a new class may make the ring copy two shards.
NEAP_PARAMETER(Duration, min_speed_class_time, 60s, 10ms, 10min);
/// A confirmation waits this long for the receipt of a batch, and then gets a message of its own.
NEAP_PARAMETER(Duration, max_confirmation_delay, 50ms, 1ms, 200ms);

}  // namespace neap::parameters
