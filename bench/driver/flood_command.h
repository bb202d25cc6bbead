// Runs the neap-flood executable, which keeps GDAL out of this one.
#pragma once

#include <filesystem>
#include <span>

#include "cli/json_output.h"
#include "driver/night_scenarios.h"

namespace neap::bench {

struct FloodResult {
  cli::Json forecasts;  ///< neap-flood's report of each scenario.
  double process_cpu_s = 0;
};

/// Writes `scenarios` to `directory` and runs them with the further `arguments`. The outputs go below `directory` too.
/// Throws if a forecast fails or `deadline_s` passes.
FloodResult run_flood(const std::filesystem::path& directory, std::span<const ForecastScenario> scenarios,
                      std::vector<std::string> arguments, double deadline_s);

/// Runs `scenario` with the sequential program, `job_count` members at once, and returns its report.
cli::Json run_flood_sequentially(const std::filesystem::path& directory, const ForecastScenario& scenario,
                                 uint32_t job_count);

/// Hashes the names and contents of the output files of `forecast`, an element of FloodResult::forecasts.
std::string hash_forecast_output(const cli::Json& forecast);

/// Identifies the expected output of `scenario`. `sample_digest`, the output of the sample forecast, identifies the
/// model.
std::string get_reference_key(const ForecastScenario& scenario, const std::string& sample_digest);

}  // namespace neap::bench
