#include "tool/grid_geometry.h"

#include <gdal_alg.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/units.h"
#include "tool/error.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

/// Of the interpolation of the projection.
constexpr double kMaxErrorCells = 1e-3;
/// A narrower gap between two cells is a rounding error of their coordinates.
constexpr double kMaxGapCells = 0.02;

/// `period` is 360 for longitudes, and otherwise infinite.
std::optional<int> find_cell_index(const GridAxis& axis, double coordinate, double period) {
  const double start = axis.front().lower;
  coordinate -= std::isfinite(period) ? period * std::floor((coordinate - start) / period) : 0;
  if (!(coordinate >= start)) {
    return std::nullopt;
  }
  const auto next = std::ranges::upper_bound(axis, coordinate, {}, &CellBounds::lower);
  const CellBounds& cell = *std::prev(next);
  const double gap = (next == axis.end() ? start + period : next->lower) - cell.upper;
  if (coordinate >= cell.upper && gap > kMaxGapCells * cell.get_width()) {
    return std::nullopt;
  }
  return static_cast<int>(next - axis.begin()) - 1;
}

/// Is true if the grid is unlikely to cover a terrain in another system by chance: it is small for its distance from
/// the origin, or it is about as large as the terrain.
bool is_coverage_conclusive(const GridGeometry& grid, const Grid& terrain, const std::array<double, 6>& transform) {
  const CellBounds x = get_extent(grid.columns);
  const CellBounds y = get_extent(grid.rows);
  const double distance = std::hypot(std::midpoint(x.lower, x.upper), std::midpoint(y.lower, y.upper));
  return std::max(x.get_width(), y.get_width()) <= distance / 4 ||
         (x.get_width() <= 2 * terrain.column_count * std::abs(transform[1]) &&
          y.get_width() <= 2 * terrain.row_count * std::abs(transform[5]));
}

/// Returns the terrain's georeference. If the result has no projection, its coordinates are those of the grid.
Georeference match_georeference(const GridGeometry& grid, const Terrain& terrain) {
  Georeference result = terrain.georeference;
  const bool terrain_has_system = !result.projection_wkt.empty();
  const bool grid_has_system = !grid.reference_system.IsEmpty();
  double metres_per_unit = terrain.grid.cell_height_m / std::abs(result.transform[5]);
  const bool is_in_degrees = metres_per_unit > 100'000;
  if (grid_has_system && (terrain_has_system || is_in_degrees)) {
    result.projection_wkt = terrain_has_system ? result.projection_wkt : SRS_WKT_WGS84_LAT_LONG;
    return result;
  }
  if (terrain_has_system) {
    metres_per_unit = OGRSpatialReference(std::exchange(result.projection_wkt, "").c_str()).GetLinearUnits();
  }
  if (grid_has_system || grid.is_in_metres) {
    for (double& term : result.transform) {
      term *= metres_per_unit / (grid_has_system ? grid.reference_system.GetLinearUnits() : 1);
    }
  }
  const bool units_differ = is_in_degrees ? grid.is_in_metres : grid.reference_system.IsGeographic() != 0;
  if (units_differ ||
      (grid_has_system != terrain_has_system && !is_coverage_conclusive(grid, terrain.grid, result.transform))) {
    throw_error("the {} has no projection, and its coordinates do not clearly agree with those of the {}; {}",
                grid_has_system ? "terrain" : "grid", grid_has_system ? "grid" : "terrain",
                grid_has_system ? "assign one with gdal_translate -a_srs" : "give the variable a CF grid_mapping");
  }
  return result;
}

}  // namespace

GridAxis make_even_axis(double lower, double cell_width, int cell_count) {
  GridAxis axis(cell_count);
  for (int index = 0; index < cell_count; ++index) {
    axis[index] = {lower + index * cell_width, lower + (index + 1) * cell_width};
  }
  return axis;
}

CellBounds get_extent(const GridAxis& axis) { return {axis.front().lower, axis.back().upper}; }

std::vector<Cell> locate_terrain_cells(const GridGeometry& grid, const Terrain& terrain) {
  const Georeference source = match_georeference(grid, terrain);
  // The transformer's output, and so its error bound, is in units of the smallest cell.
  const double unit_x = std::ranges::min(grid.columns, {}, &CellBounds::get_width).get_width();
  const double unit_y = std::ranges::min(grid.rows, {}, &CellBounds::get_width).get_width();
  const double west = grid.columns.front().lower;
  const std::array<double, 6> transform = {west, unit_x, 0, 0, 0, -unit_y};
  const std::unique_ptr<void, void (*)(void*)> exact(
      GDALCreateGenImgProjTransformer3(source.projection_wkt.c_str(), source.transform.data(),
                                       format_wkt(grid.reference_system).c_str(), transform.data()),
      GDALDestroyTransformer);
  check_gdal(exact != nullptr);
  const std::unique_ptr<void, void (*)(void*)> transformer(
      GDALCreateApproxTransformer(GDALGenImgProjTransform, exact.get(), kMaxErrorCells), GDALDestroyTransformer);
  const double period = grid.reference_system.IsGeographic() != 0 ? 360 : INFINITY;

  const int width = terrain.grid.column_count;
  std::vector<Cell> cells(terrain.bed_m.size());
  for (int row = 0; row < terrain.grid.row_count; ++row) {
    std::vector<double> x(width);
    std::iota(x.begin(), x.end(), 0.5);
    std::vector<double> y(width, row + 0.5);
    std::vector<double> z(width);
    std::vector<int> successes(width);
    GDALApproxTransform(transformer.get(), FALSE, width, x.data(), y.data(), z.data(), successes.data());
    for (int column = 0; column < width; ++column) {
      if (!is_domain_bed(terrain.get_bed_m({column, row}))) {
        continue;
      }
      const std::optional<int> grid_column = find_cell_index(grid.columns, west + x[column] * unit_x, period);
      const std::optional<int> grid_row = find_cell_index(grid.rows, y[column] * unit_y, INFINITY);
      if (successes[column] == 0 || !grid_column || !grid_row) {
        throw_error(
            "the grid does not cover row {}, column {} of the terrain; check the extent and the projection of both "
            "with gdalinfo",
            row + 1, column + 1);
      }
      cells[terrain.grid.get_raster_box().get_offset(column, row)] = {*grid_column, *grid_row};
    }
  }
  return cells;
}

}  // namespace flood
