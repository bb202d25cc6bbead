#include "tool/coordinates.h"

#include "tool/gdal_support.h"

namespace flood {

Coordinates get_coordinates(const Georeference& georeference, double column, double row) {
  const std::array<double, 6>& transform = georeference.transform;
  return {transform[0] + column * transform[1], transform[3] + row * transform[5]};
}

std::optional<std::vector<Coordinates>> convert_to_degrees(const Georeference& georeference,
                                                           std::span<const Coordinates> points) {
  if (georeference.projection_wkt.empty()) {
    return std::nullopt;
  }
  initialize_gdal();
  std::array systems = {OGRSpatialReference(georeference.projection_wkt.c_str()),
                        OGRSpatialReference(SRS_WKT_WGS84_LAT_LONG)};
  for (OGRSpatialReference& system : systems) {
    system.StripVertical();
    system.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  }
  const std::unique_ptr<OGRCoordinateTransformation> transformation(
      OGRCreateCoordinateTransformation(&systems.front(), &systems.back()));
  std::vector<Coordinates> degrees(points.begin(), points.end());
  for (Coordinates& point : degrees) {
    if (transformation == nullptr || transformation->Transform(1, &point.x, &point.y) == FALSE) {
      return std::nullopt;
    }
  }
  return degrees;
}

std::string get_coordinate_system_name(const Georeference& georeference) {
  if (georeference.projection_wkt.empty()) {
    return "";
  }
  const OGRSpatialReference system(georeference.projection_wkt.c_str());
  return system.GetName() == nullptr ? "" : system.GetName();
}

std::optional<double> get_coordinate_unit_m(const Georeference& georeference) {
  if (georeference.projection_wkt.empty()) {
    return std::nullopt;
  }
  const OGRSpatialReference system(georeference.projection_wkt.c_str());
  return system.IsProjected() != 0 ? std::optional(system.GetLinearUnits()) : std::nullopt;
}

std::array<std::string_view, 2> get_axis_directions(const Georeference& georeference) {
  std::array<OGRAxisOrientation, 2> orientations = {OAO_East, OAO_North};
  if (!georeference.projection_wkt.empty()) {
    OGRSpatialReference system(georeference.projection_wkt.c_str());
    system.SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
    const std::vector<int>& mapping = system.GetDataAxisToSRSAxisMapping();
    for (size_t index = 0; system.IsProjected() != 0 && index < std::min(mapping.size(), orientations.size());
         ++index) {
      system.GetAxis(nullptr, std::abs(mapping[index]) - 1, &orientations[index]);
    }
  }
  using Directions = std::array<std::string_view, 2>;
  return orientations == std::array{OAO_West, OAO_South}   ? Directions{"west", "south"}
         : orientations == std::array{OAO_South, OAO_West} ? Directions{"south", "west"}
                                                           : Directions{"east", "north"};
}

}  // namespace flood
