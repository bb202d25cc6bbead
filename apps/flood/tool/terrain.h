// The terrain of a forecast, in the model's form.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/forecast.h"

namespace flood {

inline constexpr int kMaxSideCellCount = 100'000;

/// What output rasters copy from the terrain's file.
struct Georeference {
  std::array<double, 6> transform{};  ///< GDAL's geotransform.
  std::string projection_wkt;
  std::optional<double> nodata_value;
};

struct Terrain {
  Grid grid;
  std::vector<float> bed_m;  ///< The raster's bed levels (model/units.h), row-major.
  Georeference georeference;
};

/// Throws if the size of the grid or of its cells is beyond the limits in docs/flood.md.
void check_grid_limits(const Grid& grid);

/// Converts elevations, with NaN for NODATA, to bed levels. NODATA that is connected to the raster's edge is outside
/// the domain. NODATA that the domain encloses is a wall: as an outlet, it would silently drain a flood.
std::vector<float> convert_to_bed(const Grid& grid, std::span<const double> elevations_m);

/// Returns the row-major bed levels of `box`, which may extend beyond the raster.
std::vector<float> extract_bed(const Terrain& terrain, const Box& box);

/// Generates hills and connected valleys that descend towards the last row.
Terrain generate_terrain(const Grid& grid, uint64_t seed);

}  // namespace flood
