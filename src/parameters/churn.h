// Parameters of drains: see evacuation.h, drain_detector.h and memory_budget.h in membership.
#pragma once

#include "parameters/parameter.h"

namespace neap::parameters {

/// A site that is expected to leave within this time gets no new replica, and no evacuation begins earlier. It is twice
/// the time in which five servers receive three copies of 60 GB.
NEAP_PARAMETER(Duration, drain_horizon, 10min, 10s, 1h);
/// An evacuation is planned to end this long before the scheduled leave. Its checkpoint files move in that time.
NEAP_PARAMETER(Duration, evacuation_margin, 20s, 1s, 2min);
/// The share of the receivers' links on which an evacuation counts. The rest is for checkpoint files, for running
/// programs, and for the error of the shards' sizes in the view.
NEAP_PARAMETER(double, evacuation_link_share, 0.33, 0.05, 1.0);
/// A plan starts no part on a site that is expected to leave sooner. After its evacuation margin, the part would not
/// run for long enough to pay for two transfers.
NEAP_PARAMETER(Duration, min_part_stay, 60s, 0s, 10min);
/// An unannounced drain is evident once this share of the desktops has left. A lower value saves copies if all leave,
/// and overloads the always-on sites if the others stay (journal/announced-drain.md).
NEAP_PARAMETER(double, drain_evidence_share, 0.5, 0.1, 1.0);
/// The share of the memory caps that the replicas of running programs may fill after a drain.
NEAP_PARAMETER(double, program_memory_share, 0.75, 0.25, 1.0);
/// A program that commits no task for this long may be waiting for a suspended one, which then resumes.
NEAP_PARAMETER(Duration, min_program_wait, 10min, 30s, 1h);

}  // namespace neap::parameters
