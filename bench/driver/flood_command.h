// Runs the neap-flood executable, which keeps GDAL out of this one.
#pragma once

#include <cmath>
#include <filesystem>
#include <span>

#include "cli/json_output.h"
#include "driver/core_set.h"
#include "driver/night_scenarios.h"

namespace neap::bench {

struct FloodResult {
  cli::Json forecasts;  ///< neap-flood's report of each scenario.
  double process_cpu_s = 0;
};

struct FloodCommand {
  std::filesystem::path installation;
  std::filesystem::path directory;  ///< Receives the scenario files and the outputs.
  std::vector<std::string> arguments = {};
  CoreSet cores = {};
  double deadline_s = INFINITY;

  /// Throws if a forecast fails or `deadline_s` passes.
  FloodResult run_forecasts(std::span<const ForecastScenario> scenarios) const;
  /// Returns whether the installation's `neap-flood run` has the option `name`.
  bool has_option(std::string_view name) const;
  /// Returns neap-flood's report of `scenario`.
  cli::Json run_forecast(const ForecastScenario& scenario) const {
    return run_forecasts({&scenario, 1}).forecasts.at(0);
  }
};

/// Hashes of the names and contents of a forecast's output files.
struct OutputDigests {
  std::string results;  ///< The rasters and outflow.csv, which only a change of the model alters.
  std::string reports;  ///< All other files, which present those results.
};

/// `forecast` is an element of FloodResult::forecasts.
OutputDigests hash_forecast_output(const cli::Json& forecast);

/// Returns the field `name` of `forecast`. Throws if neap-flood is too old to report it.
double get_update_count(const cli::Json& forecast, const char* name);

/// Identifies the expected results of `scenario`. The results of the sample forecast identify the model.
std::string get_reference_key(const ForecastScenario& scenario, const OutputDigests& sample_digests);

}  // namespace neap::bench
