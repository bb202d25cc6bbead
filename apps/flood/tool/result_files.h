// The files of a finished forecast. Their bytes depend only on the scenario, not on how or where it ran.
#pragma once

#include <filesystem>

#include "tool/scenario.h"

namespace flood {

/// Returns the largest depth of any member, cell and step.
double get_max_depth_m(const ForecastResult& result);

/// Returns the largest |input - stored - outflow - losses| / input of any member.
double get_volume_error(const ForecastResult& result);

/// Returns the reasons to doubt the result: `scenario.warnings`, followed by those that the result itself gives.
std::vector<std::string> list_quality_warnings(const Scenario& scenario, const ForecastResult& result);

/// Writes the rasters, the CSV files, the report and summary.json (docs/flood.md). Throws if volume is not conserved.
void write_result_files(const std::filesystem::path& directory, const Scenario& scenario, const ForecastResult& result);

}  // namespace flood
