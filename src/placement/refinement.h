// Moves single anchors. That corrects the rounding errors of recursive bisection, and a small imbalance without it.
#pragma once

#include "placement/cost_model.h"

namespace neap::placement {

/// Moves all anchors to `sites`, and then anchors from the one that finishes last to the others, for as long as that
/// pays. `balanced_time_s` is the finish time of a perfect division.
void refine_assignment(const CostModel& model, std::span<const uint32_t> sites, double balanced_time_s,
                       Assignment& assignment);

}  // namespace neap::placement
