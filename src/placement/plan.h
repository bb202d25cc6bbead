// The decision of where a collection's anchors should be.
#pragma once

#include <string>

#include "parameters/placement.h"
#include "placement/snapshot.h"

namespace neap::placement {

enum class Reason : uint8_t {
  kIncomplete,    ///< A part is in another plan, or did not answer.
  kNoReceiver,    ///< No site has cores.
  kBalanced,      ///< No assignment that was tried has a clearly lower cost.
  kStallTooLong,  ///< One has, but its transfers take longer than it saves.
  kGain,
  kEvacuation,  ///< A site with anchors has no cores.
};

/// See cost_model.h for the terms. Unless the plan is accepted, the figures are of the best rejected assignment.
struct Plan {
  Reason reason = Reason::kBalanced;
  Assignment assignment;
  size_t old_part_count = 0;
  size_t new_part_count = 0;
  double old_cost = 0;
  double new_cost = 0;
  double gain_s = 0;
  double stall_s = 0;
  double long_term_gain_s = 0;

  bool is_accepted() const { return reason == Reason::kGain || reason == Reason::kEvacuation; }
};

/// Partitions the anchors among several sets of sites, and returns the plan whose long-term gain most exceeds its
/// stall. That may be rejected for now: a smaller plan in its place would postpone it again and again. `snapshot` has
/// an anchor.
Plan plan_moves(const Snapshot& snapshot, const Parameters& parameters);

/// Returns one line for the log of decisions.
std::string describe_plan(const Snapshot& snapshot, const Plan& plan);

}  // namespace neap::placement
