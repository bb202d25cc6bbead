// Parameters of the queue of programs in each catalog shard. journal/program-queue.md has the measurements.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// A project's slots over all catalog shards. Above 1, the shards that still have a queue fill the pool when others
/// have none.
NEAP_PARAMETER(double, program_slots_per_worker, 2, 0.25, 64);
/// So few open programs of a project in one shard all run. Otherwise chance would queue some in a pool that has only a
/// few dozen.
NEAP_PARAMETER(size_t, max_unqueued_program_count, 4, 2, 1024);
/// A project that has started no program for this long, times the number of its running ones, starts a further one.
NEAP_PARAMETER(Duration, max_admission_interval, 5min, 1s, 10min);

}  // namespace neap::parameters
