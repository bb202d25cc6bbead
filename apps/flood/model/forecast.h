// Everything that determines a forecast's result, except the terrain.
#pragma once

#include <cmath>
#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "model/features.h"
#include "model/geometry.h"

namespace flood {

struct Grid {
  int column_count = 0;  ///< Of the raster.
  int row_count = 0;
  double cell_width_m = 0;
  double cell_height_m = 0;

  /// Returns the distance that an undamped wave may travel in a stable step.
  [[nodiscard]] double get_wave_spacing_m() const {
    return 1 / std::sqrt(1 / (cell_width_m * cell_width_m) + 1 / (cell_height_m * cell_height_m));
  }
  [[nodiscard]] Box get_raster_box() const { return {{0, column_count}, {0, row_count}}; }
  /// The raster, and one column and row of outside cells that store its east and south faces.
  [[nodiscard]] Box get_model_box() const { return {{0, column_count + 1}, {0, row_count + 1}}; }
};

struct StormSettings {
  int count = 0;  ///< 0 means uniform rain.
  double radius_m = 2000;
  double speed_m_per_s = 5;
  double position_spread = 0.5;  ///< A member displaces each track by up to this many radii along each axis.
};

/// A series of these has increasing times that cover the forecast, and is linear between them.
struct BoundarySample {
  double time_s = 0;
  double value = 0;  ///< A discharge in m^3/s, or a water level in metres above the terrain's lowest cell.
};

/// Cells that share a river's inflow, or whose water level is prescribed.
struct Boundary {
  bool is_stage = false;
  Box box;                                          ///< Contains the cells, and a stage's initial water.
  double min_bed_m = 0;                             ///< Of the cells.
  std::vector<std::vector<BoundarySample>> series;  ///< One for all members, or several that they take in turn.
  /// For each cell of an inflow, the discharge from which it gets an equal share. They increase from 0.
  std::vector<float> min_discharges_m3_per_s;

  [[nodiscard]] std::span<const BoundarySample> get_series(size_t member_index) const {
    return series[member_index % series.size()];
  }
  [[nodiscard]] double get_max_value() const {
    return std::ranges::max(series | std::views::join, {}, &BoundarySample::value).value;
  }
};

/// The totals of a flow from which members start, in quanta (units.h).
struct InitialState {
  uint64_t volume = 0;
  uint32_t max_depth = 0;
};

/// How a forecast continues from the previous one, and what it leaves for the next.
struct CycleSettings {
  /// Member i starts from flow i modulo their count. With none, it starts from PatchFeatures::initial_water.
  std::vector<InitialState> initial_states;
  Box initial_wet_box;
  double save_time_s = 0;         ///< If not 0, the flow of that time is saved.
  uint64_t terrain_checksum = 0;  ///< It is saved with the flow.
};

struct Forecast {
  Grid grid;
  double duration_s = 0;
  int member_count = 1;
  uint64_t seed = 0;
  double manning_n = 0.05;
  double rainfall_spread = 0.5;  ///< A member scales rain by a factor within 1 +/- this.
  double roughness_spread = 0.3;
  StormSettings storms;
  int steps_per_round = 16;  ///< The most steps that a round may have. A power of two.
  double outflow_interval_s = 60;
  std::vector<double> percentiles = {10, 50, 90};
  std::vector<double> warning_depths_m = {0.1, 0.5};
  double arrival_depth_m = 0.1;
  double inflow_spread = 0;
  std::vector<Boundary> boundaries;
  int gauge_count = 0;
  int rain_cell_count = 0;                ///< Of a rainfall grid, or 0.
  int rain_member_count = 1;              ///< Member i gets rainfall i modulo this.
  std::vector<WaterRun> permanent_water;  ///< What is submerged at the lowest level of a stage.
  CycleSettings cycle;

  /// Returns the depth above which a cell counts as flooded.
  [[nodiscard]] double get_flood_depth_m() const {
    return warning_depths_m.empty() ? arrival_depth_m : std::min(arrival_depth_m, warning_depths_m.front());
  }
  [[nodiscard]] size_t get_outflow_interval_count() const {
    return static_cast<size_t>(std::ceil(duration_s / outflow_interval_s));
  }
};

/// The rain that has fallen by `time_s`. A series has increasing times and is linear between its samples.
struct RainSample {
  double time_s = 0;
  double cumulative_m = 0;
};

/// One series, or for a rainfall grid, one of equal length for each of its cells in turn.
using RainSeries = std::span<const RainSample>;

}  // namespace flood
