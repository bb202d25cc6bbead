// What a forecast computes: a mass balance for each member, and statistics of peak depth across members.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "model/forecast.h"
#include "model/patch.h"
#include "model/round_plan.h"
#include "model/units.h"

namespace flood {

/// A step's outflow is divided between intervals in this many shares. It is never rounded: the sum of rounded values
/// would depend on the tiling.
inline constexpr int64_t kOutflowShareCount = 256;

/// Volumes are in quanta times cells.
struct MemberTotals {
  Depth max_depth = 0;
  Depth max_flood_depth = 0;               ///< Outside permanent water.
  uint64_t froude_limited_cell_count = 0;  ///< Of flooded cells that have kFroudeLimitedFlag.
  uint64_t initial_volume = 0;
  uint64_t rain_volume = 0;
  uint64_t inflow_volume = 0;
  uint64_t loss_volume = 0;
  uint64_t stored_volume = 0;  ///< At the end.
  uint64_t step_count = 0;
  uint64_t restart_count = 0;
  std::vector<int64_t> outflow_volumes;       ///< For each interval of `outflow_interval_s`, times kOutflowShareCount.
  std::vector<int64_t> gauge_samples;         ///< For each get_series_index in turn, a sample for each interval.
  std::vector<int64_t> edge_outflow_volumes;  ///< By get_edge_index. Releases before 0.8.0 have none.

  /// Adds a result of summarize_final_state.
  void add_final_state(const MemberTotals& patch);
  bool operator==(const MemberTotals&) const = default;
};

/// Returns the totals that follow from the last state of the patch `cells`: all depths, the cell count and the stored
/// volume.
MemberTotals summarize_final_state(const StateView& state, const Box& cells, std::span<const WaterRun> permanent_water,
                                   double flood_depth_m);

/// The size of a computation on tiles. Unlike the results, it depends slightly on the tiling.
struct Measurement {
  UpdateCounts update_counts;
  uint64_t state_bytes = 0;  ///< Of all tiles after the last round, without replicas.
};

/// One value for each cell. A forecast has these layers: the maximum of peak depth over the members, each of its
/// `percentiles`, the fraction of members that exceed each of its `warning_depths_m`, and the earliest arrival time in
/// seconds, which is 0 where there is none.
using Layer = std::vector<float>;

double get_permanent_water_area_m2(const Forecast& forecast);

size_t get_layer_count(const Forecast& forecast);
inline size_t get_exceedance_layer_index(const Forecast& forecast, size_t warning_index) {
  return 1 + forecast.percentiles.size() + warning_index;
}

/// The layers are computed from peak depths that are rounded to kLayerResolutionM, so further bits need not be sent.
constexpr float round_peak_depth_m(Depth depth) {
  constexpr auto kResolution = static_cast<Depth>(kLayerResolutionM * kQuantaPerMetre);
  const auto multiple = static_cast<int32_t>((depth + kResolution / 2) / kResolution);
  return static_cast<float>(multiple) * kLayerResolutionM;
}

/// `member_peaks` has, for each member, `cell_count` peak depths, or none if they are all 0. The arrival times are left
/// at 0.
std::vector<Layer> compute_layers(const Forecast& forecast, std::span<const std::span<const Depth>> member_peaks,
                                  size_t cell_count);

/// A time of 0 means no arrival.
constexpr float select_earlier_arrival_s(float first_s, float second_s) {
  const float min_s = std::min(first_s, second_s);
  return min_s == 0 ? first_s + second_s : min_s;
}

/// Lowers `earliest_s` to one member's arrival times.
void merge_arrivals(std::span<const Arrival> arrivals, Layer& earliest_s);

struct OutflowSlice {
  size_t first_interval = 0;
  std::vector<int64_t> volumes;  ///< Times kOutflowShareCount. Empty if there was no outflow.
};

/// Distributes the outflow of a round's steps over intervals of `plan.outflow_interval_s`, keeping its sum.
OutflowSlice distribute_outflow(const RoundPlan& plan, std::span<const int64_t> step_outflows);

/// While a member runs, its `outflow_volumes`, `edge_outflow_volumes` and `gauge_samples` are one array of this size,
/// to which each patch adds.
size_t get_series_size(const Forecast& forecast);

using SeriesAccumulator = std::function<void(size_t offset, std::span<const int64_t> terms)>;

/// Passes a round's terms of that array to `accumulate`.
void accumulate_series(const RoundPlan& plan, size_t interval_count, const RoundResult& result,
                       const SeriesAccumulator& accumulate);

/// Splits the finished array into `totals`.
void assign_series(std::span<const int64_t> series, size_t interval_count, MemberTotals& totals);

}  // namespace flood
