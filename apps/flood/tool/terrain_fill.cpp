#include "tool/terrain_fill.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "tool/error.h"
#include "tool/outline.h"

namespace flood {
namespace {

/// Those beyond kMinElevationM and kMaxElevationM are refused wherever they occur.
constexpr std::array kFillValues = {0.0F,    -1.0F,   -9.0F,  -9.9F,  -99.0F, -99.9F,
                                    -99.99F, -128.0F, 255.0F, 999.0F, 999.9F};
/// The least height of a step beside a fill value. A channel or a pit with a level bed has lower banks.
constexpr double kMinStepM = 10;
/// The same for zeros in a corner of the raster, where a cutline, a reprojection or a wider extent leaves them.
constexpr double kMinCornerZeroStepM = 1;
/// A steep coast continues to rise inland, so a step must also exceed this many times the next difference.
constexpr double kMinStepRatio = 4;

/// The faces between the cells of one value and other elevations.
struct Border {
  size_t face_count = 0;
  size_t step_count = 0;
  Cell first_step_cell;
  double first_neighbour = 0;
};

}  // namespace

void check_undeclared_fill(const Grid& grid, std::span<const double> values, double metres_per_unit) {
  const Box raster = grid.get_raster_box();
  const auto sample_value = [&](Cell cell) {
    return measure_distance(cell, raster) == 0 ? values[raster.get_offset(cell.column, cell.row)] : NAN;
  };
  const bool has_zero_corner = values.front() == 0 || values.back() == 0 || values[grid.column_count - 1] == 0 ||
                               values[values.size() - grid.column_count] == 0;
  std::map<float, Border> borders;
  for (size_t index = 0; index < values.size(); ++index) {
    const double value = values[index];
    if (std::ranges::count(kFillValues, static_cast<float>(value)) == 0) {
      continue;
    }
    const Cell cell{static_cast<int>(index % grid.column_count), static_cast<int>(index / grid.column_count)};
    const double min_step = (value == 0 && has_zero_corner ? kMinCornerZeroStepM : kMinStepM) / metres_per_unit;
    for (const Cell direction : kDirections) {
      const double neighbour = sample_value(move_cell(cell, direction));
      if (neighbour == value || std::isnan(neighbour)) {
        continue;
      }
      const double next = sample_value(move_cell(cell, direction, 2));
      if (next == value || std::isnan(next)) {
        continue;
      }
      Border& border = borders[static_cast<float>(value)];
      ++border.face_count;
      if (std::abs(neighbour - value) > min_step + kMinStepRatio * std::abs(next - neighbour) &&
          border.step_count++ == 0) {
        border.first_step_cell = cell;
        border.first_neighbour = neighbour;
      }
    }
  }
  for (const auto& [value, border] : borders) {
    // The rest of the border may be a coast.
    if (4 * border.step_count >= border.face_count) {
      throw_error(
          "the value {0} appears to be a fill value that is not declared as NODATA, as gdalwarp writes outside a "
          "cutline: at row {1}, column {2} it is beside the elevation {3:.6g}; add the line `terrain_nodata = [{0}]` "
          "to the top of the scenario, or `terrain_nodata = []` if it is a real elevation",
          value, border.first_step_cell.row + 1, border.first_step_cell.column + 1, border.first_neighbour);
    }
  }
}

}  // namespace flood
