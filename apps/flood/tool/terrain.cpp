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

/// The absolute value of interpolated lattice noise, whose zero lines make connected valleys.
class NoiseOctave {
 public:
  NoiseOctave(const Grid& grid, int period, double amplitude_m, RandomStream& random)
      : period_(period),
        lattice_box_{{0, grid.column_count / period + 2}, {0, grid.row_count / period + 2}},
        lattice_m_(lattice_box_.get_cell_count()),
        weights_(period) {
    std::ranges::generate(lattice_m_,
                          [&] { return static_cast<float>(amplitude_m * (2 * random.draw_uniform() - 1)); });
    for (int offset = 0; offset < period; ++offset) {
      weights_[offset] = static_cast<float>(apply_smoothstep(static_cast<double>(offset) / period));
    }
  }

  void add_to_row(int row, std::span<float> elevations_m) const {
    const auto interpolate_rows = [&](int index) {
      return std::lerp(lattice_m_[lattice_box_.get_offset(index, row / period_)],
                       lattice_m_[lattice_box_.get_offset(index, row / period_ + 1)], weights_[row % period_]);
    };
    for (int index = 0; !elevations_m.empty(); ++index) {
      const float start_m = interpolate_rows(index);
      const float rise_m = interpolate_rows(index + 1) - start_m;
      const std::span<float> part = elevations_m.first(std::min<size_t>(period_, elevations_m.size()));
      std::transform(part.begin(), part.end(), weights_.begin(), part.begin(), [=](float elevation_m, float weight) {
        return elevation_m + std::abs(start_m + rise_m * weight);
      });
      elevations_m = elevations_m.subspan(part.size());
    }
  }

 private:
  int period_;
  Box lattice_box_;
  std::vector<float> lattice_m_;
  std::vector<float> weights_;
};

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
  RandomStream random(seed, RandomStream::Purpose::kTerrain);
  const auto make_octave = [&](int period) {
    return NoiseOctave(grid, period, kHillSlope * period * grid.cell_width_m, random);
  };
  const std::array octaves = {make_octave(149), make_octave(61), make_octave(23)};
  Terrain terrain{.grid = grid,
                  .georeference = {.transform = {0, grid.cell_width_m, 0, grid.row_count * grid.cell_height_m, 0,
                                                 -grid.cell_height_m}}};
  terrain.bed_m.reserve(grid.get_raster_box().get_cell_count());
  std::vector<float> row_m(grid.column_count);
  std::vector<float> lowest_m(grid.column_count, INFINITY);
  for (int row = 0; row < grid.row_count; ++row) {
    std::ranges::fill(row_m, static_cast<float>(-kRegionalSlope * grid.cell_height_m * row));
    for (const NoiseOctave& octave : octaves) {
      octave.add_to_row(row, row_m);
    }
    std::transform(row_m.begin(), row_m.end(), lowest_m.begin(), lowest_m.begin(),
                   [](float first, float second) { return std::min(first, second); });
    terrain.bed_m.insert(terrain.bed_m.end(), row_m.begin(), row_m.end());
  }
  const float datum_m = std::ranges::min(lowest_m);
  for (float& bed_m : terrain.bed_m) {
    bed_m -= datum_m;
  }
  terrain.datum_m = datum_m;
  return terrain;
}

}  // namespace flood
