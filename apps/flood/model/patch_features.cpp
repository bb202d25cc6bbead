// Roughness rasters, rainfall grids, boundaries and gauges within a patch.
#include <algorithm>
#include <cmath>

#include "model/patch.h"

namespace flood {
namespace {

/// Keeps a boundary's depth within the kernel's range. A round that reaches it fails its stability check.
constexpr double kSaturatedDepth = (kMaxDepthM + 1) * kQuantaPerMetre;

Depth compute_boundary_depth(const RoundPlan& plan, const BoundaryCell& cell, int step, Depth depth) {
  const BoundaryPlan& boundary = plan.boundaries[cell.boundary_index];
  const double level_m = std::lerp(boundary.start_level_m, boundary.end_level_m, (step + 1.0) / plan.window.step_count);
  const int64_t inflow = (boundary.cell_inflow + step) / plan.window.step_count;
  const double quanta =
      boundary.is_stage ? (level_m - cell.bed_m) * kQuantaPerMetre : static_cast<double>(depth + inflow);
  return static_cast<Depth>(std::clamp(quanta, 0.0, kSaturatedDepth));
}

}  // namespace

void Patch::set_features(PatchFeatures features) {
  rain_cell_indexes_ = std::move(features.rain_cell_indexes);
  has_roughness_ = !features.roughness.empty();
  if (has_roughness_) {
    squared_roughness_.reset(window_);
    for (int row = window_.rows.begin; row < window_.rows.end; ++row) {
      const float* first = &features.roughness[bed_box_.get_offset(window_.columns.begin, row)];
      std::transform(first, first + window_.columns.get_length(),
                     squared_roughness_.get_pointer(window_.columns.begin, row),
                     [](float roughness) { return roughness * roughness; });
    }
  }
  for (const BoundaryCell& boundary_cell : features.boundary_cells) {
    if (const Box box = intersect(boundary_cell.cell.get_box(), window_); !box.is_empty()) {
      Row& row = get_row(boundary_cell.cell.row);
      row.boundary_cells.push_back(boundary_cell);
      row.boundary_columns = enclose(row.boundary_columns, box.columns);
    }
  }
  for (const Probe& probe : features.probes) {
    if (!intersect(probe.cell.get_box(), owned_).is_empty()) {
      get_row(probe.cell.row).probes.push_back(probe);
    }
  }
}

void Patch::gather_grid_rain(const RoundPlan& plan, int row, Interval columns) {
  const float* indexes = &rain_cell_indexes_[bed_box_.get_offset(columns.begin, row)];
  std::transform(indexes, indexes + columns.get_length(), rain_weights_.begin(),
                 [&](float index) { return plan.grid_rain[static_cast<int>(index)]; });
}

void Patch::update_boundary_row(const RoundPlan& plan, const StepCoefficients& coefficients, int step, int row,
                                Interval columns, RoundResult& result) {
  const std::vector<BoundaryCell>& boundary_cells = get_row(row).boundary_cells;
  // The depth that a stage cell has before its level is imposed must not become its peak.
  row_depths_.resize(boundary_cells.size());
  std::ranges::transform(boundary_cells, row_depths_.begin(),
                         [&](const BoundaryCell& each) { return *peak_depth_.get_pointer(each.cell.column, row); });
  kernels_.update_depths(coefficients, get_cells(columns.begin, row), step, get_column_peaks(columns.begin, row),
                         columns.get_length());
  for (size_t index = 0; index < boundary_cells.size(); ++index) {
    const int column = boundary_cells[index].cell.column;
    const CellRow cell = get_cells(column, row);
    const Depth depth = compute_boundary_depth(plan, boundary_cells[index], step, *cell.depth);
    if (owned_.rows.contains(row) && owned_.columns.contains(column)) {
      result.report.inflow_volume += depth - std::min(depth, *cell.depth);
      result.step_outflows[step] += *cell.depth - std::min(depth, *cell.depth);
    }
    *cell.depth = depth;
    *cell.peak_depth = std::max(row_depths_[index], depth);
    Depth& column_peak = *get_column_peaks(column, row);
    column_peak = std::max(column_peak, depth);
  }
}

void Patch::sample_probes(const RoundPlan& plan, int completed_step_count, int row, RoundResult& result) {
  for (const Probe& probe : get_row(row).probes) {
    std::vector<int64_t>& sums = result.probe_sums[get_series_index(probe.gauge_index, probe.quantity)];
    sums.resize(plan.window.step_count + 1);
    const CellRow cell = get_cells(probe.cell.column, row);
    if (probe.quantity == GaugeQuantity::kDischarge) {
      sums[completed_step_count] +=
          static_cast<int64_t>(*cell.discharge_x * probe.x_face_length_m + *cell.discharge_y * probe.y_face_length_m);
    } else {
      // A tile whose cells are all dry has no task, and so contributes 0.
      const Depth depth = probe.quantity == GaugeQuantity::kDepth ? *cell.depth : *cell.peak_depth;
      sums[completed_step_count] += depth > kDryDepth ? depth : 0;
    }
  }
}

}  // namespace flood
