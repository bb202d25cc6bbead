#include "tool/terrain_units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <ogr_spatialref.h>

#include <cmath>
#include <map>
#include <numbers>

#include "tool/error.h"
#include "tool/projection_scale.h"

namespace flood {
namespace {

constexpr double kRadiansPerDegree = std::numbers::pi / 180;

/// A Taylor series, because the bits of std::cos depend on the CPU.
double compute_cosine(double latitude_degrees) {
  const double angle = latitude_degrees * kRadiansPerDegree;
  double cosine = 1;
  for (int order = 24; order > 0; order -= 2) {
    cosine = 1 - cosine * angle * angle / (order * (order - 1));
  }
  return cosine;
}

/// Converts cell sizes in degrees with the radii of curvature of the WGS 84 ellipsoid at the raster's centre.
Grid convert_from_degrees(Grid grid, double centre_latitude) {
  constexpr double kEquatorialRadiusM = 6378137;
  constexpr double kEccentricitySquared = 6.69437999014e-3;
  const double polar_latitude = std::abs(centre_latitude) + grid.row_count * grid.cell_height_m / 2;
  if (polar_latitude > 90) {
    throw_error("the coordinates are not degrees: the latitude reaches {}; correct horizontal_unit", polar_latitude);
  }
  const double cosine = compute_cosine(centre_latitude);
  if (const double variation = 1 - compute_cosine(polar_latitude) / cosine; variation > kMaxCellSizeVariation) {
    throw_error(
        "the raster is in degrees, and its cell width varies by {:.1f}% (the limit is {}%); reproject it to a "
        "local system in metres with gdalwarp -t_srs",
        100 * variation, 100 * kMaxCellSizeVariation);
  }
  const double curvature_term = 1 - kEccentricitySquared * (1 - cosine * cosine);
  const double normal_radius_m = kEquatorialRadiusM / std::sqrt(curvature_term);
  grid.cell_width_m *= kRadiansPerDegree * normal_radius_m * cosine;
  grid.cell_height_m *= kRadiansPerDegree * normal_radius_m * (1 - kEccentricitySquared) / curvature_term;
  return grid;
}

/// Returns nothing for degrees.
std::optional<double> get_metres_per_horizontal_unit(const OGRSpatialReference* reference_system,
                                                     const TerrainUnits& units) {
  if (units.horizontal) {
    return units.horizontal == Unit::kDegree ? std::nullopt : std::optional(get_metres_per_unit(*units.horizontal));
  }
  if (reference_system == nullptr) {
    return 1;
  }
  return reference_system->IsGeographic() != 0 ? std::nullopt : std::optional(reference_system->GetLinearUnits());
}

}  // namespace

std::optional<Unit> parse_unit(const std::string& name) {
  static const std::map<std::string, Unit> kUnits = {{"m", Unit::kMetre},
                                                     {"metre", Unit::kMetre},
                                                     {"metres", Unit::kMetre},
                                                     {"meter", Unit::kMetre},
                                                     {"meters", Unit::kMetre},
                                                     {"ft", Unit::kFoot},
                                                     {"foot", Unit::kFoot},
                                                     {"feet", Unit::kFoot},
                                                     {"us survey foot", Unit::kUsSurveyFoot},
                                                     {"us survey feet", Unit::kUsSurveyFoot},
                                                     {"us ft", Unit::kUsSurveyFoot},
                                                     {"ftus", Unit::kUsSurveyFoot},
                                                     {"foot us", Unit::kUsSurveyFoot},
                                                     {"degree", Unit::kDegree},
                                                     {"degrees", Unit::kDegree}};
  const auto entry = kUnits.find(absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"_", " "}, {"-", " "}}));
  return entry == kUnits.end() ? std::nullopt : std::optional(entry->second);
}

double get_metres_per_unit(Unit unit) {
  return unit == Unit::kFoot ? 0.3048 : unit == Unit::kUsSurveyFoot ? 1200.0 / 3937 : 1;
}

Grid measure_grid(int column_count, int row_count, const std::array<double, 6>& transform,
                  const OGRSpatialReference* reference_system, const TerrainUnits& units) {
  const auto [origin_x, step_x, row_rotation, origin_y, column_rotation, step_y] = transform;
  if (row_rotation != 0 || column_rotation != 0) {
    throw_error("the raster is rotated; resample it with gdalwarp");
  }
  Grid grid{column_count, row_count, std::abs(step_x), std::abs(step_y)};
  const bool may_be_degrees = grid.cell_height_m < 0.2 && std::abs(origin_x) <= 361 && std::abs(origin_y) <= 91;
  if (!units.horizontal && reference_system == nullptr && may_be_degrees) {
    throw_error(
        "the raster has no projection, and its cell size {} and origin ({}, {}) suggest degrees; set "
        "horizontal_unit = \"degree\" (or \"metre\") in the scenario",
        grid.cell_height_m, origin_x, origin_y);
  }
  const std::optional<double> metres_per_unit = get_metres_per_horizontal_unit(reference_system, units);
  if (!metres_per_unit) {
    if (!units.horizontal && std::abs(reference_system->GetAngularUnits() / kRadiansPerDegree - 1) > 1e-6) {
      throw_error("the angular unit is not the degree; reproject the raster with gdalwarp -t_srs");
    }
    return convert_from_degrees(grid, origin_y + step_y * row_count / 2);
  }
  grid.cell_width_m *= *metres_per_unit;
  grid.cell_height_m *= *metres_per_unit;
  // A horizontal_unit that contradicts the projection leaves the raster's position on the ground unknown.
  const bool has_projection = reference_system != nullptr && reference_system->IsProjected() != 0 &&
                              std::abs(reference_system->GetLinearUnits() / *metres_per_unit - 1) < 1e-5;
  return has_projection ? correct_projection_scale(grid, transform, *reference_system) : grid;
}

double get_metres_per_vertical_unit(const std::string& band_unit, const OGRSpatialReference* reference_system,
                                    const TerrainUnits& units) {
  if (units.vertical) {
    return get_metres_per_unit(*units.vertical);
  }
  if (!band_unit.empty()) {
    const std::optional<Unit> unit = parse_unit(band_unit);
    if (!unit || unit == Unit::kDegree) {
      throw_error("the elevation unit \"{}\" is unknown; set vertical_unit = \"metre\" or \"foot\"", band_unit);
    }
    return get_metres_per_unit(*unit);
  }
  if (get_metres_per_horizontal_unit(reference_system, units).value_or(1) != 1) {
    throw_error(
        "the coordinates are not in metres, and the elevations have no unit; set vertical_unit = \"foot\" or "
        "\"metre\" in the scenario");
  }
  return 1;
}

}  // namespace flood
