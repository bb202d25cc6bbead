#include "tool/grib_grid.h"

#include <cmath>
#include <map>
#include <numbers>

#include "tool/error.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

constexpr int kScansWestward = 0x80;
constexpr int kScansNorthward = 0x40;
constexpr int kScansColumns = 0x20;
constexpr int kAlternatesRows = 0x10;
/// GRIB1 rounds or truncates angles to 0.001 degrees, and many GRIB2 files are converted from it.
constexpr double kAngleToleranceDegrees = 0.002;

enum class GridKind : uint8_t { kRegular, kRotated, kGaussian, kProjected, kPolar, kTransverseMercator };

struct GridTemplate {
  GridKind kind = GridKind::kRegular;
  uint64_t scanning_mode_octet = 28;
};

[[noreturn]] void reject_grid(const std::string& description) {
  throw_error("{} is not supported; convert it to a regular grid with `cdo remapnn`", description);
}

GridTemplate find_grid_template(const GribField& field) {
  using enum GridKind;
  // The projected ones are Mercator and Lambert conformal, and in GRIB2 also Albers and Lambert azimuthal.
  static const std::map<int64_t, GridTemplate> kGrib1Templates = {
      {0, {kRegular}}, {1, {kProjected}}, {3, {kProjected}}, {4, {kGaussian}}, {5, {kPolar}}, {10, {kRotated}}};
  static const std::map<int64_t, GridTemplate> kGrib2Templates = {
      {0, {kRegular, 72}},    {1, {kRotated, 72}},    {10, {kProjected, 60}}, {12, {kTransverseMercator, 60}},
      {20, {kPolar, 65}},     {30, {kProjected, 65}}, {31, {kProjected, 65}}, {40, {kGaussian, 72}},
      {140, {kProjected, 64}}};
  if (field.grid.size == 0) {
    reject_grid("a grid that the message does not define");
  }
  const auto& templates = field.is_grib1 ? kGrib1Templates : kGrib2Templates;
  const int64_t number = field.is_grib1 ? field.grid.read_unsigned(6) : field.grid.read_unsigned(13, 2);
  if (!templates.contains(number)) {
    reject_grid(fmt::format("the grid type {}", number));
  }
  return templates.at(number);
}

int64_t read_scanning_mode(const GribField& field) {
  return field.grid.read_unsigned(find_grid_template(field).scanning_mode_octet);
}

bool scans_northward(const GribField& field) { return (read_scanning_mode(field) & kScansNorthward) != 0; }

/// For a latitude-longitude grid. Returns NaN if the angle is missing.
double read_degrees(const GribField& field, uint64_t grib1_octet, uint64_t grib2_octet) {
  const GribSection& grid = field.grid;
  if (field.is_grib1) {
    const uint64_t size = grib1_octet < 24 ? 3 : 2;
    return grid.is_missing(grib1_octet, size) ? NAN : 1e-3 * static_cast<double>(grid.read_signed(grib1_octet, size));
  }
  const auto read_number = [&](uint64_t octet) { return static_cast<double>(grid.read_signed(octet, 4)); };
  const double unit = read_number(39) > 0 ? read_number(39) / read_number(43) : 1e-6;
  return grid.is_missing(grib2_octet, 4) ? NAN : unit * read_number(grib2_octet);
}

[[noreturn]] void reject_extent(std::string_view coordinate) {
  throw_error(
      "the grid's first and last {} contradict its size, increment or scanning mode; correct them with grib_set",
      coordinate);
}

GridAxis make_angular_axis(double first, double last, double increment, int count, std::string_view coordinate) {
  const double step = count > 1 ? (last - first) / (count - 1) : increment;
  if (!(step > 0) || (increment > 0 && std::abs(step - increment) > kAngleToleranceDegrees)) {
    reject_extent(coordinate);
  }
  return make_even_axis(first - step / 2, step, count);
}

/// The latitudes are the roots of the Legendre polynomial of degree 2 * `parallel_count`.
GridAxis make_gaussian_rows(double north, double south, int64_t parallel_count, int row_count) {
  const double order = 2 * static_cast<double>(parallel_count) + 0.5;
  const double first_root = std::round((90 - north) / 180 * order + 0.25);
  // Tricomi's expansion. Its error is largest next to a pole, at 0.2% of a row.
  const auto compute_latitude = [&](int row) {
    const double angle = (first_root + row - 0.25) * std::numbers::pi / order;
    return 90 - (angle + 1 / (8 * order * order * std::tan(angle))) * 180 / std::numbers::pi;
  };
  const double tolerance = kAngleToleranceDegrees + 0.02 * 180 / order;
  if (!(std::abs(compute_latitude(0) - north) < tolerance &&
        std::abs(compute_latitude(row_count - 1) - south) < tolerance)) {
    reject_extent("latitude");
  }
  GridAxis rows(row_count);
  for (int row = 0; row < row_count; ++row) {
    rows[row] = {-(compute_latitude(row - 1) + compute_latitude(row)) / 2,
                 -(compute_latitude(row) + compute_latitude(row + 1)) / 2};
  }
  return rows;
}

GridGeometry read_angular_geometry(const GribField& field, GridKind kind, GDALDataset& dataset) {
  const double west = read_degrees(field, 14, 51);
  const double east = read_degrees(field, 21, 60);
  double north = read_degrees(field, 11, 47);
  double south = read_degrees(field, 18, 56);
  if (scans_northward(field)) {
    std::swap(north, south);
  }
  const int row_count = dataset.GetRasterYSize();
  const int64_t parallel_count = field.is_grib1 ? field.grid.read_unsigned(26, 2) : field.grid.read_unsigned(68, 4);
  return {make_angular_axis(west, east > west ? east : east + 360, read_degrees(field, 24, 64),
                            dataset.GetRasterXSize(), "longitude"),
          kind == GridKind::kGaussian
              ? make_gaussian_rows(north, south, parallel_count, row_count)
              : make_angular_axis(-north, -south, read_degrees(field, 26, 68), row_count, "latitude"),
          *dataset.GetSpatialRef()};
}

