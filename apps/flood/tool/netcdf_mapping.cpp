#include "tool/netcdf_mapping.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "tool/error.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

struct Parameter {
  std::string proj_name;
  std::vector<std::string> attributes;  ///< The first that is present applies.
  std::optional<double> default_value;
};

std::optional<double> find_parameter(const NetcdfVariable& mapping, const std::vector<std::string>& attributes) {
  for (const std::string& attribute : attributes) {
    if (const std::vector<double> values = mapping.get_numbers(attribute); !values.empty()) {
      return values[0];
    }
  }
  return std::nullopt;
}

OGRSpatialReference read_geographic_system(const NetcdfVariable& mapping) {
  const std::optional<double> stated_radius_m =
      find_parameter(mapping, {"semi_major_axis", "earth_radius", "spherical_earth_radius_meters"});
  const double radius_m = stated_radius_m.value_or(SRS_WGS84_SEMIMAJOR);
  const double polar_radius_m = find_parameter(mapping, {"semi_minor_axis"}).value_or(radius_m);
  if (!(polar_radius_m > 6.3e6 && polar_radius_m <= radius_m && radius_m <= 6.4e6)) {
    throw_error("the grid mapping {} gives the Earth the radii {} and {}; state them in metres", mapping.get_name(),
                radius_m, polar_radius_m);
  }
  const double meridian = find_parameter(mapping, {"longitude_of_prime_meridian"}).value_or(0);
  OGRSpatialReference system(SRS_WKT_WGS84_LAT_LONG);
  if (stated_radius_m || meridian != 0) {
    const double inverse_flattening =
        stated_radius_m ? OSRCalcInvFlattening(radius_m, polar_radius_m) : SRS_WGS84_INVFLATTENING;
    system.SetGeogCS("unknown", nullptr, "Spheroid", radius_m,
                     find_parameter(mapping, {"inverse_flattening"}).value_or(inverse_flattening), nullptr, meridian);
  }
  return system;
}

/// Returns the projection's parameters, and sets `proj_name`, which stays empty for an unknown projection.
std::vector<Parameter> list_parameters(const NetcdfVariable& mapping, std::string& proj_name) {
  const Parameter latitude{"lat_0", {"latitude_of_projection_origin"}};
  const Parameter origin{"lon_0", {"longitude_of_projection_origin", "longitude_of_central_meridian"}};
  const Parameter meridian{"lon_0", {"longitude_of_central_meridian", "longitude_of_projection_origin"}};
  const Parameter vertical{"lon_0", {"straight_vertical_longitude_from_pole", "longitude_of_projection_origin"}};
  const Parameter scale{"k_0", {"scale_factor_at_projection_origin", "scale_factor_at_central_meridian"}};
  const Parameter parallel{"lat_1", {"standard_parallel"}};
  const bool has_parallel = find_parameter(mapping, parallel.attributes).has_value();
  const Parameter true_scale = has_parallel ? Parameter{"lat_ts", parallel.attributes} : scale;
  // A polar projection's standard parallel implies its pole, and the scale factor of UTM implies the equator.
  Parameter pole = latitude;
  Parameter utm_latitude = latitude;
  if (has_parallel) {
    pole.default_value = std::copysign(90, mapping.get_numbers("standard_parallel")[0]);
  }
  if (static_cast<float>(find_parameter(mapping, scale.attributes).value_or(0)) == 0.9996F) {
    utm_latitude.default_value = 0;
  }
  const std::map<std::string, std::pair<std::string, std::vector<Parameter>>> projections = {
      {"albers_conical_equal_area", {"aea", {latitude, meridian, parallel}}},
      {"azimuthal_equidistant", {"aeqd", {latitude, origin}}},
      {"geostationary", {"geos", {origin, {"h", {"perspective_point_height"}}}}},
      {"lambert_azimuthal_equal_area", {"laea", {latitude, origin}}},
      {"lambert_conformal_conic", {"lcc", {latitude, meridian, has_parallel ? parallel : scale}}},
      {"lambert_cylindrical_equal_area", {"cea", {meridian, true_scale}}},
      {"mercator", {"merc", {origin, true_scale}}},
      {"orthographic", {"ortho", {latitude, origin}}},
      {"polar_stereographic", {"stere", {pole, vertical, true_scale}}},
      {"sinusoidal", {"sinu", {origin}}},
      {"stereographic", {"stere", {latitude, origin, scale}}},
      {"transverse_mercator", {"tmerc", {utm_latitude, meridian, scale}}}};
  const auto entry = projections.find(mapping.get_text("grid_mapping_name"));
  if (entry == projections.end()) {
    return {};
  }
  proj_name = entry->second.first;
  return entry->second.second;
}

