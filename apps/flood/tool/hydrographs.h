// A forecast's time series and flood warnings, in SI units, and their CSV files.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tool/scenario.h"

namespace flood {

/// For each member, a value for each output interval.
using EnsembleSeries = std::vector<std::vector<double>>;

double get_interval_end_s(const Forecast& forecast, size_t interval);
double convert_to_cubic_metres(const Grid& grid, uint64_t volume);

/// Returns the mean discharge out of the domain in each interval.
EnsembleSeries list_outflows(const Forecast& forecast, const ForecastResult& result);

/// Returns the value at the end of each interval. For kPeakRise, that is the peak depth so far.
EnsembleSeries list_gauge_values(const Forecast& forecast, const ForecastResult& result, size_t gauge_index,
                                 GaugeQuantity quantity);

/// The areas in which at least one member, at least half of them, and all of them exceed a depth.
struct FloodedAreas {
  double any_member_m2 = 0;
  double half_of_members_m2 = 0;
  double all_members_m2 = 0;

  bool operator==(const FloodedAreas&) const = default;
};

/// A warning depth that at least one member exceeds.
struct FloodWarning {
  std::string gauge_name;  ///< Empty for the terrain as a whole.
  double warning_depth_m = 0;
  double probability = 0;  ///< The fraction of members. For the terrain, they need not exceed it in the same cell.
  double max_depth_m = 0;
  std::optional<double> earliest_time_s;  ///< At a gauge: the start of the interval of the first exceedance.
  std::optional<FloodedAreas> areas;      ///< For the terrain.
};

/// Lists the gauges in order and then the terrain, each from its highest warning depth down.
std::vector<FloodWarning> list_flood_warnings(const Scenario& scenario, const ForecastResult& result);

/// Returns the fraction of all members' outflow that crosses the outline towards "west", "east", "north" and "south",
/// and that leaves through "stages". All are 0 if there is no outflow, and a result of an earlier release has none.
std::vector<std::pair<std::string, double>> list_outflow_shares(const Scenario& scenario, const ForecastResult& result);
/// Returns the shares above 0 as text such as "south 97.5%, stages 2.5%".
std::string format_outflow_shares(const Scenario& scenario, const ForecastResult& result);

std::string format_outflow_csv(const Forecast& forecast, const ForecastResult& result);
std::string format_gauges_csv(const Scenario& scenario, const ForecastResult& result);
std::string format_warnings_csv(const Scenario& scenario, std::span<const FloodWarning> warnings);

}  // namespace flood
