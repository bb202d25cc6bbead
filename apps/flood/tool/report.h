// The HTML report of a forecast.
#pragma once

#include <span>
#include <string>

#include "tool/hydrographs.h"

namespace flood {

/// Returns one page with warnings, maps and plots. It has no scripts and refers to no other file.
std::string format_report(const Scenario& scenario, const ForecastResult& result,
                          const std::shared_future<std::vector<FloodWarning>>& warnings);

}  // namespace flood
