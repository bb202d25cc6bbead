#include "tool/inflow_channel.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/units.h"
#include "tool/channel_profile.h"
#include "tool/error.h"
#include "tool/location.h"

namespace flood {
namespace {

/// A higher ridge between two channels may be a levee.
constexpr float kMaxBarHeightM = 1;
/// In cells.
constexpr int kMaxDepressionLength = 36;
/// The largest Member::inflow_factor.
constexpr double kMaxInflowFactor = 2;

/// Returns whether water at `level_m` in `cell` is confined to the cell's vicinity, as in a pit and unlike in a
/// channel.
bool is_closed_depression(const Terrain& terrain, Cell cell, float level_m) {
  const Box raster = terrain.grid.get_raster_box();
  const Box extent =
      SubmergedRegion(terrain, cell, level_m, intersect(raster, dilate(cell.get_box(), kMaxDepressionLength)))
          .get_extent();
  return extent.columns.get_length() < std::min(kMaxDepressionLength, raster.columns.get_length()) &&
         extent.rows.get_length() < std::min(kMaxDepressionLength, raster.rows.get_length());
}

/// Returns the level at which water from a seed reaches each cell of a cross-section.
std::vector<float> compute_spill_levels_m(std::span<const float> bed_m, const auto& is_seed) {
  std::vector<float> levels_m(bed_m.size(), kWallBed);
  for (const bool is_forward : {true, false}) {
    float level_m = kWallBed;
    for (size_t step = 0; step < bed_m.size(); ++step) {
      const size_t index = is_forward ? step : bed_m.size() - 1 - step;
      level_m = is_seed(index) ? bed_m[index] : std::max(level_m, bed_m[index]);
      levels_m[index] = std::min(levels_m[index], level_m);
    }
  }
  return levels_m;
}

/// Returns the level at which the river wets each cell of `path`. Channels with one bed level are arms of the river
/// if only a bar separates them.
std::vector<float> compute_wetting_levels_m(const Terrain& terrain, std::span<const Cell> path,
                                            std::span<const float> bed_m, const std::string& source) {
  const std::vector<float> bank_levels_m =
      compute_spill_levels_m(bed_m, [&](size_t index) { return index == 0 || index + 1 == path.size(); });
  const auto get_bank_height_m = [&](size_t index) { return bank_levels_m[index] - bed_m[index]; };
  const size_t lowest = std::ranges::min_element(bed_m) - bed_m.begin();
  const bool is_lowest_in_channel = get_bank_height_m(lowest) >= kMinBankHeightM;
  const std::vector<float> crests_m = compute_spill_levels_m(bed_m, [&](size_t index) { return index == lowest; });
  const auto is_level_channel = [&](size_t index) {
    return get_bank_height_m(index) >= kMinBankHeightM && bed_m[index] < bed_m[lowest] + kBedNoiseM;
  };
  std::vector<float> levels_m = compute_spill_levels_m(bed_m, [&](size_t index) {
    return index == lowest ||
           (is_lowest_in_channel && is_level_channel(index) && crests_m[index] <= bed_m[lowest] + kMaxBarHeightM);
  });
  for (size_t index = 0; index < path.size(); ++index) {
    const bool is_other_channel = levels_m[index] >= bed_m[index] + kMinBankHeightM &&
                                  bed_m[index] < bed_m[lowest] + kMaxFloodHeightM &&
                                  get_bank_height_m(index) > kMinBankHeightM;
    // In a valley, the sides are higher than any bank, so the ridge between the two cells is the measure of both.
    const float depth_m = std::min(bank_levels_m[index], levels_m[index]) - bed_m[index];
    const bool has_similar_depth = depth_m > kMaxBarHeightM && depth_m > 2 * (bed_m[index] - bed_m[lowest]);
    if (is_other_channel &&
        (has_similar_depth || get_bank_height_m(index) > get_bank_height_m(lowest) || is_level_channel(index) ||
         (is_closed_depression(terrain, path[lowest], bed_m[index] + kMinBankHeightM) &&
          !is_closed_depression(terrain, path[index], bed_m[index] + kMinBankHeightM)))) {
      throw_error(
          "{}: the inflow crosses a channel at {}, but its lowest cell is beyond that channel's bank, at {}; draw its "
          "line across one channel only",
          source, describe_cell(terrain, path[index]), describe_cell(terrain, path[lowest]));
    }
  }
  return levels_m;
}

}  // namespace

std::vector<Cell> select_inflow_cells(const Terrain& terrain, std::span<const Cell> path, const std::string& source,
                                      Boundary& inflow) {
  std::vector<float> bed_m(path.size());
  std::ranges::transform(path, bed_m.begin(), [&](Cell cell) { return terrain.get_bed_m(cell); });
  const std::vector<float> levels_m = compute_wetting_levels_m(terrain, path, bed_m, source);
  std::vector<size_t> order(path.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return levels_m[index]; });

  const double max_m3_per_s = kMaxInflowFactor * inflow.get_max_value();
  const double cell_size_m = std::min(terrain.grid.cell_width_m, terrain.grid.cell_height_m);
  std::vector<Cell> cells;
  double discharge_m3_per_s = 0;
  for (float level_m = levels_m[order.front()]; const size_t index : order) {
    if (levels_m[index] > level_m) {
      level_m = levels_m[index];
      discharge_m3_per_s = 0;
      for (const size_t wet_index : std::span(order).first(cells.size())) {
        const double depth_m = level_m - bed_m[wet_index];
        discharge_m3_per_s += cell_size_m * depth_m * std::sqrt(kGravityMPerS2 * depth_m);
      }
    }
    if (discharge_m3_per_s > max_m3_per_s) {
      break;
    }
    cells.push_back(path[index]);
    inflow.min_discharges_m3_per_s.push_back(static_cast<float>(discharge_m3_per_s));
  }
  return cells;
}

void close_adjacent_faces(const Terrain& terrain, const Inflow& inflow, const std::vector<bool>& is_outlet,
                          Outline& outline) {
  const std::span<OutlineFace> faces = outline.get_faces();
  const bool has_distant_outlet = std::ranges::any_of(faces, [&](const OutlineFace& face) {
    return face.outlet_slope > 0 && face.bed_m <= terrain.get_bed_m(inflow.lowest_cell) &&
           measure_distance(face.cell, inflow.box) > 4 * kAdjacentDistance;
  });
  for (size_t index = 0; has_distant_outlet && index < faces.size(); ++index) {
    if (!is_outlet[index] && !is_falling_clearly(faces[index]) &&
        measure_distance(faces[index].cell, inflow.box) <= kAdjacentDistance) {
      faces[index].outlet_slope = 0;
    }
  }
}

const OutlineFace* find_adjacent_outlet(const Boundary& inflow, Outline& outline) {
  const auto face = std::ranges::find_if(outline.get_faces(), [&](const OutlineFace& candidate) {
    return candidate.outlet_slope > 0 && candidate.bed_m < inflow.min_bed_m + kMinBankHeightM &&
           measure_distance(candidate.cell, inflow.box) <= kAdjacentDistance;
  });
  return face == outline.get_faces().end() ? nullptr : &*face;
}

}  // namespace flood
