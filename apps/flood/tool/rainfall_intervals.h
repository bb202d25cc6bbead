// The consecutive time intervals of one member of a rainfall grid, and the bands that give the rain of each.
#pragma once

#include <span>

#include "tool/rainfall_bands.h"
#include "tool/rainfall_grid.h"

namespace flood {

/// The rain of an interval is `band`, minus `baseline` if there is one.
struct RainInterval {
  absl::Time start_time;
  absl::Time end_time;
  const RainfallBand* band = nullptr;
  const RainfallBand* baseline = nullptr;
  double end_s = 0;  ///< From the start of the forecast. Set by select_intervals().
};

/// Returns the band's number and time, for an error message.
std::string describe_band(const RainfallBand& band);

/// For two or more bands that have only a time each. Throws if running totals of several reference times leave a
/// gap or overlap.
std::vector<RainInterval> list_implied_intervals(std::span<const RainfallBand> bands, Accumulation accumulation);

/// For bands that declare their intervals, which may overlap. Throws if they leave a gap or contradict `accumulation`.
std::vector<RainInterval> list_declared_intervals(std::span<const RainfallBand> bands, Accumulation accumulation);

/// Returns the intervals that overlap the forecast. The first contains its start, which this sets if `axis` has none.
std::vector<RainInterval> select_intervals(std::vector<RainInterval> intervals, TimeAxis& axis);

}  // namespace flood
