#include "tool/forecast_files.h"

#include <nlohmann/json.hpp>

#include <fstream>

#include "tool/state_file.h"

namespace flood {

std::vector<std::string> list_common_file_names() {
  return {"arrival_time.tif", "depth_max.tif", "outflow.csv", "report.html", "warnings.csv"};
}

ForecastFiles read_forecast_files(const std::filesystem::path& directory) try {
  const nlohmann::json summary = nlohmann::json::parse(std::ifstream(directory / kSummaryFileName));
  ForecastFiles files{list_common_file_names(), summary.value("state", "")};
  for (const std::string& name : summary.at("rasters").get<std::vector<std::string>>()) {
    if (name.ends_with(".tif") && name.find('/') == std::string::npos &&
        std::ranges::count(files.data_names, name) == 0) {
      files.data_names.push_back(name);
    }
  }
  const std::optional<Timestamp> start = parse_timestamp(summary.value("start_time", ""));
  if (start) {
    files.initial_state_name = get_state_file_name(*start, 0);
  }
  if (summary.contains("gauges")) {
    files.data_names.emplace_back("gauges.csv");
    if (start) {
      files.data_names.emplace_back("gauges.nc");
    }
  }
  return files;
} catch (const nlohmann::json::exception&) {
  return {};
}

}  // namespace flood
