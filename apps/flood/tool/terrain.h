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
inline constexpr double kMinElevationM = -990;  // Above the common NODATA value -999.
inline constexpr double kMaxElevationM = 9000;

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
  double datum_m = 0;           ///< The elevation of bed level 0.
  std::vector<Box> wall_boxes;  ///< The cells in these that are outside the domain are walls, and not outlets.

  /// Sets the bed levels and the datum, with NaN for NODATA. NODATA that is connected to the raster's edge is outside
  /// the domain. NODATA that the domain encloses is a wall: as an outlet, it would silently drain a flood.
  void set_elevations(std::span<const double> elevations_m);
  [[nodiscard]] float get_bed_m(Cell cell) const {
    return bed_m[grid.get_raster_box().get_offset(cell.column, cell.row)];
  }
};

/// Throws if the size of the grid or of its cells is beyond the limits in docs/flood.md.
void check_grid_limits(const Grid& grid);

/// Returns the part `box` of a row-major raster, with `outside_value` beyond its edges.
std::vector<float> extract_box(const Grid& grid, std::span<const float> values, const Box& box, float outside_value);

/// Returns the row-major bed levels of `box`, which may extend beyond the raster.
std::vector<float> extract_bed(const Terrain& terrain, const Box& box);

/// Generates hills and connected valleys that descend towards the last row.
Terrain generate_terrain(const Grid& grid, uint64_t seed);

}  // namespace flood
