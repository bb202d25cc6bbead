// Where the channel of an inflow leads, and in which direction its river runs.
#pragma once

#include "tool/outline.h"
#include "tool/stage_water.h"

namespace flood {

/// Each end is the OutlineFace::low_point_index of a section. The lowest of a side is first.
struct RiverEnds {
  std::vector<size_t> upstream;
  std::vector<size_t> downstream;
  /// The upstream ends of the channels that join this one downstream of the inflow.
  std::vector<size_t> confluent;
  /// The upstream ends that are lower than an inflow on a tributary.
  std::vector<size_t> below_tributary;
  /// Each is either such an end or the outlet of a distributary.
  std::vector<size_t> undetermined;
};

/// Returns no ends unless `inflow_cell` lies between banks, and its channel has an open face or a stage on both sides
/// of it. Throws if the terrain does not determine which side is upstream. `source` starts the message.
RiverEnds find_river_ends(const Terrain& terrain, Cell inflow_cell, std::span<const Cell> all_inflow_cells,
                          std::span<const Stage> stages, Outline& outline, const std::string& source);

/// Returns the section through which the channel of an inflow on the outline drains, if it has only one open end beyond
/// the inflow's vicinity.
std::optional<size_t> find_only_outlet(const Terrain& terrain, Cell inflow_cell, std::span<const Stage> stages,
                                       Outline& outline);

/// The reach of a channel from its last junction to the outline.
struct TerminalReach {
  enum class Slope : uint8_t {
    kSteadilyRising,
    kRising,
    kPossiblyFalling,
    kSteadilyFalling,  ///< But so short and shallow that it may be one side of an undulation.
    kCertainlyFalling
  };

  size_t low_point_index = 0;
  Slope slope = Slope::kRising;  ///< Towards the outline.
};

/// Returns the terminal reaches of the channel of `inflow_cell` that have a trend, except for that of its main outlet.
/// Returns none if the channel has no junction.
std::vector<TerminalReach> list_terminal_reaches(const Terrain& terrain, Cell inflow_cell,
                                                 std::span<const Stage> stages, std::span<const OutlineFace> faces);

/// Returns whether water at `level_m` in `cell` is confined to the cell's vicinity, as in a pit and unlike in a
/// channel.
bool is_closed_depression(const Terrain& terrain, Cell cell, float level_m);

}  // namespace flood
