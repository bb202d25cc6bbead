// A plot of an ensemble's time series, for the report.
#pragma once

#include <span>
#include <string>

#include "tool/hydrographs.h"

namespace flood {

struct TimeScale {
  double unit_s = 0;
  std::string_view unit_name;
};

/// Selects minutes or hours.
TimeScale select_time_scale(double duration_s);

/// Returns the smallest of 1, 2 or 5 times a power of ten that is at least `value` and 0.001.
double round_up_to_tick(double value);

/// Returns an SVG element with the members' range and median, the members themselves if they are few, and a line at
/// each of `thresholds` that is near the values. With `start_time`, it shows clock times. The report's style sheet
/// styles it. `peaks` is empty, or the largest value of any member up to the end of each interval.
std::string render_ensemble_plot(const Forecast& forecast, const std::optional<Timestamp>& start_time,
                                 const EnsembleSeries& series, std::span<const double> thresholds,
                                 std::span<const double> peaks);

}  // namespace flood
