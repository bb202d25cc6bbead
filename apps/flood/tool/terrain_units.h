// Conversion of a raster's units to metres. Where a unit is in doubt, these functions throw and name the remedy.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>

#include "model/forecast.h"

class OGRSpatialReference;

namespace flood {

enum class Unit : uint8_t { kMetre, kFoot, kUsSurveyFoot, kDegree };

/// The units that a scenario states.
struct TerrainUnits {
  std::optional<Unit> horizontal;
  std::optional<Unit> vertical;
};

/// Accepts the usual spellings, such as "metre", "meters", "ft" and "US survey foot".
std::optional<Unit> parse_unit(const std::string& name);
/// For a unit of length.
double get_metres_per_unit(Unit unit);

/// Returns the grid of a raster with GDAL's geotransform `transform`. `reference_system` may be null.
Grid measure_grid(int column_count, int row_count, const std::array<double, 6>& transform,
                  const OGRSpatialReference* reference_system, const TerrainUnits& units);

/// `band_unit` is the unit that the raster's band declares, or is empty.
double get_metres_per_vertical_unit(const std::string& band_unit, const OGRSpatialReference* reference_system,
                                    const TerrainUnits& units);

}  // namespace flood
