// Sums over the sites of every column of their counter files, whatever its name.
//
// A *gauge* is a column that states a level, such as bytes held. It is recognized by its samples: it has fallen, or it
// has been above 0 without ever rising. Every other column is a *counter*.
#pragma once

#include <array>

#include "cli/json_output.h"
#include "driver/counter_series.h"
#include "driver/schedule.h"

namespace neap::bench {

/// The coarse timeline divides the timed run into this many equal intervals.
inline constexpr size_t kCoarseIntervalCount = 30;

struct CounterTotal {
  std::string name;
  bool has_risen = false;
  bool has_fallen = false;
  double increase = 0;  ///< During the timed run.
  std::array<float, kCoarseIntervalCount> rates_per_s{};
  std::array<float, kCoarseIntervalCount> levels{};  ///< In the middle of each interval.
};

struct CounterTotals {
  std::vector<CounterTotal> totals;

  /// Adds a site process that was online during `lifetime`.
  void add_series(const CounterSeries& series, Window lifetime, double makespan_s);
  void add_totals(const CounterTotals& other);
  /// Sets `counters` and `gauges` in `report`, and adds each column that is not always 0 to its `coarse_timeline`.
  void add_figures(cli::Json& report) const;
};

}  // namespace neap::bench
