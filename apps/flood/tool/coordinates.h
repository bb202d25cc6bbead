// Where the cells of a terrain are, in its own coordinate system and on the Earth.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tool/terrain.h"

namespace flood {

/// If they are geographic, x is the longitude and y the latitude.
struct Coordinates {
  double x = 0;
  double y = 0;
};

/// `column` and `row` are measured from the raster's first corner, so the centre of its first cell is at 0.5, 0.5.
Coordinates get_coordinates(const Georeference& georeference, double column, double row);

/// Returns WGS 84 degrees, or nothing if the terrain has no coordinate system that refers to the Earth.
std::optional<std::vector<Coordinates>> convert_to_degrees(const Georeference& georeference,
                                                           std::span<const Coordinates> points);

/// Returns an empty string if the terrain has none.
std::string get_coordinate_system_name(const Georeference& georeference);

/// Returns the length of a unit of the coordinates, or nothing unless the terrain has a projected system.
std::optional<double> get_coordinate_unit_m(const Georeference& georeference);

/// Returns the compass direction in which x increases, and that of y: "east" and "north", except in systems with a
/// westing and a southing.
std::array<std::string_view, 2> get_axis_directions(const Georeference& georeference);

}  // namespace flood