/// Returns the PROJ parameters that are not the value of one attribute.
std::string format_derived_parameters(const NetcdfVariable& mapping, const std::string& proj_name) {
  const std::vector<double> parallels = mapping.get_numbers("standard_parallel");
  const double latitude = find_parameter(mapping, {"latitude_of_projection_origin"}).value_or(0);
  if (proj_name == "aea" || proj_name == "lcc") {
    return parallels.empty() ? fmt::format(" +lat_1={}", latitude)
                             : fmt::format(" +lat_2={} +k_0={}", parallels.back(),
                                           find_parameter(mapping, {"scale_factor_at_projection_origin"}).value_or(1));
  }
  if (proj_name == "geos") {
    const std::string sweep_axis = absl::AsciiStrToLower(mapping.get_text("sweep_angle_axis"));
    const std::string fixed_axis = absl::AsciiStrToLower(mapping.get_text("fixed_angle_axis"));
    const bool sweeps_x = sweep_axis == "x" || fixed_axis == "y";
    if (sweeps_x == (sweep_axis == "y" || fixed_axis == "x")) {
      throw_error(R"(the grid mapping {} needs a sweep_angle_axis of "x" or "y")", mapping.get_name());
    }
    return sweeps_x ? " +sweep=x" : "";
  }
  if (mapping.get_text("grid_mapping_name") == "polar_stereographic" &&
      find_parameter(mapping, {"latitude_of_projection_origin"}) &&
      (std::abs(latitude) != 90 || (!parallels.empty() && parallels[0] * latitude <= 0))) {
    throw_error(
        "the grid mapping {} needs a latitude_of_projection_origin of 90 or -90, with the sign of standard_parallel",
        mapping.get_name());
  }
  return "";
}

/// Returns an empty system, and may set `absent_attribute`, if the CF parameters do not define one.
OGRSpatialReference build_cf_system(const NetcdfVariable& mapping, double axis_unit_m, std::string& absent_attribute) {
  const auto read_parameter = [&](const std::vector<std::string>& attributes,
                                  std::optional<double> default_value = {}) {
    const std::optional<double> value = find_parameter(mapping, attributes);
    absent_attribute = value || default_value ? absent_attribute : attributes[0];
    return value.value_or(default_value.value_or(0));
  };
  const std::string name = mapping.get_text("grid_mapping_name");
  if (name == "latitude_longitude" || name == "rotated_latitude_longitude") {
    OGRSpatialReference system = read_geographic_system(mapping);
    if (name != "latitude_longitude") {
      system.SetDerivedGeogCRSWithPoleRotationNetCDFCFConvention(
          "Rotated pole", read_parameter({"grid_north_pole_latitude"}), read_parameter({"grid_north_pole_longitude"}),
          find_parameter(mapping, {"north_pole_grid_longitude"}).value_or(0));
    }
    return absent_attribute.empty() ? system : OGRSpatialReference();
  }
  std::string proj_name;
  std::string parameters;
  for (const Parameter& parameter : list_parameters(mapping, proj_name)) {
    parameters +=
        fmt::format(" +{}={}", parameter.proj_name, read_parameter(parameter.attributes, parameter.default_value));
  }
  OGRSpatialReference system;
  if (proj_name.empty() || !absent_attribute.empty()) {
    return system;
  }
  const double easting = find_parameter(mapping, {"false_easting"}).value_or(0);
  const double northing = find_parameter(mapping, {"false_northing"}).value_or(0);
  // CF gives the false origin in the unit of the axes, but many files in kilometres give it in metres.
  constexpr double kMaxFalseOriginM = 65e6;
  const double unit_m =
      std::max(std::abs(easting), std::abs(northing)) * axis_unit_m < kMaxFalseOriginM ? axis_unit_m : 1;
  const OGRSpatialReference geographic = read_geographic_system(mapping);
  const std::string definition = fmt::format("+proj={}{}{} +x_0={} +y_0={} +a={} +b={}", proj_name, parameters,
                                             format_derived_parameters(mapping, proj_name), easting * unit_m,
                                             northing * unit_m, geographic.GetSemiMajor(), geographic.GetSemiMinor());
  check_gdal(system.importFromProj4(definition.c_str()) == OGRERR_NONE &&
             system.CopyGeogCSFrom(&geographic) == OGRERR_NONE);
  // A terrain in feet keeps its coordinates.
  if (axis_unit_m < 1) {
    system.SetLinearUnitsAndUpdateParameters(axis_unit_m == 0.3048 ? SRS_UL_FOOT : SRS_UL_US_FOOT, axis_unit_m);
  }
  if (std::vector<double> shift = mapping.get_numbers("towgs84"); !shift.empty()) {
    shift.resize(7);
    system.SetTOWGS84(shift[0], shift[1], shift[2], shift[3], shift[4], shift[5], shift[6]);
  }
  return system;
}

}  // namespace

OGRSpatialReference read_grid_mapping(const NetcdfVariable& mapping, std::optional<double> axis_unit_m) {
  OGRSpatialReference system;
  bool has_definition = false;
  std::string absent_attribute;
  for (const std::string attribute : {"crs_wkt", "spatial_ref", "grid_mapping_name", "epsg_code", "proj4",
                                      "proj4_params", "proj4text", "proj4string"}) {
    const std::string text = mapping.get_text(attribute);
    if (text.empty()) {
      continue;
    }
    has_definition = true;
    if (attribute == "grid_mapping_name") {
      system = build_cf_system(mapping, axis_unit_m.value_or(1), absent_attribute);
    } else {
      system.SetFromUserInput(text.c_str(), OGRSpatialReference::SET_FROM_USER_INPUT_LIMITATIONS_get());
    }
    if (!system.IsEmpty() && !(axis_unit_m && system.IsGeographic() != 0)) {
      return system;
    }
  }
  if (has_definition) {
    throw_error("the projection of the grid mapping {} is unknown; give it a valid attribute {}crs_wkt",
                mapping.get_name(), absent_attribute.empty() ? "" : absent_attribute + " or ");
  }
  return system;
}

}  // namespace flood
