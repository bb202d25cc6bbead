// What a forecast computes: a mass balance for each member, and statistics of peak depth across members.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/forecast.h"
#include "model/round_plan.h"
#include "model/units.h"

namespace flood {

/// A step's outflow is divided between intervals in this many shares. It is never rounded: the sum of rounded values
/// would depend on the tiling.
inline constexpr int64_t kOutflowShareCount = 256;

/// Volumes are in quanta times cells.
struct MemberTotals {
  Depth max_depth = 0;
  uint64_t rain_volume = 0;
  uint64_t stored_volume = 0;  ///< At the end.
  uint64_t step_count = 0;
  uint64_t restart_count = 0;
  std::vector<int64_t> outflow_volumes;  ///< For each interval of `outflow_interval_s`, times kOutflowShareCount.

  bool operator==(const MemberTotals&) const = default;
};

/// One value for each cell. A forecast has these layers: the maximum of peak depth over the members, each of its
/// `percentiles`, and the fraction of members that exceed each of its `warning_depths_m`.
using Layer = std::vector<float>;

size_t get_layer_count(const Forecast& forecast);

/// `member_peaks` has, for each member, `cell_count` peak depths, or none if they are all 0.
std::vector<Layer> compute_layers(const Forecast& forecast, std::span<const std::span<const Depth>> member_peaks,
                                  size_t cell_count);

struct OutflowSlice {
  size_t first_interval = 0;
  std::vector<int64_t> volumes;  ///< Times kOutflowShareCount. Empty if there was no outflow.
};

/// Distributes the outflow of a round's steps over intervals of `plan.outflow_interval_s`, keeping its sum.
OutflowSlice distribute_outflow(const RoundPlan& plan, std::span<const int64_t> step_outflows);

}  // namespace flood
