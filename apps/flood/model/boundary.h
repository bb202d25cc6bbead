// What river inflows and prescribed water levels do in one round.
#pragma once

#include "model/forecast.h"
#include "model/member.h"

namespace flood {

struct RoundPlan;

struct StepInflow {
  int64_t cell_count = 0;   ///< The cells of a lower rank receive the inflow.
  int64_t cell_quanta = 0;  ///< For each of them.
};

struct BoundaryPlan {
  bool is_stage = false;
  std::vector<StepInflow> inflows;  ///< Of an inflow, for each step.
  std::vector<double> levels_m;     ///< Of a stage: at the start of the round, and after each step.
  double max_level_m = 0;           ///< In the whole round.
};

/// Returns the samples between the two times, and interpolated samples at both.
std::vector<BoundarySample> clip_series(std::span<const BoundarySample> samples, double start_s, double end_s);

/// Uses only the grid and the times of `round`.
BoundaryPlan plan_boundary(const RoundPlan& round, const Boundary& boundary, const Member& member);

/// Returns the depth that the boundary is expected to cause between the two times, for the choice of the time step.
double estimate_boundary_depth_m(const Grid& grid, const Boundary& boundary, const Member& member, double start_s,
                                 double end_s);

}  // namespace flood
