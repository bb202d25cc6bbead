// Decides at which ends of its channel a river enters the terrain, and closes those.
//
// The outline drains at every low point, so a river would also leave through its upstream end. For each inflow:
//
//   1. Its *ends* are the low points of the outline that its water can reach, and that lie between banks.
//   2. An end's *reach* is the lowest line from it to the first junction, or to the other end if there is none.
//   3. An end is an outlet if its reach clearly falls towards it, and an entry if that clearly rises or an inflow is at
//      the end. "Clearly" means by more than the noise and the pools of the bed can explain.
//   4. If the river has no other way out, its only remaining end is an outlet.
//
// Any other end is an error, unless the scenario lists its outlets, or a stage's water closes it throughout. The
// decision does not depend on the discharge, so the night of a large flood brings no new refusal.
#pragma once

#include "tool/inflow_channel.h"
#include "tool/stage_water.h"

namespace flood {

/// `listed_outlets` has the cells of the key river_outlets. If there is one, the ends that neither it nor the terrain
/// makes outlets are closed. Otherwise they are an error, which gives the values that the key may have.
void close_river_entries(const Scenario& scenario, std::span<const Inflow> inflows, std::span<const Stage> stages,
                         const std::optional<std::vector<Cell>>& listed_outlets, Outline& outline);

}  // namespace flood
