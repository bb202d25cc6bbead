#include "tool/stored_format_3.h"

#include <neap/value.h>

namespace flood::format_3 {
namespace {

// The encoding is positional, so these copies of the released types must never change.

struct StoredBoundary {
  bool is_stage = false;
  Box box;
  int cell_count = 0;
  double min_bed_m = 0;
  std::vector<std::array<double, 2>> samples;
};

struct StoredForecast {
  std::tuple<int, int, double, double> grid;
  double duration_s = 0;
  int member_count = 0;
  uint64_t seed = 0;
  double manning_n = 0;
  double rainfall_spread = 0;
  double roughness_spread = 0;
  std::tuple<int, double, double, double> storms;
  int steps_per_round = 0;
  double outflow_interval_s = 0;
  std::vector<double> percentiles;
  std::vector<double> warning_depths_m;
  double arrival_depth_m = 0;
  double inflow_spread = 0;
  std::vector<StoredBoundary> boundaries;
  int gauge_count = 0;
  int rain_cell_count = 0;
  int rain_member_count = 0;
};

struct StoredDescription {
  std::string name;
  StoredForecast forecast;
  std::tuple<Box, int, int, int, double> tiling;
  std::tuple<std::array<double, 6>, std::string, std::optional<double>> georeference;
  std::vector<std::byte> packed_nodata_bits;
  bool has_roughness_raster = false;
  std::vector<std::tuple<std::string, Cell, double, bool, std::vector<double>>> gauges;
  std::string start_time;
  std::vector<uint8_t> shading;
};

Forecast convert_forecast(const StoredForecast& stored) {
  Forecast forecast{.duration_s = stored.duration_s,
                    .member_count = stored.member_count,
                    .seed = stored.seed,
                    .manning_n = stored.manning_n,
                    .rainfall_spread = stored.rainfall_spread,
                    .roughness_spread = stored.roughness_spread,
                    .steps_per_round = stored.steps_per_round,
                    .outflow_interval_s = stored.outflow_interval_s,
                    .percentiles = stored.percentiles,
                    .warning_depths_m = stored.warning_depths_m,
                    .arrival_depth_m = stored.arrival_depth_m,
                    .inflow_spread = stored.inflow_spread,
                    .gauge_count = stored.gauge_count,
                    .rain_cell_count = stored.rain_cell_count,
                    .rain_member_count = stored.rain_member_count};
  Grid& grid = forecast.grid;
  std::tie(grid.column_count, grid.row_count, grid.cell_width_m, grid.cell_height_m) = stored.grid;
  StormSettings& storms = forecast.storms;
  std::tie(storms.count, storms.radius_m, storms.speed_m_per_s, storms.position_spread) = stored.storms;
  return forecast;
}

}  // namespace

Description decode_description(std::string_view bytes) {
  const auto stored = neap::decode_value<StoredDescription>(bytes);
  Description description{.name = stored.name,
                          .forecast = convert_forecast(stored.forecast),
                          .packed_nodata_bits = stored.packed_nodata_bits,
                          .has_roughness_raster = stored.has_roughness_raster,
                          .start_time = stored.start_time,
                          .shading = stored.shading};
  Tiling& tiling = description.tiling;
  std::tie(tiling.model_box, tiling.tile_width, tiling.tile_height, tiling.halo_width, tiling.task_update_count) =
      stored.tiling;
  Georeference& georeference = description.georeference;
  std::tie(georeference.transform, georeference.projection_wkt, georeference.nodata_value) = stored.georeference;
  for (const auto& stored_gauge : stored.gauges) {
    Gauge& gauge = description.gauges.emplace_back();
    std::tie(gauge.name, gauge.cell, gauge.elevation_m, gauge.has_discharge, gauge.warning_depths_m) = stored_gauge;
  }
  description.warnings = {
      "an earlier version of neap-flood computed this forecast, with a model that overestimates the depth of narrow "
      "rivers and of tides, and did not store its input warnings"};
  return description;
}

MemberTotals decode_member_totals(std::string_view bytes) {
  MemberTotals totals;
  std::tie(totals.max_depth, totals.rain_volume, totals.inflow_volume, totals.stored_volume, totals.step_count,
           totals.restart_count, totals.outflow_volumes, totals.gauge_samples) =
      neap::decode_value<std::tuple<uint32_t, uint64_t, uint64_t, uint64_t, uint64_t, uint64_t, std::vector<int64_t>,
                                    std::vector<int64_t>>>(bytes);
  totals.max_flood_depth = totals.max_depth;
  return totals;
}

}  // namespace flood::format_3
