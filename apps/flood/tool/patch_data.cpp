#include "tool/patch_data.h"

#include <algorithm>

namespace flood {
namespace {

PatchFeatures extract_features(const Scenario& scenario, const Box& box) {
  const auto extract_raster = [&](const std::vector<float>& values) {
    return values.empty() ? std::vector<float>() : extract_box(scenario.forecast.grid, values, box, 0);
  };
  PatchFeatures part{extract_raster(scenario.features.roughness), extract_raster(scenario.features.rain_cell_indexes)};
  part.loss_rates = extract_raster(scenario.features.loss_rates);
  const auto is_in_box = [&](const auto& feature) { return !intersect(feature.cell.get_box(), box).is_empty(); };
  std::ranges::copy_if(scenario.features.boundary_cells, std::back_inserter(part.boundary_cells), is_in_box);
  std::ranges::copy_if(scenario.features.probes, std::back_inserter(part.probes), is_in_box);
  std::ranges::copy_if(scenario.features.outlets, std::back_inserter(part.outlets), is_in_box);
  std::ranges::copy_if(select_runs(scenario.features.initial_water, box.rows), std::back_inserter(part.initial_water),
                       [&](const WaterRun& run) { return !intersect(run.columns, box.columns).is_empty(); });
  std::ranges::stable_sort(part.boundary_cells, is_cell_before, &BoundaryCell::cell);
  std::ranges::stable_sort(part.probes, is_cell_before, &Probe::cell);
  return part;
}

}  // namespace

PatchData::PatchData(const Scenario& scenario, const Box& cells, int halo_width)
    : cells_(cells),
      bed_box_(get_bed_box(cells, halo_width)),
      bed_m_(extract_bed(scenario.terrain, bed_box_)),
      features_(extract_features(scenario, bed_box_)) {}

}  // namespace flood
