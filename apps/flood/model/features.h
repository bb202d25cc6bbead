// The inputs of a patch that do not change with time.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/geometry.h"

namespace flood {

enum class Axis : uint32_t { kX, kY };

/// The directions in which water crosses the outline: towards lower columns, higher columns, lower rows and higher
/// rows.
inline constexpr size_t kEdgeCount = 4;

constexpr size_t get_edge_index(Axis axis, bool is_increasing) {
  return 2 * static_cast<size_t>(axis) + (is_increasing ? 1 : 0);
}

/// Stages have consecutive boundary indexes, and there are at most 64.
constexpr uint64_t get_stage_flag(size_t boundary_index) { return uint64_t{1} << boundary_index % 64; }

/// A face is a wall while any of these stages is above `level_m`, because their water continues beyond it.
struct StageClosure {
  uint64_t stage_flags = 0;
  double level_m = 0;
};

/// The west or north face of `cell`, if exactly one of its two cells is outside the domain.
struct Outlet {
  Cell cell;
  Axis axis = Axis::kX;
  float bed_rise = 0;  ///< In quanta. The water surface is parallel to it, which gives normal depth.
  StageClosure closure;
  double open_bed_rise = 0;  ///< With a closure, `bed_rise` is 0, and this replaces it while the stages are lower.
};

struct BoundaryCell {
  Cell cell;
  uint32_t boundary_index = 0;
  float bed_m = 0;
  int rank = 0;  ///< Of an inflow's cell: its index in Boundary::min_discharges_m3_per_s.
};

/// Adjacent cells that are submerged and connected to a stage boundary. Lists of them are in row-major order.
struct WaterRun {
  int row = 0;
  Interval columns;
  uint32_t boundary_index = 0;
};

inline std::span<const WaterRun> select_runs(std::span<const WaterRun> runs, Interval rows) {
  return {std::ranges::lower_bound(runs, rows.begin, {}, &WaterRun::row),
          std::ranges::lower_bound(runs, rows.end, {}, &WaterRun::row)};
}

/// A gauge has one series for each, with a sample at the end of every output interval.
enum class GaugeQuantity : uint32_t {
  kDepth,      ///< In quanta, or 0 if it is at most kDryDepth.
  kPeakRise,   ///< By how many quanta the peak depth rose in the interval, so that no peak is missed between samples.
  kDischarge,  ///< In quanta * m^2/s.
};
inline constexpr size_t kGaugeQuantityCount = 3;

constexpr size_t get_series_index(size_t gauge_index, GaugeQuantity quantity) {
  return gauge_index * kGaugeQuantityCount + static_cast<size_t>(quantity);
}

/// One cell's term of a gauge's series. The terms are integers, so their sum does not depend on the tiling.
struct Probe {
  Cell cell;
  uint32_t gauge_index = 0;
  GaugeQuantity quantity = GaugeQuantity::kDepth;
  // The signed lengths of the cell's west and north faces in a cross-section.
  float x_face_length_m = 0;
  float y_face_length_m = 0;
};

/// Each raster is empty, or covers the same box as the patch's bed levels.
struct PatchFeatures {
  std::vector<float> roughness;          ///< Multiplies the member's `manning_n`. It is 0 outside the domain.
  std::vector<float> rain_cell_indexes;  ///< Into RoundPlan::grid_rain.
  std::vector<BoundaryCell> boundary_cells;
  std::vector<Probe> probes;
  std::vector<Outlet> outlets;
  std::vector<WaterRun> initial_water;  ///< It is at rest, at the level that its boundary has at time 0.
  std::vector<float> loss_rates;        ///< Of infiltration and drainage, in quanta a second.
};

}  // namespace flood
