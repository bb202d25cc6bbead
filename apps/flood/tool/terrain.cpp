#include "tool/terrain.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "model/random.h"
#include "model/units.h"
#include "tool/error.h"

namespace flood {
namespace {

constexpr int64_t kMaxCellCount = int64_t{1} << 28;
constexpr double kMinCellSizeM = 0.05;
constexpr double kMaxCellSizeM = 5000;

/// Flood fill from the raster's edge. It crosses diagonals, so that the notches of a ragged outline are outside too.
void mark_outside_cells(const Grid& grid, std::vector<float>& bed_m) {
  const Box raster = grid.get_raster_box();
  std::vector<Box> pending = {{raster.columns, {0, 1}},
                              {raster.columns, {grid.row_count - 1, grid.row_count}},
                              {{0, 1}, raster.rows},
                              {{grid.column_count - 1, grid.column_count}, raster.rows}};
  while (!pending.empty()) {
    const Box box = intersect(pending.back(), raster);
    pending.pop_back();
    for (int row = box.rows.begin; row < box.rows.end; ++row) {
      for (int column = box.columns.begin; column < box.columns.end; ++column) {
        if (float& cell = bed_m[raster.get_offset(column, row)]; cell == kWallBed) {
          cell = kOutsideBed;
          pending.push_back({{column - 1, column + 2}, {row - 1, row + 2}});
        }
      }
    }
  }
}

double apply_smoothstep(double fraction) { return fraction * fraction * (3 - 2 * fraction); }

/// Adds the absolute value of interpolated lattice noise, whose zero lines make connected valleys.
void add_noise_octave(const Grid& grid, int period, double amplitude_m, RandomStream& random,
                      std::vector<double>& elevations_m) {
  const Box lattice_box{{0, grid.column_count / period + 2}, {0, grid.row_count / period + 2}};
  std::vector<double> lattice(lattice_box.get_cell_count());
  std::ranges::generate(lattice, [&] { return amplitude_m * (2 * random.draw_uniform() - 1); });
  std::vector<double> lattice_row(lattice_box.columns.end);
  std::vector<double> weights(period);
  for (int offset = 0; offset < period; ++offset) {
    weights[offset] = apply_smoothstep(static_cast<double>(offset) / period);
  }
  auto elevation_m = elevations_m.begin();
  for (int row = 0; row < grid.row_count; ++row) {
    const double row_weight = weights[row % period];
    for (int index = 0; index < lattice_box.columns.end; ++index) {
      lattice_row[index] = std::lerp(lattice[lattice_box.get_offset(index, row / period)],
                                     lattice[lattice_box.get_offset(index, row / period + 1)], row_weight);
    }
    for (int column = 0; column < grid.column_count; column += period) {
      const double start_m = lattice_row[column / period];
      const double rise_m = lattice_row[column / period + 1] - start_m;
      for (const double weight : std::span(weights).first(std::min(period, grid.column_count - column))) {
        *elevation_m++ += std::abs(start_m + rise_m * weight);
      }
    }
  }
}

}  // namespace

void check_grid_limits(const Grid& grid) {
  if (std::max(grid.column_count, grid.row_count) > kMaxSideCellCount ||
      grid.get_raster_box().get_cell_count() > kMaxCellCount) {
    throw_error("the terrain has {} x {} cells, but the limits are {} on a side and {} in all", grid.column_count,
                grid.row_count, kMaxSideCellCount, kMaxCellCount);
  }
  for (const double size_m : {grid.cell_width_m, grid.cell_height_m}) {
    if (!(size_m >= kMinCellSizeM && size_m <= kMaxCellSizeM)) {
      throw_error("the cell size of {} m is not between {} and {} m; check horizontal_unit, or resample the terrain",
                  size_m, kMinCellSizeM, kMaxCellSizeM);
    }
  }
}

void Terrain::set_elevations(std::span<const double> elevations_m) {
  double lowest_m = std::numeric_limits<double>::infinity();
  for (const double elevation_m : elevations_m) {
    lowest_m = elevation_m < lowest_m ? elevation_m : lowest_m;
  }
  datum_m = lowest_m;
  bed_m.resize(elevations_m.size());
  std::ranges::transform(elevations_m, bed_m.begin(), [&](double elevation_m) {
    return std::isnan(elevation_m) ? kWallBed : static_cast<float>(elevation_m - datum_m);
  });
  mark_outside_cells(grid, bed_m);
}

std::vector<float> extract_box(const Grid& grid, std::span<const float> values, const Box& box, float outside_value) {
  std::vector<float> part(box.get_cell_count(), outside_value);
  const Box raster = grid.get_raster_box();
  const auto [columns, rows] = intersect(box, raster);
  for (int row = rows.begin; row < rows.end && !columns.is_empty(); ++row) {
    std::copy_n(&values[raster.get_offset(columns.begin, row)], columns.get_length(),
                &part[box.get_offset(columns.begin, row)]);
  }
  return part;
}

std::vector<float> extract_bed(const Terrain& terrain, const Box& box) {
  std::vector<float> bed_m = extract_box(terrain.grid, terrain.bed_m, box, kOutsideBed);
  for (const Box& wall_box : terrain.wall_boxes) {
    const auto [columns, rows] = intersect(box, wall_box);
    for (int row = rows.begin; row < rows.end && !columns.is_empty(); ++row) {
      std::ranges::replace(std::span(bed_m).subspan(box.get_offset(columns.begin, row), columns.get_length()),
                           kOutsideBed, kWallBed);
    }
  }
  return bed_m;
}

Terrain generate_terrain(const Grid& grid, uint64_t seed) {
  constexpr double kRegionalSlope = 0.01;
  constexpr double kHillSlope = 0.015;
  std::vector<double> elevations_m;
  elevations_m.reserve(grid.get_raster_box().get_cell_count());
  for (int row = 0; row < grid.row_count; ++row) {
    elevations_m.insert(elevations_m.end(), grid.column_count, -kRegionalSlope * grid.cell_height_m * row);
  }
  RandomStream random(seed, RandomStream::Purpose::kTerrain);
  for (const int period : {149, 61, 23}) {
    add_noise_octave(grid, period, kHillSlope * period * grid.cell_width_m, random, elevations_m);
  }
  Terrain terrain{.grid = grid,
                  .georeference = {.transform = {0, grid.cell_width_m, 0, grid.row_count * grid.cell_height_m, 0,
                                                 -grid.cell_height_m}}};
  terrain.set_elevations(elevations_m);
  return terrain;
}

}  // namespace flood
