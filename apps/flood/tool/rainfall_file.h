// A scenario's rainfall from a CSV file.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "model/forecast.h"
#include "tool/time_axis.h"

namespace flood {

inline constexpr double kMaxRainMmPerH = 2500;

/// Continues `samples` at a constant rate until `time_s`, unless they already reach it.
void extend_rain(std::vector<RainSample>& samples, double rate_mm_per_h, double time_s);

/// Reads a SeriesFile of rain_mm_per_h. A row's rate applies until the next row, and the last row's until the end of
/// `axis`, where the result ends.
std::vector<RainSample> read_rainfall(const std::filesystem::path& path, TimeAxis& axis,
                                      std::vector<std::string>& warnings);

}  // namespace flood
