// The rain and the boundary series between a saved flow and the time of its state (model/round_plan.h).
#pragma once

#include "model/forecast.h"

namespace flood {

struct Scenario;

/// One member of the rainfall. The totals are relative to those at the state's time, so none is positive.
struct ReplayRain {
  std::vector<double> times_s;
  std::vector<double> cell_totals_m;  ///< At each time, for each cell of the rainfall grid in turn.
  std::vector<double> mean_totals_m;  ///< Over the terrain, for a forecast that has another rainfall grid.
};

/// Times are relative to the state's. It is empty if the flow is of that time.
struct ReplayInputs {
  uint64_t rain_grid_checksum = 0;
  std::vector<ReplayRain> rain;
  std::vector<Boundary> boundaries;
};

/// Returns the inputs for the state that `scenario` saves.
ReplayInputs extract_replay_inputs(const Scenario& scenario);

/// Extends the series of `scenario` backwards to the time of its initial flows.
void prepend_replay_inputs(const ReplayInputs& inputs, Scenario& scenario);

}  // namespace flood
