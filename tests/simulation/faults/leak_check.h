#pragma once

#include "simulation_support/simulated_cluster.h"

namespace neap::faults {

/// Runs a healthy cluster from which all programs and named items have been removed. Fails the check "no_leak" unless
/// it reclaims every frame, item, request, channel message and surplus replica, and "quiescence" unless it then stops
/// saving batches and changing views.
void check_reclamation(SimulatedCluster& cluster);

/// As check_reclamation(), but returns false instead of failing.
bool wait_for_reclamation(SimulatedCluster& cluster);

}  // namespace neap::faults
