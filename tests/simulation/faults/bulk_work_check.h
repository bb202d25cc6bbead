// Checks for the seeds whose sites have small send queues, and spend CPU time on records and bytes.
#pragma once

#include "faults/random_source.h"
#include "simulation_support/simulated_cluster.h"

namespace neap::faults {

/// Draws those limits and costs, and adds the check `send_queue`: no segment, checkpoint block or large gateway message
/// is sent while SiteLimits::max_queued_bytes of these are in its queue.
void draw_bulk_work_options(RandomSource& random, SimulatedClusterOptions& options);

/// The check `healthy_site`: pauses one site of a stable cluster in which some site restores shards slowly, and fails
/// if another site becomes suspect.
void check_slow_failover(SimulatedCluster& cluster, RandomSource& random);

}  // namespace neap::faults
