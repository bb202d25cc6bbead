#include "tool/projection_scale.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "tool/error.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

/// UTM and national grids are within this, and keep their nominal cell size.
constexpr double kNegligibleScaleError = 0.005;
constexpr double kMaxSkewDegrees = 2;

/// Ground distances for a nominal distance of 1.
struct LocalScale {
  double x = 1;
  double y = 1;
  double skew_degrees = 0;  ///< The deviation of the axes from a right angle.

  [[nodiscard]] double get_deviation(const LocalScale& other) const {
    return std::max(std::abs(x / other.x - 1), std::abs(y / other.y - 1));
  }
};

/// Measures a small right triangle at (x, y) in geocentric coordinates, which have no singularity at the poles.
LocalScale measure_scale(OGRCoordinateTransformation& to_geographic, double x, double y) {
  constexpr double kSideM = 100;
  const OGRSpatialReference& geographic = *to_geographic.GetTargetCS();
  const auto locate_point = [&](double longitude, double latitude) {
    if (to_geographic.Transform(1, &longitude, &latitude) == 0 || !std::isfinite(longitude + latitude)) {
      throw_error("the point ({}, {}) is outside the range of the projection {}; correct it with gdal_translate -a_srs",
                  x, y, to_geographic.GetSourceCS()->GetName());
    }
    longitude *= geographic.GetAngularUnits();
    latitude *= geographic.GetAngularUnits();
    const double eccentricity_squared = geographic.GetSquaredEccentricity();
    const double sine = std::sin(latitude);
    const double radius_m = geographic.GetSemiMajor() / std::sqrt(1 - eccentricity_squared * sine * sine);
    return std::array{radius_m * std::cos(latitude) * std::cos(longitude),
                      radius_m * std::cos(latitude) * std::sin(longitude),
                      radius_m * (1 - eccentricity_squared) * sine};
  };
  const double side = kSideM / to_geographic.GetSourceCS()->GetLinearUnits();
  const std::array points = {locate_point(x, y), locate_point(x + side, y), locate_point(x, y + side)};
  const auto measure_side = [&](size_t start, size_t end) {
    return std::hypot(points[end][0] - points[start][0], points[end][1] - points[start][1],
                      points[end][2] - points[start][2]) /
           kSideM;
  };
  LocalScale scale{measure_side(0, 1), measure_side(0, 2)};
  const double cosine =
      (scale.x * scale.x + scale.y * scale.y - std::pow(measure_side(1, 2), 2)) / (2 * scale.x * scale.y);
  scale.skew_degrees = std::asin(std::fmin(std::abs(cosine), 1)) * 180 / std::numbers::pi;
  return scale;
}

/// The last bits of PROJ's results depend on the CPU, and those of the cell size must not.
double round_scale(double scale) { return std::round(scale * 1e4) / 1e4; }

}  // namespace

Grid correct_projection_scale(Grid grid, const std::array<double, 6>& transform,
                              const OGRSpatialReference& projection) {
  OGRSpatialReference horizontal = projection;
  horizontal.StripVertical();
  OGRSpatialReference geographic;
  check_gdal(geographic.CopyGeogCSFrom(&horizontal) == OGRERR_NONE);
  horizontal.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  geographic.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  const std::unique_ptr<OGRCoordinateTransformation> to_geographic(
      OGRCreateCoordinateTransformation(&horizontal, &geographic));
  check_gdal(to_geographic != nullptr);
  const auto measure_at = [&](double column_fraction, double row_fraction) {
    return measure_scale(*to_geographic, transform[0] + column_fraction * grid.column_count * transform[1],
                         transform[3] + row_fraction * grid.row_count * transform[5]);
  };
  const LocalScale centre = measure_at(0.5, 0.5);
  double nominal_error = 0;
  double variation = 0;
  double skew_degrees = 0;
  for (const double row_fraction : {0.0, 0.5, 1.0}) {
    for (const double column_fraction : {0.0, 0.5, 1.0}) {
      const LocalScale scale = measure_at(column_fraction, row_fraction);
      nominal_error = std::max(nominal_error, scale.get_deviation({}));
      variation = std::max(variation, scale.get_deviation(centre));
      skew_degrees = std::max(skew_degrees, scale.skew_degrees);
    }
  }
  if (variation > kMaxCellSizeVariation || skew_degrees > kMaxSkewDegrees) {
    throw_error(
        "the projection {} distorts distances: on the ground, the cell size varies by {:.1f}% (the limit is {}%) and "
        "cells are skewed by {:.1f} degrees (the limit is {}); reproject the raster to a local system such as UTM with "
        "gdalwarp -t_srs",
        projection.GetName(), 100 * variation, 100 * kMaxCellSizeVariation, skew_degrees, kMaxSkewDegrees);
  }
  if (nominal_error > kNegligibleScaleError) {
    grid.cell_width_m *= round_scale(centre.x);
    grid.cell_height_m *= round_scale(centre.y);
  }
  return grid;
}

}  // namespace flood
