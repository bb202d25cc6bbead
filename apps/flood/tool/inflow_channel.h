// Where an inflow's water enters, and what keeps it from leaving upstream.
#pragma once

#include "tool/river_course.h"

namespace flood {

/// Returns the cells of `path` that receive water, in the order of Boundary::min_discharges_m3_per_s, which it sets.
/// The channel around the lowest cell fills as if the flow were critical, which is the lowest level that it can have.
/// So no water is placed on a bank that the river would not reach. Throws if it is ambiguous which channel is meant.
std::vector<Cell> select_inflow_cells(const Terrain& terrain, std::span<const Cell> path, const std::string& source,
                                      Boundary& inflow);

struct Inflow {
  uint32_t boundary_index = 0;
  Cell lowest_cell;
  std::string source;  ///< The file and line of its table.
};

/// Closes the low points of the outline through which the rivers of `inflows` enter. `boundaries` has all stages.
/// Throws if the terrain does not determine the direction of a river.
void close_river_entries(const Terrain& terrain, std::span<const Inflow> inflows, std::span<const Boundary> boundaries,
                         std::span<const Stage> stages, Outline& outline);

/// Returns an open face beside the inflow that its water can reach, or null.
const OutlineFace* find_adjacent_outlet(const Boundary& inflow, Outline& outline);

}  // namespace flood
