#include "tool/raster_file.h"

#include <cmath>
#include <regex>

#include "tool/error.h"
#include "tool/gdal_support.h"
#include "tool/input_raster.h"
#include "tool/input_sandbox.h"
#include "tool/projection_file.h"
#include "tool/rain_unit.h"
#include "tool/terrain_fill.h"

namespace flood {
namespace {

/// Returns NaN for NODATA.
std::vector<double> read_elevations_m(const InputRaster& raster, double metres_per_unit,
                                      const std::optional<std::vector<double>>& nodata_values) {
  std::vector<double> elevations = raster.read_values();
  if (!nodata_values) {
    check_undeclared_fill({raster.column_count, raster.row_count}, elevations, metres_per_unit);
  }
  for (const double nodata : nodata_values.value_or(std::vector<double>())) {
    // The file may hold the value as float32.
    std::ranges::replace_if(
        elevations, [&](double value) { return static_cast<float>(value) == static_cast<float>(nodata); }, NAN);
  }
  for (size_t index = 0; index < elevations.size(); ++index) {
    const double elevation_m = elevations[index] * metres_per_unit;
    if (elevation_m < kMinElevationM || elevation_m > kMaxElevationM) {
      throw_error(
          "the elevation {} at row {}, column {} is not between {} and {} m; declare it as NODATA "
          "(terrain_nodata, or gdal_translate -a_nodata), or set vertical_unit",
          elevations[index], index / raster.column_count + 1, index % raster.column_count + 1, kMinElevationM,
          kMaxElevationM);
    }
    elevations[index] = elevation_m;
  }
  if (std::ranges::all_of(elevations, [](double elevation) { return std::isnan(elevation); })) {
    throw_error("every cell is NODATA");
  }
  return elevations;
}

std::string describe_grid(int column_count, int row_count, const std::array<double, 6>& transform) {
  return fmt::format("{} x {} cells of {} x {} from ({}, {})", column_count, row_count, transform[1], -transform[5],
                     transform[0], transform[3]);
}

void check_same_grid(const InputRaster& raster, const Terrain& terrain) {
  const std::array<double, 6>& actual = raster.georeference.transform;
  const std::array<double, 6>& expected = terrain.georeference.transform;
  const int column_count = raster.column_count;
  const int row_count = raster.row_count;
  bool is_same = column_count == terrain.grid.column_count && row_count == terrain.grid.row_count;
  for (size_t index = 0; index < actual.size(); ++index) {
    // No term of the transform may displace a corner by over 1% of a cell.
    const int factor = std::array{1, column_count, row_count}[index % 3];
    is_same = is_same && std::abs(actual[index] - expected[index]) * factor <= 0.01 * std::abs(expected[1]);
  }
  if (!is_same) {
    throw_error("the grid has {}, but the terrain has {}; resample it with gdalwarp -te and -ts",
                describe_grid(column_count, row_count, actual),
                describe_grid(terrain.grid.column_count, terrain.grid.row_count, expected));
  }
  if (raster.reference_system && raster.reference_system->IsLocal() == 0 &&
      !terrain.georeference.projection_wkt.empty()) {
    const OGRSpatialReference terrain_system(terrain.georeference.projection_wkt.c_str());
    if (!is_same_projection(*raster.reference_system, terrain_system, expected[0], expected[3])) {
      throw_error("the projection is {}, but the terrain's is {}; reproject it with gdalwarp -t_srs",
                  raster.reference_system->GetName(), terrain_system.GetName());
    }
  }
}

double get_unit_scale(const InputRaster& raster, RasterQuantity quantity) {
  const bool is_rate = quantity == RasterQuantity::kRateMmPerH;
  std::string unit = raster.unit;
  // The last alternative is the unit of the vertical system, which does not apply to a rate.
  if (const size_t offset = unit.rfind(" or "); offset != std::string::npos && raster.reference_system &&
                                                raster.reference_system->IsVertical() != 0 &&
                                                (is_rate || parse_unit(unit.substr(offset + 4)) == Unit::kMetre)) {
    unit.resize(offset);
  }
  // A raster of any quantity that was derived from the terrain may keep the terrain's unit.
  if (unit.empty() || parse_unit(unit) == Unit::kMetre) {
    return 1;
  }
  const std::optional<RainUnit> rain_unit = find_rain_unit(unit);
  if (is_rate && rain_unit && rain_unit->is_rate) {
    return rain_unit->scale;
  }
  // The name of a datum may follow, as in "m AOD".
  static const std::regex kJoinedDatumPattern(R"(m(\+ ?\w{1,9}|a?od|am?sl|ahd|nap))", std::regex::icase);
  const bool is_metre =
      parse_unit(unit.substr(0, unit.find(' '))) == Unit::kMetre || std::regex_match(unit, kJoinedDatumPattern);
  if (is_rate || rain_unit || !is_metre || unit.find(" or ") != std::string::npos) {
    throw_error("the unit is {}, but must be {}; convert the values with gdal_calc.py", unit,
                is_rate ? "a rate such as mm/h" : "metres");
  }
  return 1;
}

std::vector<float> read_manning_values(const InputRaster& raster, const Terrain& terrain) {
  check_same_grid(raster, terrain);
  const std::vector<double> values = raster.read_values();
  std::vector<float> roughness(values.size());
  for (size_t index = 0; index < values.size(); ++index) {
    if (!is_domain_bed(terrain.bed_m[index])) {
      continue;
    }
    const float value = roughness[index] = static_cast<float>(values[index]);
    if (!(value >= static_cast<float>(kMinManningN) && value <= kMaxManningN)) {
      throw_error("Manning's n at row {}, column {} is {}; it must be between {} and {} wherever the terrain has data",
                  index / raster.column_count + 1, index % raster.column_count + 1,
                  std::isnan(value) ? "NODATA" : fmt::to_string(value), kMinManningN, kMaxManningN);
    }
  }
  return roughness;
}

}  // namespace

Terrain read_terrain(const std::filesystem::path& path, const TerrainUnits& units,
                     const std::optional<std::vector<double>>& nodata_values, std::vector<std::string>& warnings) {
  Terrain terrain;
  run_input_reader("terrain " + path.string(), warnings, [&] {
    const InputRaster raster = open_input_raster(path);
    terrain.georeference = raster.georeference;
    const OGRSpatialReference* reference_system = raster.reference_system ? &*raster.reference_system : nullptr;
    terrain.grid =
        measure_grid(raster.column_count, raster.row_count, raster.georeference.transform, reference_system, units);
    check_grid_limits(terrain.grid);
    const double metres_per_unit = get_metres_per_vertical_unit(raster.unit, reference_system, units);
    terrain.set_elevations(read_elevations_m(raster, metres_per_unit, nodata_values));
  });
  return terrain;
}

size_t count_raster_cells(const std::filesystem::path& path) {
  size_t cell_count = 0;
  // read_terrain reports the same warnings.
  std::vector<std::string> warnings;
  run_input_reader(path, warnings, [&] {
    const InputRaster raster = open_input_raster(path);
    cell_count = static_cast<size_t>(raster.column_count) * raster.row_count;
  });
  return cell_count;
}

std::vector<double> read_raster_on_terrain(const std::string& description, const std::filesystem::path& path,
                                           RasterQuantity quantity, const Terrain& terrain,
                                           std::vector<std::string>& warnings) {
  std::vector<double> values;
  run_input_reader(description, warnings, [&] {
    const InputRaster raster = open_input_raster(path);
    check_same_grid(raster, terrain);
    const double scale = get_unit_scale(raster, quantity);
    values = raster.read_values();
    std::ranges::for_each(values, [scale](double& value) { value *= scale; });
  });
  return values;
}

std::vector<float> read_roughness(const std::filesystem::path& path, const Terrain& terrain,
                                  std::vector<std::string>& warnings) {
  std::vector<float> roughness;
  run_input_reader("roughness " + path.string(), warnings,
                   [&] { roughness = read_manning_values(open_input_raster(path), terrain); });
  return roughness;
}

}  // namespace flood
