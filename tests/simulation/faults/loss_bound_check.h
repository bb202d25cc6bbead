#pragma once

#include "faults/invariant_monitor.h"
#include "faults/program_workload.h"
#include "faults/random_source.h"

namespace neap::faults {

/// Runs `program` in a stable cluster for longer than the loss bound, cuts the power of random sites, and restarts
/// them. The program must keep every task that it had reported one loss bound before the cut, unless an audit finds
/// a wrong result meanwhile. `program` must outlast kLossCheckBoundCount such bounds.
void check_loss_bound(SimulatedCluster& cluster, const InvariantMonitor& monitor, ProgramWorkload& programs,
                      ProgramCase program, RandomSource& random, Counters& counters);

inline constexpr int kLossCheckBoundCount = 3;

}  // namespace neap::faults
