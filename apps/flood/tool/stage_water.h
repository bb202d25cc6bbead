// The water that is connected to stage boundaries: where it starts, where it is permanent, and what keeps it in.
#pragma once

#include "tool/outline.h"
#include "tool/scenario.h"

namespace flood {

struct Stage {
  uint32_t boundary_index = 0;
  std::vector<Cell> cells;
  std::string source;  ///< The file and line of its table.
};

/// Returns the lowest and the highest level of any series within the forecast.
std::pair<double, double> find_level_range_m(const Boundary& stage, double duration_s);

/// Removes from `cells` those that the water of `stage` reaches at `level_m`.
void remove_reached_cells(const Terrain& terrain, const Stage& stage, double level_m, std::vector<Cell>& cells);

/// Returns for each face whether add_stage_water would close it even at the lowest level of a stage.
std::vector<bool> list_stage_walls(std::span<const Stage> stages, Outline outline, const Scenario& scenario);

/// Sets the scenario's permanent water, and its stage water if it `starts_at_rest`, and closes the faces beyond which a
/// stage's water continues, while it reaches them. Throws if the initial water would drain through an open face or a
/// lower stage.
void add_stage_water(std::span<const Stage> stages, bool starts_at_rest, Outline& outline, Scenario& scenario);

}  // namespace flood
