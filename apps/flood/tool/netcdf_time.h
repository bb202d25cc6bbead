// The times of a NetCDF variable: its valid times, or a forecast's reference time plus lead times.
#pragma once

#include <absl/time/time.h>

#include "tool/netcdf_variable.h"

namespace flood {

struct NetcdfTimes {
  struct Interval {
    absl::Time start;
    absl::Time end;             ///< Equals `start` unless the file has bounds.
    absl::Time reference_time;  ///< Equals `end` unless the file has reference times or lead times.
  };

  std::optional<size_t> dimension;  ///< The variable's dimension that indexes `intervals`, if there are several.
  std::vector<Interval> intervals;
  bool is_statistic = false;  ///< The file says that values are for intervals, whether or not it has their bounds.
};

/// Throws if the times are absent or ambiguous, or if the values are statistics other than means and sums.
/// Only running totals need reference times.
NetcdfTimes read_netcdf_times(const NetcdfVariable& variable, bool reads_reference_times);

}  // namespace flood
