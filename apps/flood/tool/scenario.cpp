#include "tool/scenario.h"

#include <bit>
#include <limits>

#include "tool/rainfall_file.h"
#include "tool/raster_file.h"
#include "tool/toml_reader.h"

namespace flood {
namespace {

constexpr double kMaxDurationS = 30 * 86400;
constexpr size_t kMaxOutflowIntervalCount = 50'000;
constexpr size_t kMaxListLength = 16;
/// Rain times cells. It keeps the outflow shares of a member with twice the rain within 63 bits.
constexpr double kMaxRainVolumeM = 2e9;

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
  reader.read_number("members", 1, 1000, forecast.member_count);
  reader.read_number("seed", 0, std::numeric_limits<int64_t>::max(), forecast.seed);
  reader.read_number("manning_n", 0.01, 1, forecast.manning_n);
  reader.read_number("rainfall_spread", 0, 1, forecast.rainfall_spread);
  reader.read_number("roughness_spread", 0, 0.9, forecast.roughness_spread);
  reader.read_number("outflow_interval_s", std::max(1.0, forecast.duration_s / kMaxOutflowIntervalCount), kMaxDurationS,
                     forecast.outflow_interval_s);
  reader.read_numbers("percentiles", 0, 100, kMaxListLength, forecast.percentiles);
  reader.read_numbers("warning_depths_m", 0.001, kMaxDepthM, kMaxListLength, forecast.warning_depths_m);
  return forecast;
}

int read_steps_per_round(const TomlReader& reader, const Grid& grid) {
  int step_count = select_steps_per_round(grid);
  reader.read_number("steps_per_round", 1, kMaxStepsPerRound, step_count);
  if (!std::has_single_bit(static_cast<unsigned>(step_count))) {
    reader.reject_value("steps_per_round", "a power of two");
  }
  return step_count;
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

}  // namespace

Scenario load_scenario(const std::filesystem::path& path, int default_tile_size) {
  const toml::table table = parse_toml(path);
  const TomlReader reader(
      table, {"terrain", "rainfall", "duration_s"},
      {"members", "seed", "manning_n", "rainfall_spread", "roughness_spread", "percentiles", "warning_depths_m",
       "outflow_interval_s", "horizontal_unit", "vertical_unit", "steps_per_round", "tile_size", "storms"});
  Scenario scenario{.forecast = read_settings(reader)};
  if (const toml::table* storms = table.get_as<toml::table>("storms")) {
    scenario.forecast.storms = read_storms(*storms);
  } else if (table.contains("storms")) {
    reader.reject_value("storms", "a table");
  }
  int tile_size = default_tile_size;
  reader.read_number("tile_size", kMinTileSize, kMaxTileSize, tile_size);
  const TerrainUnits units{read_unit(reader, "horizontal_unit", true), read_unit(reader, "vertical_unit", false)};

  const std::filesystem::path rainfall_path = path.parent_path() / *reader.get_string("rainfall");
  scenario.rain = read_rainfall(rainfall_path, scenario.forecast.duration_s, scenario.warnings);
  if (const toml::table* generated = table.get_as<toml::table>("terrain")) {
    scenario.terrain = read_generated_terrain(*generated, scenario.forecast.seed);
  } else {
    scenario.terrain = read_terrain(path.parent_path() / *reader.get_string("terrain"), units);
  }
  scenario.forecast.grid = scenario.terrain.grid;
  scenario.forecast.steps_per_round = read_steps_per_round(reader, scenario.terrain.grid);
  const double max_rain_m = kMaxRainVolumeM / static_cast<double>(scenario.terrain.bed_m.size());
  if (scenario.rain.back().cumulative_m > max_rain_m) {
    throw_error("{}: the total rain of {:.1f} m exceeds the limit of {:.1f} m for a terrain of this size",
                rainfall_path.string(), scenario.rain.back().cumulative_m, max_rain_m);
  }
  scenario.tiling = make_tiling(scenario.forecast, tile_size);
  return scenario;
}

}  // namespace flood
