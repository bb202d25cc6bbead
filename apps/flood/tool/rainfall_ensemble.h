// Checks that the members of all files of a rainfall grid form one complete ensemble.
#pragma once

#include <span>

#include "tool/rainfall_grid.h"

namespace flood {

/// Throws if a member repeats another, or lacks times within the forecast that another has.
void check_member_consistency(std::span<const RainfallMember> members);

/// Throws if there are fewer members than `declared_count`, or if their numbers have a gap.
void check_ensemble_completeness(std::span<const RainfallMember> members, int declared_count);

}  // namespace flood
