// The rainfall series of a scenario.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/forecast.h"

namespace flood {

/// Reads a CSV file with the columns time_s and rain_mm_per_h. A row's rate applies until the next row, and the last
/// row's until `duration_s`. Times are seconds from the start, or ISO 8601 timestamps, of which the first is the start.
/// The result ends at `duration_s`. Throws std::runtime_error with the file, the line and the cause.
std::vector<RainSample> read_rainfall(const std::filesystem::path& path, double duration_s,
                                      std::vector<std::string>& warnings);

}  // namespace flood
