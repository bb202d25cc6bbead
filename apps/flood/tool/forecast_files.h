// The files of a forecast, as its summary lists them. No other file of an output directory is moved or deleted.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

namespace flood {

/// Its presence marks a complete forecast.
inline constexpr std::string_view kSummaryFileName = "summary.json";

struct ForecastFiles {
  std::vector<std::string> data_names;  ///< All but the summary, the state and the sidecar files of rasters.
  std::string state_name;               ///< Empty if it saves none.
  std::string initial_state_name;       ///< Of a state at its start time, if it has a start time.
};

/// Returns the names that every forecast has.
std::vector<std::string> list_common_file_names();

/// Returns no names if `directory` has no summary of a forecast.
ForecastFiles read_forecast_files(const std::filesystem::path& directory);

}  // namespace flood
