// The perturbations that distinguish the members of an ensemble.
#pragma once

#include <vector>

#include "model/forecast.h"

namespace flood {

/// Measured from the centre of cell (0, 0), along columns (x) and rows (y).
struct Position {
  double x_m = 0;
  double y_m = 0;
};

struct StormTrack {
  Position start;
  double velocity_x_m_per_s = 0;
  double velocity_y_m_per_s = 0;

  [[nodiscard]] Position get_position(double time_s) const {
    return {start.x_m + velocity_x_m_per_s * time_s, start.y_m + velocity_y_m_per_s * time_s};
  }
};

struct Member {
  double rain_factor = 1;
  double inflow_factor = 1;
  double manning_n = 0;
  std::vector<StormTrack> storms;
  int index = 0;
  InitialState initial_state;
  double origin_s = 0;  ///< The time since the start of the first forecast that this one continues, at time 0.
};

/// Member 0 is unperturbed. A member does not depend on `forecast.member_count`.
Member draw_member(const Forecast& forecast, int member_index);

}  // namespace flood
