#include "tool/netcdf_grid.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "tool/error.h"
#include "tool/netcdf_mapping.h"
#include "tool/terrain_units.h"

namespace flood {
namespace {

enum class AxisKind : uint8_t { kUnspecified, kGeographic, kRotated };

struct AxisRole {
  bool is_x = false;
  AxisKind kind = AxisKind::kUnspecified;
};

/// The attributes take precedence over the variable's name.
std::optional<AxisRole> identify_axis(const NetcdfVariable& coordinate) {
  using enum AxisKind;
  static const std::vector<std::tuple<std::string, std::string, AxisKind>> kLabels = {
      {"degrees_east", "degrees_north", kGeographic},
      {"degree_east", "degree_north", kGeographic},
      {"degrees_e", "degrees_n", kGeographic},
      {"degree_e", "degree_n", kGeographic},
      {"degreese", "degreesn", kGeographic},
      {"degreee", "degreen", kGeographic},
      {"longitude", "latitude", kGeographic},
      {"lon", "lat", kGeographic},
      {"grid_longitude", "grid_latitude", kRotated},
      {"rlon", "rlat", kRotated},
      {"projection_x_coordinate", "projection_y_coordinate", kUnspecified},
      {"easting", "northing", kUnspecified},
      {"x", "y", kUnspecified}};
  std::optional<AxisRole> role;
  for (const std::string& text :
       {coordinate.get_text("standard_name"), coordinate.get_text("units"), coordinate.get_text("axis"),
        coordinate.get_array().GetName(), coordinate.get_text("long_name")}) {
    const std::string label = absl::AsciiStrToLower(text);
    for (const auto& [x_label, y_label, kind] : kLabels) {
      const bool is_x = label == x_label;
      if ((is_x || label == y_label) && (!role || (role->kind == kUnspecified && role->is_x == is_x))) {
        role = {is_x, kind};
      }
    }
  }
  return role;
}

struct HorizontalCoordinate {
  NetcdfVariable variable;
  AxisKind kind;
  size_t dimension;
};

HorizontalCoordinate find_horizontal_coordinate(const NetcdfVariable& variable, bool is_x) {
  for (const NetcdfVariable& coordinate : variable.list_coordinates()) {
    const auto& dimensions = coordinate.get_array().GetDimensions();
    if (const auto role = identify_axis(coordinate); role && role->is_x == is_x && dimensions.size() == 1) {
      return {coordinate, role->kind, variable.find_dimension(*dimensions[0]).value_or(0)};
    }
  }
  throw_error(
      "the variable {0} has no one-dimensional {1} coordinate; give that coordinate the attribute axis = \"{1}\", or "
      "convert a curvilinear or unstructured grid with `cdo remapnn`",
      variable.get_name(), is_x ? 'X' : 'Y');
}

std::optional<double> parse_length_unit_m(const std::string& text) {
  std::string name = absl::AsciiStrToLower(text);
  std::ranges::replace(name, '_', ' ');
  if (name == "km" || name == "1000 m" || (name.starts_with("kilo") && parse_unit(name.substr(4)) == Unit::kMetre)) {
    return 1000;
  }
  const std::optional<Unit> unit = parse_unit(name);
  return unit && unit != Unit::kDegree ? std::optional(get_metres_per_unit(*unit)) : std::nullopt;
}

/// The attribute is a name, or a list such as "osgb: x y wgs84: lat lon".
std::optional<NetcdfVariable> find_grid_mapping(const NetcdfVariable& variable, const std::string& x_name) {
  const std::vector<std::string> words = absl::StrSplit(variable.get_text("grid_mapping"), ' ');
  std::string name = words[0];
  for (size_t index = 0; index < words.size() && words[index] != x_name; ++index) {
    name = words[index].ends_with(':') ? words[index].substr(0, words[index].size() - 1) : name;
  }
  return variable.find_variable(name);
}

OGRSpatialReference read_reference_system(const NetcdfVariable& variable, const HorizontalCoordinate& x) {
  const std::optional<double> unit_m = parse_length_unit_m(x.variable.get_text("units"));
  const bool has_longitudes = x.kind == AxisKind::kGeographic && !unit_m;
  const std::optional<NetcdfVariable> mapping = find_grid_mapping(variable, x.variable.get_array().GetName());
  const std::string name = mapping ? mapping->get_text("grid_mapping_name") : "";
  // A file that was regridded to longitudes may keep the mapping of its former projection.
  const bool is_obsolete =
      has_longitudes && !name.empty() && name != "latitude_longitude" && !name.starts_with("rotated");
  OGRSpatialReference system = mapping && !is_obsolete ? read_grid_mapping(*mapping, unit_m) : OGRSpatialReference();
  // GDAL knows attributes other than grid_mapping that name a system.
  if (const auto named_system = mapping ? nullptr : variable.get_array().GetSpatialRef()) {
    system = *named_system;
  }
  if (x.kind == AxisKind::kRotated && system.IsDerivedGeographic() == 0) {
    throw_error("the coordinate {} is rotated, but no grid_mapping gives the pole", x.variable.get_name());
  }
  if (has_longitudes && system.IsGeographic() == 0) {
    system = OGRSpatialReference(SRS_WKT_WGS84_LAT_LONG);
  }
  system.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  return system;
}

/// Returns the factor from the coordinate's unit to that of `system`, or to metres if that is empty.
double get_axis_scale(const NetcdfVariable& coordinate, const OGRSpatialReference& system) {
  const std::string unit = absl::AsciiStrToLower(coordinate.get_text("units"));
  if (unit.empty() || unit == "1" || (unit.find("deg") != std::string::npos && system.IsProjected() == 0)) {
    return 1;
  }
  if (const std::optional<double> unit_m = parse_length_unit_m(unit); unit_m && system.IsGeographic() == 0) {
    // "ft" is also written for the US survey foot, which differs by 2 parts in a million.
    const double scale = *unit_m / system.GetLinearUnits();
    return std::abs(scale - 1) < 1e-5 ? 1 : scale;
  }
  // The axes of a geostationary satellite are scan angles.
  if (const double height = system.GetProjParm(SRS_PP_SATELLITE_HEIGHT);
      height > 0 && (unit.starts_with("rad") || unit.starts_with("microrad"))) {
    return unit.starts_with("rad") ? height : height * 1e-6;
  }
  throw_error("the unit \"{}\" of the coordinate {} is unknown, or does not match the projection", unit,
              coordinate.get_name());
}

/// A cell extends halfway to its neighbours, except across a gap: a step over 4 times those on both sides of it.
GridAxis infer_cell_bounds(const std::vector<double>& centres) {
  std::vector<double> steps(centres.size() + 1);
  std::adjacent_difference(centres.begin(), centres.end(), steps.begin());
  steps.front() = steps[1];
  steps.back() = steps[centres.size() - 1];
  GridAxis axis(centres.size());
  axis.front().lower = centres.front() - steps.front() / 2;
  axis.back().upper = centres.back() + steps.back() / 2;
  for (size_t index = 1; index < centres.size(); ++index) {
    const bool is_gap = steps[index] > 4 * std::max(steps[index - 1], steps[index + 1]);
    axis[index - 1].upper = centres[index - 1] + steps[is_gap ? index - 1 : index] / 2;
    axis[index].lower = is_gap ? centres[index] - steps[index + 1] / 2 : axis[index - 1].upper;
  }
  return axis;
}

/// Returns the two bounds of each value in the coordinate's unit, or nothing if the file has none.
std::vector<double> read_axis_bounds(const NetcdfVariable& coordinate) {
  const std::optional<NetcdfVariable> variable = coordinate.find_bounds();
  if (!variable) {
    return {};
  }
  std::vector<double> bounds = variable->read_coordinates();
  const std::optional<double> coordinate_unit_m = parse_length_unit_m(coordinate.get_text("units"));
  if (const auto unit_m = parse_length_unit_m(variable->get_text("units")); unit_m && coordinate_unit_m) {
    std::ranges::transform(bounds, bounds.begin(),
                           [scale = *unit_m / *coordinate_unit_m](double bound) { return bound * scale; });
  }
  return bounds;
}

/// Multiplies the coordinates by `scale`. Sets `is_reversed` if they then decrease.
GridAxis read_axis(const NetcdfVariable& coordinate, double scale, bool is_longitude, bool& is_reversed) {
  const auto convert_value = [&](double value, double nearby_value) {
    return is_longitude ? value - 360 * std::round((value - nearby_value) / 360) : value * scale;
  };
  std::vector<double> centres = coordinate.read_coordinates();
  const bool is_monotonic = std::ranges::is_sorted(centres) || std::ranges::is_sorted(centres, std::greater());
  // Longitudes may wrap around, as in 359, 0, 1.
  const bool may_wrap = !is_monotonic || centres.size() == 2;
  for (size_t index = 0; index < centres.size(); ++index) {
    centres[index] = convert_value(centres[index], centres[may_wrap && index > 0 ? index - 1 : index]);
  }
  std::vector<double> bounds = read_axis_bounds(coordinate);
  is_reversed = centres.front() > centres.back();
  if (is_reversed) {
    std::ranges::reverse(centres);
    std::ranges::reverse(bounds);
  }
  if (std::ranges::adjacent_find(centres, std::greater_equal()) != centres.end()) {
    throw_error("the coordinate {} must strictly increase or decrease", coordinate.get_name());
  }
  if (bounds.empty()) {
    if (centres.size() == 1) {
      throw_error("the coordinate {} has one value and no bounds, so the cell size is unknown", coordinate.get_name());
    }
    return infer_cell_bounds(centres);
  }
  GridAxis axis;
  for (size_t index = 0; index < centres.size(); ++index) {
    const double centre = centres[index];
    const auto [lower, upper] =
        std::minmax({convert_value(bounds[2 * index], centre), convert_value(bounds[2 * index + 1], centre)});
    if (!(std::abs(centre - std::midpoint(lower, upper)) < 0.51 * (upper - lower)) ||
        (index > 0 && lower < std::midpoint(axis.back().lower, axis.back().upper))) {
      throw_error("the bounds of the coordinate {} at index {} do not contain its value, or overlap another cell",
                  coordinate.get_name(), is_reversed ? centres.size() - 1 - index : index);
    }
    axis.push_back({lower, upper});
  }
  return axis;
}

}  // namespace

NetcdfGrid::NetcdfGrid(NetcdfVariable variable) : variable_(std::move(variable)) {
  const HorizontalCoordinate x = find_horizontal_coordinate(variable_, true);
  const HorizontalCoordinate y = find_horizontal_coordinate(variable_, false);
  if (x.dimension == y.dimension) {
    throw_error("the variable {} is a list of points; convert it to a grid with `cdo remapnn`", variable_.get_name());
  }
  x_.dimension = x.dimension;
  y_.dimension = y.dimension;
  const OGRSpatialReference& system = geometry_.reference_system = read_reference_system(variable_, x);
  const std::optional<double> unit_m =
      system.IsEmpty() ? parse_length_unit_m(x.variable.get_text("units")) : std::nullopt;
  geometry_.is_in_metres = unit_m.has_value();
  axis_unit_m_ = unit_m.value_or(1);
  geometry_.columns =
      read_axis(x.variable, get_axis_scale(x.variable, system), system.IsGeographic() != 0, x_.is_reversed);
  geometry_.rows = read_axis(y.variable, -get_axis_scale(y.variable, system), false, y_.is_reversed);
}

size_t NetcdfGrid::get_field_count() const {
  return variable_.get_array().GetTotalElementsCount() / geometry_.columns.size() / geometry_.rows.size();
}

std::vector<GUInt64> NetcdfGrid::get_dimension_indexes(size_t field_index) const {
  const auto& dimensions = variable_.get_array().GetDimensions();
  std::vector<GUInt64> indexes(dimensions.size());
  for (size_t dimension = dimensions.size(); dimension-- > 0;) {
    if (!is_horizontal(dimension)) {
      indexes[dimension] = field_index % dimensions[dimension]->GetSize();
      field_index /= dimensions[dimension]->GetSize();
    }
  }
  return indexes;
}

std::vector<double> NetcdfGrid::read_field(size_t field_index, const Box& box) const {
  std::vector<GUInt64> starts = get_dimension_indexes(field_index);
  starts[x_.dimension] = x_.is_reversed ? geometry_.columns.size() - box.columns.end : box.columns.begin;
  starts[y_.dimension] = y_.is_reversed ? geometry_.rows.size() - box.rows.end : box.rows.begin;
  std::vector<size_t> counts(starts.size(), 1);
  const size_t width = counts[x_.dimension] = box.columns.get_length();
  const size_t height = counts[y_.dimension] = box.rows.get_length();
  const std::vector<double> stored = variable_.read_values(starts, counts);
  std::vector<double> values;
  values.reserve(stored.size());
  for (size_t row = 0; row < height; ++row) {
    const size_t y = y_.is_reversed ? height - 1 - row : row;
    for (size_t column = 0; column < width; ++column) {
      const size_t x = x_.is_reversed ? width - 1 - column : column;
      values.push_back(stored[y_.dimension < x_.dimension ? y * width + x : x * height + y]);
    }
  }
  return values;
}

}  // namespace flood
