#include "tool/scenario_tables.h"

#include <absl/strings/ascii.h>

#include "tool/location.h"
#include "tool/rainfall_file.h"
#include "tool/rainfall_grid.h"
#include "tool/series_file.h"

namespace flood {
namespace {

constexpr size_t kMaxBoundaryCount = 64;
/// Every round of a member decodes them.
constexpr size_t kMaxBoundarySampleCount = 10'000;
constexpr double kMaxDischargeM3PerS = 500'000;
constexpr size_t kMaxGaugeCount = 100;
constexpr size_t kMaxGaugeNameBytes = 200;
/// Spreadsheets open no more.
constexpr size_t kMaxHydrographRowCount = 1'000'000;

void check_member_count(const TomlReader& reader, int declared_count, int actual_count) {
  int stated_count = 0;
  reader.read_number("member_count", 1, 1'000'000, stated_count);
  if (stated_count == 0 && actual_count < declared_count) {
    throw_error(
        "rainfall {0}: the ensemble is incomplete: it declares {1} members, but has {2}; supply the others, or set "
        "member_count = {2} in [rainfall_grid] to use this subset",
        reader.list_paths("file")[0].string(), declared_count, actual_count);
  }
  if (stated_count != 0 && stated_count != actual_count) {
    reader.reject_value("member_count", fmt::format("the number of members in the files, {}", actual_count));
  }
}

void read_rainfall_grids(const toml::table& table, TimeAxis& axis, Scenario& scenario) {
  const TomlReader reader(table, {"file"}, {"variable", "unit", "accumulation", "member_dimension", "member_count"});
  RainfallGridOptions options{reader.get_string("variable").value_or(""), reader.get_string("unit").value_or("")};
  if (const std::optional<std::string> name = reader.get_string("accumulation")) {
    if (name != "interval" && name != "running" && name != "forward") {
      reader.reject_value("accumulation", R"("interval", "running" or "forward")");
    }
    options.accumulation = name == "interval"  ? Accumulation::kInterval
                           : name == "running" ? Accumulation::kRunning
                                               : Accumulation::kForward;
  }
  options.member_dimension = reader.get_string("member_dimension").value_or("");
  int declared_member_count = 0;
  const std::vector<std::filesystem::path> paths = reader.list_paths("file");
  for (const std::filesystem::path& path : paths) {
    RainfallGrid grid = read_rainfall_grid(path, options, scenario.terrain, axis, scenario.warnings);
    if (!scenario.rain.empty() && grid.cell_indexes != scenario.features.rain_cell_indexes) {
      throw_error("rainfall {}: the grid differs from that of {}; all members need the same grid", path.string(),
                  paths[0].string());
    }
    if (paths.size() * grid.members.size() * (grid.members[0].size() - grid.cell_count) > kMaxRainSampleCount) {
      reader.reject_value("file",
                          fmt::format("files with at most {} values over the terrain in all", kMaxRainSampleCount));
    }
    scenario.forecast.rain_cell_count = grid.cell_count;
    scenario.features.rain_cell_indexes = std::move(grid.cell_indexes);
    std::ranges::move(grid.members, std::back_inserter(scenario.rain));
    declared_member_count = std::max(declared_member_count, grid.declared_member_count);
  }
  check_member_count(reader, declared_member_count, static_cast<int>(scenario.rain.size()));
}

/// Returns the rows that the forecast needs, with `datum` subtracted from their values.
std::vector<BoundarySample> select_boundary_samples(const SeriesFile& file, double duration_s, double datum) {
  const std::vector<double>& times_s = file.get_times_s();
  if (times_s.front() > 0) {
    throw_error("{} is {} s after the start; a boundary's series must cover the forecast", file.describe_time(0),
                times_s.front());
  }
  if (times_s.back() < duration_s) {
    throw_error("{} is {} s before the end; a boundary's series must cover the forecast",
                file.describe_time(times_s.size() - 1), duration_s - times_s.back());
  }
  std::vector<BoundarySample> samples;
  for (size_t index = std::ranges::upper_bound(times_s, 0.0) - times_s.begin() - 1;
       samples.empty() || samples.back().time_s < duration_s; ++index) {
    if (samples.size() == kMaxBoundarySampleCount) {
      throw_error("{} exceeds the limit of {} rows within the forecast", file.describe_time(index),
                  kMaxBoundarySampleCount);
    }
    samples.push_back({times_s[index], file.get_values()[index] - datum});
  }
  return samples;
}

const Boundary& add_boundary(const toml::table& table, bool is_stage, TimeAxis& axis, Scenario& scenario) {
  const TomlReader reader(table, {"file"}, {"point", "line", "edge"});
  Terrain& terrain = scenario.terrain;
  Boundary boundary{.is_stage = is_stage, .min_bed_m = kWallBed};
  for (const Cell cell : read_location(reader, terrain).cells) {
    scenario.features.boundary_cells.push_back(
        {cell, static_cast<uint32_t>(scenario.forecast.boundaries.size()), terrain.get_bed_m(cell)});
    terrain.wall_boxes.push_back({dilate(cell.get_box().columns, 1), cell.get_box().rows});
    terrain.wall_boxes.push_back({cell.get_box().columns, dilate(cell.get_box().rows, 1)});
    boundary.box = enclose(boundary.box, cell.get_box());
    boundary.min_bed_m = std::min<double>(boundary.min_bed_m, terrain.get_bed_m(cell));
    ++boundary.cell_count;
  }
  const std::filesystem::path path = reader.get_path("file");
  const double lowest_m = terrain.datum_m + boundary.min_bed_m;
  const SeriesFile file = is_stage
                              ? SeriesFile(path, {"level_m"}, kMinElevationM, std::floor(lowest_m + kMaxDepthM), axis)
                              : SeriesFile(path, {"discharge_m3_per_s", "discharge (m3/s)", "discharge (m³/s)"}, 0,
                                           kMaxDischargeM3PerS, axis);
  std::ranges::copy(file.get_warnings(), std::back_inserter(scenario.warnings));
  boundary.samples = select_boundary_samples(file, axis.duration_s, is_stage ? terrain.datum_m : 0);
  if (is_stage && std::ranges::max(boundary.samples, {}, &BoundarySample::value).value <= boundary.min_bed_m) {
    scenario.warnings.push_back(
        fmt::format("{}: level_m never exceeds the boundary's lowest elevation of {:.2f} m; it must be an elevation in "
                    "the terrain's datum, not a depth",
                    path.string(), lowest_m));
  }
  return scenario.forecast.boundaries.emplace_back(std::move(boundary));
}

/// Returns the names of the edges that stay open.
std::vector<std::string_view> close_edges(const TomlReader& reader, Terrain& terrain) {
  std::vector<std::string_view> open_edges(kEdgeNames.begin(), kEdgeNames.end());
  const toml::node* names = reader.get_table().get("closed_edges");
  if (names == nullptr) {
    return open_edges;
  }
  const std::string syntax = fmt::format("an array of {}", kEdgeSyntax);
  if (!names->is_array()) {
    reader.reject_value("closed_edges", syntax);
  }
  for (const toml::node& element : *names->as_array()) {
    const std::string name = element.value_or("");
    const std::optional<Box> box = find_edge(terrain, name, 1);
    if (!box) {
      reader.reject_value("closed_edges", syntax);
    }
    terrain.wall_boxes.push_back(*box);
    std::erase(open_edges, name);
  }
  return open_edges;
}

void add_gauge(const toml::table& table, Scenario& scenario) {
  const TomlReader reader(table, {"name"}, {"point", "line", "warning_depths_m"});
  Gauge gauge{.name = *reader.get_string("name"), .warning_depths_m = scenario.forecast.warning_depths_m};
  if (gauge.name.empty() || gauge.name.size() > kMaxGaugeNameBytes ||
      std::ranges::any_of(gauge.name, absl::ascii_iscntrl) ||
      std::ranges::count(scenario.gauges, gauge.name, &Gauge::name) > 0) {
    reader.reject_value("name", fmt::format("one line of 1 to {} bytes that no other gauge has", kMaxGaugeNameBytes));
  }
  reader.read_numbers("warning_depths_m", 0.001, kMaxDepthM, kMaxListLength, gauge.warning_depths_m);
  auto [cells, probes] = read_location(reader, scenario.terrain);
  if (table.contains("line") && probes.empty()) {
    reader.reject_value("line", "at least one cell long");
  }
  gauge.cell = std::ranges::min(cells, {}, [&](Cell cell) { return scenario.terrain.get_bed_m(cell); });
  gauge.elevation_m = scenario.terrain.datum_m + scenario.terrain.get_bed_m(gauge.cell);
  gauge.has_discharge = !probes.empty();
  probes.push_back({.cell = gauge.cell, .quantity = GaugeQuantity::kDepth});
  probes.push_back({.cell = gauge.cell, .quantity = GaugeQuantity::kPeakRise});
  for (Probe& probe : probes) {
    probe.gauge_index = scenario.gauges.size();
    scenario.features.probes.push_back(probe);
  }
  scenario.gauges.push_back(std::move(gauge));
}

}  // namespace

void read_rain_inputs(const TomlReader& reader, TimeAxis& axis, Scenario& scenario) {
  const toml::table& table = reader.get_table();
  if (table.contains("storms") && !table.contains("rainfall")) {
    reader.reject_value("storms", "used together with the key rainfall");
  }
  if (const toml::node* grid = table.get("rainfall_grid")) {
    if (!grid->is_table() || table.contains("rainfall")) {
      reader.reject_value("rainfall_grid", "a table, in a scenario without the key rainfall");
    }
    read_rainfall_grids(*grid->as_table(), axis, scenario);
  } else if (table.contains("rainfall")) {
    for (const std::filesystem::path& path : reader.list_paths("rainfall")) {
      if (path.extension().string().starts_with(".nc") || path.extension().string().starts_with(".gr")) {
        reader.reject_value("rainfall", "CSV; name a NetCDF or GRIB file with rainfall_grid.file");
      }
      scenario.rain.push_back(read_rainfall(path, axis, scenario.warnings));
    }
  } else if (table.contains("inflow") || table.contains("stage")) {
    scenario.rain = {{RainSample{}}};
  } else {
    throw_error("{}: the scenario has no water; add rainfall, rainfall_grid, [[inflow]] or [[stage]]",
                *table.source().path);
  }
  scenario.forecast.rain_member_count = static_cast<int>(scenario.rain.size());
}

void read_boundaries(const TomlReader& reader, TimeAxis& axis, Scenario& scenario) {
  const std::vector<std::string_view> open_edges = close_edges(reader, scenario.terrain);
  for (const toml::table* table : reader.list_tables("inflow", kMaxBoundaryCount)) {
    const Box nearby = dilate(add_boundary(*table, false, axis, scenario).box, 2);
    for (const std::string_view edge : open_edges) {
      if ((*table)["edge"] != edge && !intersect(nearby, *find_edge(scenario.terrain, edge)).is_empty()) {
        scenario.warnings.push_back(
            fmt::format("{0}: the inflow is beside the open {1} edge, where its water can leave at once; add \"{1}\" "
                        "to closed_edges to prevent that",
                        TomlReader::describe_source(table->source()), edge));
      }
    }
  }
  for (const toml::table* table : reader.list_tables("stage", kMaxBoundaryCount)) {
    add_boundary(*table, true, axis, scenario);
  }
}

void read_gauges(const TomlReader& reader, Scenario& scenario) {
  Forecast& forecast = scenario.forecast;
  for (const toml::table* table : reader.list_tables("gauge", kMaxGaugeCount)) {
    add_gauge(*table, scenario);
    ++forecast.gauge_count;
    if (forecast.get_outflow_interval_count() * forecast.member_count * forecast.gauge_count > kMaxHydrographRowCount) {
      throw_error("{}: with this gauge, gauges.csv exceeds the limit of {} rows; increase outflow_interval_s",
                  TomlReader::describe_source(table->source()), kMaxHydrographRowCount);
    }
  }
}

}  // namespace flood
