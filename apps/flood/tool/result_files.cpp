#include "tool/result_files.h"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <future>
#include <numeric>

#include "tool/error.h"
#include "tool/gauge_netcdf.h"
#include "tool/layer_files.h"
#include "tool/output_directory.h"
#include "tool/report.h"
#include "tool/state_file.h"

namespace flood {
namespace {

uint64_t sum_outflow(const MemberTotals& member) {
  // No input limit bounds the water that flows through a stage boundary.
  return std::accumulate(member.outflow_volumes.begin(), member.outflow_volumes.end(), __int128_t{0}) /
         kOutflowShareCount;
}

double compute_volume_error(const MemberTotals& member) {
  const uint64_t input_volume = member.initial_volume + member.rain_volume + member.inflow_volume;
  const auto imbalance =
      static_cast<int64_t>(input_volume - member.stored_volume - member.loss_volume - sum_outflow(member));
  return static_cast<double>(std::abs(imbalance)) / static_cast<double>(std::max<uint64_t>(input_volume, 1));
}

/// Returns the largest of any member.
double get_froude_limited_area_m2(const Grid& grid, const ForecastResult& result) {
  const auto member = std::ranges::max_element(result.members, {}, &MemberTotals::froude_limited_cell_count);
  return static_cast<double>(member->froude_limited_cell_count) * grid.cell_width_m * grid.cell_height_m;
}

std::vector<std::string> list_layer_file_names(const Forecast& forecast) {
  std::vector<std::string> names = {"depth_max.tif"};
  for (const double percentile : forecast.percentiles) {
    names.push_back(fmt::format("depth_p{}.tif", percentile));
  }
  for (const double depth_m : forecast.warning_depths_m) {
    names.push_back(fmt::format("exceedance_{}m.tif", depth_m));
  }
  names.emplace_back("arrival_time.tif");
  return names;
}

std::string format_summary(const Scenario& scenario, const ForecastResult& result) {
  const Forecast& forecast = scenario.forecast;
  const Grid& grid = forecast.grid;
  nlohmann::ordered_json summary = {
      {"max_depth_m", get_max_depth_m(result)},    {"volume_error", get_volume_error(result)},
      {"duration_s", forecast.duration_s},         {"seed", forecast.seed},
      {"column_count", grid.column_count},         {"row_count", grid.row_count},
      {"cell_width_m", grid.cell_width_m},         {"cell_height_m", grid.cell_height_m},
      {"rasters", list_layer_file_names(forecast)}};
  summary["permanent_water_area_m2"] = get_permanent_water_area_m2(forecast);
  summary["froude_limited_area_m2"] = get_froude_limited_area_m2(grid, result);
  summary["warnings"] = list_quality_warnings(scenario, result);
  for (const auto& [name, share] : list_outflow_shares(scenario, result)) {
    summary["outflow_shares"][name] = share;
  }
  for (const auto& [name, hash] : scenario.input_hashes) {
    summary["input_hashes"][name] = hash;
  }
  if (scenario.start_time) {
    summary["start_time"] = format_timestamp(*scenario.start_time);
    if (forecast.cycle.save_time_s > 0) {
      summary["state"] = get_state_file_name(*scenario.start_time, forecast.cycle.save_time_s);
    }
  }
  for (const Gauge& gauge : scenario.gauges) {
    summary["gauges"].push_back({{"name", gauge.name},
                                 {"row", gauge.cell.row + 1},
                                 {"column", gauge.cell.column + 1},
                                 {"elevation_m", gauge.elevation_m}});
  }
  for (int index = 0; index < forecast.member_count; ++index) {
    const Member member = draw_member(forecast, index);
    const MemberTotals& totals = result.members[index];
    summary["members"].push_back({{"rain_factor", member.rain_factor},
                                  {"inflow_factor", member.inflow_factor},
                                  {scenario.has_roughness_raster ? "roughness_factor" : "manning_n", member.manning_n},
                                  {"max_depth_m", convert_to_metres(totals.max_depth)},
                                  {"initial_volume_m3", convert_to_cubic_metres(grid, totals.initial_volume)},
                                  {"rain_volume_m3", convert_to_cubic_metres(grid, totals.rain_volume)},
                                  {"inflow_volume_m3", convert_to_cubic_metres(grid, totals.inflow_volume)},
                                  {"loss_volume_m3", convert_to_cubic_metres(grid, totals.loss_volume)},
                                  {"stored_volume_m3", convert_to_cubic_metres(grid, totals.stored_volume)},
                                  {"outflow_volume_m3", convert_to_cubic_metres(grid, sum_outflow(totals))},
                                  {"volume_error", compute_volume_error(totals)},
                                  {"step_count", totals.step_count},
                                  {"restart_count", totals.restart_count}});
  }
  // Warnings quote file names and input, which need not be UTF-8.
  return summary.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

void write_text(const std::filesystem::path& path, const std::string& text) {
  std::ofstream file(path, std::ios::binary);
  file << text;
  file.close();
  if (!file) {
    throw_error("cannot write {}: {}", path.string(), std::strerror(errno));
  }
}

}  // namespace

double get_max_depth_m(const ForecastResult& result) {
  return convert_to_metres(std::ranges::max_element(result.members, {}, &MemberTotals::max_depth)->max_depth);
}

double get_volume_error(const ForecastResult& result) {
  return compute_volume_error(*std::ranges::max_element(result.members, {}, compute_volume_error));
}

std::vector<std::string> list_quality_warnings(const Scenario& scenario, const ForecastResult& result) {
  std::vector<std::string> warnings = scenario.warnings;
  if (const double area_m2 = get_froude_limited_area_m2(scenario.forecast.grid, result); area_m2 > 0) {
    warnings.push_back(fmt::format(
        "the Froude limit decides the peak depth of {:.0f} square metres that are flooded by over {} m; the "
        "model gives critical depth there, and supercritical flow would be shallower and faster",
        area_m2, scenario.forecast.get_flood_depth_m()));
  }
  return warnings;
}

void write_result_files(const std::filesystem::path& directory, const Scenario& scenario,
                        const ForecastResult& result) {
  if (const double volume_error = get_volume_error(result); volume_error != 0) {
    throw_error(
        "the result is wrong: volume_error is {:.3g}, but must be 0; run the forecast again, on a cluster with "
        "--verify",
        volume_error);
  }
  const std::vector<std::string> names = list_layer_file_names(scenario.forecast);
  std::vector<LayerFile> layer_files;
  layer_files.reserve(names.size());
  for (size_t index = 0; index < names.size(); ++index) {
    layer_files.push_back({directory / names[index], result.layers[index]});
  }
  layer_files.back().range = {1, scenario.forecast.duration_s + 1};  // Of arrival times.
  std::future<void> layer_writes = std::async(std::launch::async, [&] { write_layers(scenario.terrain, layer_files); });
  // Each pass over a layer has a thread, so that all follow the download.
  const std::shared_future warnings =
      std::async(std::launch::async, [&] { return list_flood_warnings(scenario, result); }).share();
  write_text(directory / "report.html", format_report(scenario, result, warnings));
  write_text(directory / "warnings.csv", format_warnings_csv(scenario, warnings.get()));
  if (!scenario.gauges.empty()) {
    write_text(directory / "gauges.csv", format_gauges_csv(scenario, result));
    if (scenario.start_time) {
      write_gauge_netcdf(directory / "gauges.nc", scenario, result);
    }
  }
  if (scenario.forecast.cycle.save_time_s > 0) {
    write_state_file(directory, scenario, result.saved_members.get());
  }
  layer_writes.get();
  write_text(directory / "outflow.csv", format_outflow_csv(scenario.forecast, result));
  write_text(directory / kSummaryFileName, format_summary(scenario, result));
}

}  // namespace flood
