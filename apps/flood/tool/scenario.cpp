#include "tool/scenario.h"

#include <bit>
#include <limits>

#include "tool/boundary_tables.h"
#include "tool/cycle_settings.h"
#include "tool/input_hashes.h"
#include "tool/map_image.h"
#include "tool/raster_file.h"
#include "tool/scenario_tables.h"

namespace flood {
namespace {

constexpr double kMaxDurationS = 30 * 86400;
constexpr size_t kMaxOutflowIntervalCount = 50'000;
constexpr int kMaxMemberCount = 1000;
/// Depth times cells. It keeps the outflow shares of a member with twice the water within 63 bits.
constexpr double kMaxVolumeM = 2e9;

toml::table parse_toml(const std::filesystem::path& path) {
  if (!std::filesystem::is_regular_file(path)) {
    throw_error("{}: there is no such scenario file", path.string());
  }
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    throw_error("{}: {}", TomlReader::describe_source(error.source()), error.description());
  }
}

StormSettings read_storms(const toml::table& table) {
  const TomlReader reader(table, {"count"}, {"radius_m", "speed_m_per_s", "position_spread"});
  StormSettings storms;
  reader.read_number("count", 1, 64, storms.count);
  reader.read_number("radius_m", 1, 1e6, storms.radius_m);
  reader.read_number("speed_m_per_s", 0, 100, storms.speed_m_per_s);
  reader.read_number("position_spread", 0, 10, storms.position_spread);
  return storms;
}

Forecast read_settings(const TomlReader& reader) {
  Forecast forecast;
  reader.read_number("duration_s", 1, kMaxDurationS, forecast.duration_s);
  reader.read_number("seed", 0, std::numeric_limits<int64_t>::max(), forecast.seed);
  reader.read_number("inflow_spread", 0, 1, forecast.inflow_spread);
  reader.read_number("roughness_spread", 0, 0.9, forecast.roughness_spread);
  reader.read_number("outflow_interval_s", std::max(1.0, forecast.duration_s / kMaxOutflowIntervalCount), kMaxDurationS,
                     forecast.outflow_interval_s);
  reader.read_numbers("percentiles", 0, 100, kMaxListLength, forecast.percentiles);
  reader.read_numbers("warning_depths_m", 0.001, kMaxDepthM, kMaxListLength, forecast.warning_depths_m);
  reader.read_number("arrival_depth_m", 0.002, kMaxDepthM, forecast.arrival_depth_m);
  reader.read_number("steps_per_round", 1, kMaxStepsPerRound, forecast.steps_per_round);
  if (!std::has_single_bit(static_cast<unsigned>(forecast.steps_per_round))) {
    reader.reject_value("steps_per_round", "a power of two");
  }
  if (const toml::node* storms = reader.get_table().get("storms")) {
    if (!storms->is_table()) {
      reader.reject_value("storms", "a table");
    }
    forecast.storms = read_storms(*storms->as_table());
  }
  return forecast;
}

std::optional<Unit> read_unit(const TomlReader& reader, std::string_view key, bool allows_degrees) {
  const std::optional<std::string> name = reader.get_string(key);
  const std::optional<Unit> unit = parse_unit(name.value_or(""));
  if (name && (!unit || (unit == Unit::kDegree && !allows_degrees))) {
    reader.reject_value(key,
                        fmt::format(R"({}"metre", "foot" or "US survey foot")", allows_degrees ? "\"degree\", " : ""));
  }
  return unit;
}

Terrain read_generated_terrain(const toml::table& table, uint64_t seed) {
  const TomlReader reader(table, {"columns", "rows", "cell_size_m"}, {"seed"});
  Grid grid;
  reader.read_number("columns", 1, kMaxSideCellCount, grid.column_count);
  reader.read_number("rows", 1, kMaxSideCellCount, grid.row_count);
  reader.read_number("cell_size_m", 0.1, 100, grid.cell_width_m);
  reader.read_number("seed", 0, std::numeric_limits<int64_t>::max(), seed);
  grid.cell_height_m = grid.cell_width_m;
  check_grid_limits(grid);
  return generate_terrain(grid, seed);
}

void read_rasters(const TomlReader& reader, Scenario& scenario) {
  const TerrainUnits units{read_unit(reader, "horizontal_unit", true), read_unit(reader, "vertical_unit", false)};
  std::optional<std::vector<double>> nodata_values;
  if (reader.get_table().contains("terrain_nodata")) {
    constexpr double kMaxValue = std::numeric_limits<float>::max();
    reader.read_numbers("terrain_nodata", -kMaxValue, kMaxValue, kMaxListLength, nodata_values.emplace());
  }
  const toml::table* generated = reader.get_table().get_as<toml::table>("terrain");
  scenario.terrain = generated != nullptr
                         ? read_generated_terrain(*generated, scenario.forecast.seed)
                         : read_terrain(reader.get_path("terrain"), units, nodata_values, scenario.warnings);
  scenario.forecast.grid = scenario.terrain.grid;
  scenario.shading = shade_terrain(scenario.terrain);
  scenario.has_roughness_raster = reader.get_table()["manning_n"].is_string();
  if (scenario.has_roughness_raster) {
    scenario.features.roughness = read_roughness(reader.get_path("manning_n"), scenario.terrain, scenario.warnings);
    scenario.forecast.manning_n = 1;
  } else {
    reader.read_number("manning_n", kMinManningN, kMaxManningN, scenario.forecast.manning_n);
  }
}

/// Returns nothing if the key is absent.
auto read_time(const TomlReader& reader, std::string_view key, const auto& parse_text, std::string_view syntax) {
  const std::optional<std::string> text = reader.get_time_text(key);
  const auto time = text ? parse_text(*text) : std::nullopt;
  if (text && !time) {
    reader.reject_value(key, syntax);
  }
  return time;
}

/// The defaults depend on which inputs are themselves ensembles.
void read_ensemble_settings(const TomlReader& reader, Forecast& forecast) {
  std::vector<std::pair<int, std::string_view>> ensembles = {{forecast.rain_member_count, "the rainfall"}};
  for (const Boundary& boundary : forecast.boundaries) {
    ensembles.emplace_back(boundary.series.size(), boundary.is_stage ? "a stage" : "an inflow");
  }
  ensembles.emplace_back(std::max<size_t>(forecast.cycle.initial_states.size(), 1), "the initial state");
  const auto [max_count, largest_input] = std::ranges::max(ensembles);
  if (max_count > kMaxMemberCount) {
    throw_error("{}: {} has {} members, but the limit is {}", *reader.get_table().source().path, largest_input,
                max_count, kMaxMemberCount);
  }
  forecast.member_count = max_count;
  if (forecast.rain_member_count > 1) {
    forecast.rainfall_spread = 0;
  }
  reader.read_number("members", 1, kMaxMemberCount, forecast.member_count);
  reader.read_number("rainfall_spread", 0, 1, forecast.rainfall_spread);
  for (const auto& [count, input] : ensembles) {
    if (forecast.member_count % count != 0 && reader.get_table().contains("members")) {
      reader.reject_value("members", fmt::format("a multiple of {}'s {} members", input, count));
    }
    if (forecast.member_count % count != 0) {
      throw_error("{}: {} has {} members, but {} has {}; set members to a multiple of both",
                  *reader.get_table().source().path, input, count, largest_input, max_count);
    }
  }
}

void check_water_volume(const std::filesystem::path& path, const Scenario& scenario) {
  const Grid& grid = scenario.forecast.grid;
  const auto cell_count = static_cast<double>(scenario.terrain.bed_m.size());
  double depth_m = 0;
  for (const std::vector<RainSample>& series : scenario.rain) {
    depth_m = std::max(depth_m, std::ranges::max(series, {}, &RainSample::cumulative_m).cumulative_m);
  }
  for (const Boundary& boundary : scenario.forecast.boundaries) {
    const double peak_m3_per_s = boundary.is_stage ? 0 : boundary.get_max_value();
    depth_m += peak_m3_per_s * scenario.forecast.duration_s / (cell_count * grid.cell_width_m * grid.cell_height_m);
  }
  if (depth_m > kMaxVolumeM / cell_count) {
    throw_error("{}: rain and inflow of up to {:.1f} m exceed the limit of {:.1f} m for a terrain of this size",
                path.string(), depth_m, kMaxVolumeM / cell_count);
  }
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, TilingOptions tiling_options) {
  const toml::table table = parse_toml(path);
  // clang-format off
  const TomlReader reader(table, {"terrain", "duration_s"}, {
      "rainfall", "rainfall_grid", "storms", "inflow", "stage", "closed_edges", "gauge", "start_time", "max_gap_s",
      "deadline", "members", "seed", "manning_n", "rainfall_spread", "roughness_spread", "inflow_spread", "percentiles",
      "warning_depths_m", "arrival_depth_m", "outflow_interval_s", "horizontal_unit", "vertical_unit",
      "accept_voids", "steps_per_round", "task_ms", "tile_size", "initial_state", "initial_water_level",
      "save_state_at", "infiltration_mm_per_h", "drainage_mm_per_h", "terrain_nodata", "river_outlets",
      "rounds_per_exchange"});
  // clang-format on
  Scenario scenario{.name = path.stem(),
                    .forecast = read_settings(reader),
                    .deadline = read_time(reader, "deadline", parse_deadline, kDeadlineSyntax)};
  TimeAxis axis{scenario.forecast.duration_s,
                read_time(
                    reader, "start_time", [](const std::string& text) { return parse_timestamp(text); },
                    "an ISO 8601 timestamp such as 2024-05-31T18:00:00Z")};
  reader.read_number("max_gap_s", 1, 1e9, axis.max_gap_s);
  reader.read_number("task_ms", 0.01, 10'000, tiling_options.task_ms);
  reader.read_number("tile_size", kMinTileSize, kMaxTileSize, tiling_options.tile_size);
  reader.read_number("rounds_per_exchange", 1, kMaxRoundsPerExchange, tiling_options.rounds_per_exchange);

  read_rasters(reader, scenario);
  read_rain_inputs(reader, axis, scenario);
  read_boundaries(reader, axis, scenario);
  check_water_volume(path, scenario);
  scenario.start_time = axis.start;
  read_cycle_settings(reader, scenario);
  read_ensemble_settings(reader, scenario.forecast);
  read_gauges(reader, scenario);
  scenario.input_hashes = compute_input_hashes(scenario);
  scenario.tiling = make_tiling(scenario.forecast, tiling_options);
  return scenario;
}

size_t estimate_cell_count(const std::filesystem::path& path) try {
  const toml::table table = parse_toml(path);
  if (const std::optional<std::string> name = table["terrain"].value<std::string>()) {
    return count_raster_cells(path.parent_path() / *name);
  }
  return table["terrain"]["columns"].value_or(0U) * size_t{table["terrain"]["rows"].value_or(0U)};
} catch (const std::runtime_error&) {
  return 0;
}

}  // namespace flood
