// The cells that a boundary or a gauge names in the terrain's coordinates.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "model/features.h"
#include "tool/terrain.h"
#include "tool/toml_reader.h"

namespace flood {

struct Location {
  std::vector<Cell> cells;  ///< Distinct, in the domain, and in their order along a line. There is at least one.
  /// For a line, the faces along it. Discharge is positive if the line runs from the left bank to the right bank.
  std::vector<Probe> section;
  /// Of an edge: the outermost cells that are too far from it to be in `cells`.
  std::vector<Cell> omitted_cells;
  bool is_behind_nodata = false;  ///< Of an edge: whether the domain touches it nowhere.
};

/// Reads whichever of the keys `point`, `line` and `edge` the table has.
Location read_location(const TomlReader& reader, const Terrain& terrain);

/// Returns the cells of the array of points `key`, or nothing if the key is absent.
std::optional<std::vector<Cell>> read_points(const TomlReader& reader, std::string_view key, const Terrain& terrain);

/// Returns the centre of a cell as a point of a scenario.
std::string format_point(const Terrain& terrain, Cell cell);
/// Returns the coordinates, the row and the column of a cell, for a message.
std::string describe_cell(const Terrain& terrain, Cell cell);

/// Returns the raster's outermost cells on the side `name`, such as "west", or the cells `distance` beyond them.
std::optional<Box> find_edge(const Terrain& terrain, std::string_view name, int distance = 0);
/// Returns the domain's outermost cells along the valid edge `name`. They follow the terrain behind a NODATA border, or
/// behind the narrow wedge that a reprojection leaves.
Location trace_edge(const Terrain& terrain, std::string_view name);
/// Returns the direction that leaves the raster through the valid edge `name`.
Cell get_edge_normal(const Terrain& terrain, std::string_view name);
inline constexpr std::array<std::string_view, 4> kEdgeNames = {"west", "east", "north", "south"};
inline constexpr std::string_view kEdgeSyntax = R"("west", "east", "north" or "south")";

}  // namespace flood
