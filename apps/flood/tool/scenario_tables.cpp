#include "tool/scenario_tables.h"

#include <absl/strings/ascii.h>

#include "tool/location.h"
#include "tool/outline.h"
#include "tool/rainfall_ensemble.h"
#include "tool/rainfall_file.h"
#include "tool/rainfall_grid.h"

namespace flood {
namespace {

constexpr size_t kMaxGaugeCount = 100;
constexpr size_t kMaxGaugeNameBytes = 200;
/// Spreadsheets open no more.
constexpr size_t kMaxHydrographRowCount = 1'000'000;

void check_member_count(const TomlReader& reader, int declared_count, std::span<const RainfallMember> members) {
  int stated_count = 0;
  reader.read_number("member_count", 1, 1'000'000, stated_count);
  if (stated_count == 0) {
    check_ensemble_completeness(members, declared_count);
  } else if (stated_count != std::ssize(members)) {
    reader.reject_value("member_count", fmt::format("the number of members in the files, {}", members.size()));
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
  std::vector<RainfallMember> members;
  for (size_t file_index = 0; file_index < paths.size(); ++file_index) {
    const std::filesystem::path& path = paths[file_index];
    RainfallGrid grid = read_rainfall_grid(path, options, scenario.terrain, axis, scenario.warnings);
    if (file_index > 0 && grid.cell_indexes != scenario.features.rain_cell_indexes) {
      throw_error("rainfall {}: the grid differs from that of {}; all members need the same grid", path.string(),
                  paths[0].string());
    }
    if (paths.size() * grid.members.size() * (grid.members[0].samples.size() - grid.cell_count) > kMaxRainSampleCount) {
      reader.reject_value("file",
                          fmt::format("files with at most {} values over the terrain in all", kMaxRainSampleCount));
    }
    scenario.forecast.rain_cell_count = grid.cell_count;
    scenario.features.rain_cell_indexes = std::move(grid.cell_indexes);
    for (RainfallMember& member : grid.members) {
      member.file_index = file_index;
      members.push_back(std::move(member));
    }
    declared_member_count = std::max(declared_member_count, grid.declared_member_count);
  }
  check_member_consistency(members);
  check_member_count(reader, declared_member_count, members);
  for (RainfallMember& member : members) {
    scenario.rain.push_back(std::move(member.samples));
  }
}

/// Water enters a boundary's cell without crossing the outline. So the section goes around such a cell, on its inner
/// side, instead of along its outer face.
void divert_section(const Scenario& scenario, std::vector<Probe>& probes) {
  const Terrain& terrain = scenario.terrain;
  const auto width_m = static_cast<float>(terrain.grid.cell_width_m);
  const auto height_m = static_cast<float>(terrain.grid.cell_height_m);
  for (const Probe& probe : std::vector(probes)) {
    const Cell before = move_cell(probe.cell, probe.x_face_length_m != 0 ? Cell{1, 0} : Cell{0, 1}, -1);
    const bool is_before_inside = is_domain_bed(sample_bed_m(terrain, before));
    const Cell cell = is_before_inside ? before : probe.cell;
    if (is_before_inside == is_domain_bed(sample_bed_m(terrain, probe.cell)) ||
        std::ranges::count(scenario.features.boundary_cells, cell, &BoundaryCell::cell) == 0) {
      continue;
    }
    // The cell's net outflow, with the sign that cancels the outer face.
    const float sign = (probe.x_face_length_m + probe.y_face_length_m > 0) == is_before_inside ? -1 : 1;
    probes.push_back({cell, 0, probe.quantity, -sign * height_m, -sign * width_m});
    probes.push_back({move_cell(cell, {1, 0}), 0, probe.quantity, sign * height_m, 0});
    probes.push_back({move_cell(cell, {0, 1}), 0, probe.quantity, 0, sign * width_m});
  }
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
  auto [cells, probes, omitted_cells, is_behind_nodata] = read_location(reader, scenario.terrain);
  if (table.contains("line") && probes.empty()) {
    reader.reject_value("line", "at least one cell long");
  }
  gauge.cell = std::ranges::min(cells, {}, [&](Cell cell) { return scenario.terrain.get_bed_m(cell); });
  gauge.elevation_m = scenario.terrain.datum_m + scenario.terrain.get_bed_m(gauge.cell);
  gauge.has_discharge = !probes.empty();
  divert_section(scenario, probes);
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
