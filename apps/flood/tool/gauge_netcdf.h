// The gauges' series as a CF time series file, with the variable and dimension names that Delft-FEWS exports.
#pragma once

#include <filesystem>

#include "tool/scenario.h"

namespace flood {

/// `scenario` has gauges and a start time.
void write_gauge_netcdf(const std::filesystem::path& path, const Scenario& scenario, const ForecastResult& result);

}  // namespace flood
