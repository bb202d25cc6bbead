#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "cli/json_output.h"

namespace neap::bench {

/// Returns the nearest-rank percentile, or NaN if there are no `values`. JSON shows NaN and infinity as null.
inline double get_percentile(std::vector<double> values, double percent) {
  if (values.empty()) {
    return NAN;
  }
  std::ranges::sort(values);
  return values[std::max(1.0, std::ceil(values.size() * percent / 100)) - 1];
}

/// Rounds `value` to three decimals, to keep a report short.
inline double round_figure(double value) { return std::round(value * 1e3) / 1e3; }

inline cli::Json summarize_values(const std::vector<double>& values) {
  return {{"min", get_percentile(values, 0)},
          {"median", get_percentile(values, 50)},
          {"p95", get_percentile(values, 95)},
          {"p99", get_percentile(values, 99)},
          {"max", get_percentile(values, 100)}};
}

}  // namespace neap::bench
