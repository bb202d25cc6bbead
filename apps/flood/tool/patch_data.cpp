#include "tool/patch_data.h"

#include <algorithm>

namespace flood {
namespace {

PatchFeatures extract_features(const Scenario& scenario, const Box& box) {
  const auto extract_raster = [&](const std::vector<float>& values) {
    return values.empty() ? std::vector<float>() : extract_box(scenario.forecast.grid, values, box, 0);
  };
  PatchFeatures part{extract_raster(scenario.features.roughness), extract_raster(scenario.features.rain_cell_indexes)};
  const auto is_in_box = [&](const auto& feature) { return !intersect(feature.cell.get_box(), box).is_empty(); };
  std::ranges::copy_if(scenario.features.boundary_cells, std::back_inserter(part.boundary_cells), is_in_box);
  std::ranges::copy_if(scenario.features.probes, std::back_inserter(part.probes), is_in_box);
  std::ranges::stable_sort(part.boundary_cells, is_cell_before, &BoundaryCell::cell);
  std::ranges::stable_sort(part.probes, is_cell_before, &Probe::cell);
  return part;
}

/// Beyond an outlet, the bed continues at the slope of the last two cells if that is downhill, and is otherwise level.
float compute_outlet_drop(float last_m, float second_last_m) {
  return second_last_m == kWallBed ? 0 : std::max(second_last_m - last_m, 0.0F) * static_cast<float>(kQuantaPerMetre);
}

/// Appends the outlets of `box`, in row-major order.
void append_outlets(const Terrain& terrain, const Box& box, std::vector<Outlet>& outlets) {
  const Box outer_box = dilate(box, 2);
  const std::vector<float> levels_m = extract_bed(terrain, outer_box);
  const auto check_face = [&](Cell cell, Axis axis, const float* bed_m, ptrdiff_t stride) {
    if ((bed_m[-stride] == kOutsideBed) != (bed_m[0] == kOutsideBed)) {
      outlets.push_back({cell, axis,
                         bed_m[0] == kOutsideBed ? -compute_outlet_drop(bed_m[-stride], bed_m[-2 * stride])
                                                 : compute_outlet_drop(bed_m[0], bed_m[stride])});
    }
  };
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    const float* bed_m = &levels_m[outer_box.get_offset(box.columns.begin, row)];
    for (int column = box.columns.begin; column < box.columns.end; ++column, ++bed_m) {
      check_face({column, row}, Axis::kX, bed_m, 1);
      check_face({column, row}, Axis::kY, bed_m, outer_box.columns.get_length());
    }
  }
}

}  // namespace

PatchData::PatchData(const Scenario& scenario, const Box& cells) : cells_(cells) {
  const Box box = get_bed_box(cells, scenario.forecast.steps_per_round);
  append_outlets(scenario.terrain, box, outlets_);
  bed_m_ = extract_bed(scenario.terrain, box);
  features_ = extract_features(scenario, box);
}

}  // namespace flood