std::array<double, 2> project_first_point(const GribField& field, const OGRSpatialReference& system) {
  const GribSection& grid = field.grid;
  double x = 1e-6 * static_cast<double>(field.is_grib1 ? 1000 * grid.read_signed(14, 3) : grid.read_signed(43, 4));
  double y = 1e-6 * static_cast<double>(field.is_grib1 ? 1000 * grid.read_signed(11, 3) : grid.read_signed(39, 4));
  OGRSpatialReference geographic;
  geographic.CopyGeogCSFrom(&system);
  geographic.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  const std::unique_ptr<OGRCoordinateTransformation> projection(
      OGRCreateCoordinateTransformation(&geographic, &system));
  check_gdal(projection != nullptr && projection->Transform(1, &x, &y) != 0);
  return {x, y};
}

GridGeometry read_projected_geometry(const GribField& field, GridKind kind, GDALDataset& dataset) {
  OGRSpatialReference system = *dataset.GetSpatialRef();
  std::array<double, 2> first{};
  if (kind == GridKind::kTransverseMercator) {
    // GDAL 3.6 replaces every scale factor with that of UTM.
    system.SetProjParm(SRS_PP_SCALE_FACTOR, field.grid.read_float(48));
    first = {0.01 * static_cast<double>(field.grid.read_signed(69, 4)),
             0.01 * static_cast<double>(field.grid.read_signed(73, 4))};
  } else {
    first = project_first_point(field, system);
  }
  const std::array<double, 6> transform = get_transform(dataset);
  const double width = transform[1];
  const double height = -transform[5];
  if (!(width > 0 && height > 0)) {
    reject_grid(fmt::format("a cell size of {} x {} m", width, height));
  }
  if (const char* name = system.GetAttrValue("PROJECTION");
      name != nullptr && std::string_view(name).starts_with("Mercator")) {
    // With GDAL's central meridian of 0, x would jump within a grid that crosses 180 degrees.
    OGRSpatialReference degrees;
    degrees.CopyGeogCSFrom(&system);
    degrees.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
    const std::unique_ptr<OGRCoordinateTransformation> inverse(OGRCreateCoordinateTransformation(&system, &degrees));
    std::array centre = {first[0] + width * (dataset.GetRasterXSize() - 1) / 2, first[1]};
    check_gdal(inverse != nullptr && inverse->Transform(1, &centre.front(), &centre.back()) != FALSE);
    system.SetProjParm(SRS_PP_CENTRAL_MERIDIAN, centre.front());
    first = project_first_point(field, system);
  }
  const double north = first[1] + (scans_northward(field) ? (dataset.GetRasterYSize() - 1) * height : 0);
  return {make_even_axis(first[0] - width / 2, width, dataset.GetRasterXSize()),
          make_even_axis(-north - height / 2, height, dataset.GetRasterYSize()), system};
}

}  // namespace

bool has_same_grid(const GribField& first, const GribField& second) {
  const auto read_definition = [](const GribField& field) {
    const GribSection& grid = field.grid;
    if (grid.size == 0) {
      return std::string();
    }
    // A GRIB1 section may end with vertical coordinates, whose count is octet 4.
    return grid.read_bytes(6, grid.size - 5 - (field.is_grib1 ? 4 * grid.read_unsigned(4) : 0));
  };
  return read_definition(first) == read_definition(second);
}

void check_grib_grid(const GribField& field) {
  const GribSection& grid = field.grid;
  const GridKind kind = find_grid_template(field).kind;
  if (field.is_grib1 ? grid.is_missing(7, 2) || grid.is_missing(9, 2) : grid.read_unsigned(11) != 0) {
    reject_grid("a reduced grid");
  }
  const int64_t mode = read_scanning_mode(field);
  if ((mode & kScansWestward) != 0) {
    throw_error("the rows are stored from east to west; reverse them with `grib_set -s swapScanningX=1`");
  }
  if ((mode & ~(kScansNorthward | kScansColumns | (field.is_grib1 ? 0 : kAlternatesRows))) != 0) {
    reject_grid(fmt::format("the scanning mode {}", mode));
  }
  if (kind == GridKind::kRotated && grid.read_signed(field.is_grib1 ? 39 : 81, 4) != 0) {
    reject_grid("a rotated grid with an angle of rotation");
  }
  if (kind == GridKind::kPolar) {
    // Decoders take the pole either from this flag or from the sign of the standard parallel, which GRIB1 lacks.
    const bool has_south_pole = grid.read_unsigned(field.is_grib1 ? 27 : 64) >= 0x80;
    if (has_south_pole != (!field.is_grib1 && grid.read_signed(48, 4) < 0)) {
      reject_grid("a polar stereographic grid without a standard parallel in the hemisphere of its pole");
    }
  }
}

GridGeometry read_grib_geometry(const GribField& field, GDALDataset& dataset) {
  if (dataset.GetSpatialRef() == nullptr) {
    reject_grid("a grid that GDAL cannot georeference");
  }
  const GridKind kind = find_grid_template(field).kind;
  const bool is_angular = kind == GridKind::kRegular || kind == GridKind::kRotated || kind == GridKind::kGaussian;
  return is_angular ? read_angular_geometry(field, kind, dataset) : read_projected_geometry(field, kind, dataset);
}

}  // namespace flood
