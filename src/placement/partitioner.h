// Partitions a collection among given sites by recursive bisection.
//
// Each step divides the sites into two groups of adjacent parts, and moves the boundary between the groups until each
// has its share of the work. It starts from where the anchors are, so a balanced partition stays, an unbalanced one
// changes little, and a collection on one site is cut into compact parts.
#pragma once

#include "placement/cost_model.h"

namespace neap::placement {

/// Returns an assignment that uses only `sites`, all of which have cores.
Assignment partition_anchors(const CostModel& model, std::span<const uint32_t> sites);

}  // namespace neap::placement
