// Where an inflow's water enters, and the outline beside it.
#pragma once

#include "tool/outline.h"

namespace flood {

/// A depression of a cross-section is a channel if both of its banks are this high.
inline constexpr float kMinBankHeightM = 2 * kBedNoiseM;
/// A river does not reach terrain that is higher above its bed.
inline constexpr float kMaxFloodHeightM = 5;
/// In cells.
inline constexpr int kAdjacentDistance = 8;

/// Returns the cells of `path` that receive water, in the order of Boundary::min_discharges_m3_per_s, which it sets.
/// The channel around the lowest cell fills as if the flow were critical, which is the lowest level that it can have.
/// So no water is placed on a bank that the river would not reach. Throws if it is ambiguous which channel is meant.
std::vector<Cell> select_inflow_cells(const Terrain& terrain, std::span<const Cell> path, const std::string& source,
                                      Boundary& inflow);

struct Inflow {
  uint32_t boundary_index = 0;
  Cell lowest_cell;
  Box box;             ///< Contains its cells.
  std::string source;  ///< The file and line of its table.
};

/// A slope this small may be the noise of a bed that is level or rises.
inline bool is_falling_clearly(const OutlineFace& face) { return face.terrain_slope > kAssumedOutletSlope; }

/// Closes the level and rising faces beside `inflow` if its water has a distant way out, as on a plain with no channel.
/// `is_outlet` has an element for each face, and keeps it open.
void close_adjacent_faces(const Terrain& terrain, const Inflow& inflow, const std::vector<bool>& is_outlet,
                          Outline& outline);

/// Returns an open face beside the inflow that its water can reach, or null.
const OutlineFace* find_adjacent_outlet(const Boundary& inflow, Outline& outline);

}  // namespace flood
