#include "tool/projection_file.h"

#include <cmath>
#include <set>

#include "tool/error.h"
#include "tool/file_integrity.h"
#include "tool/gdal_support.h"

namespace flood {
namespace {

std::optional<OGRSpatialReference> read_system_recursively(GDALDataset& dataset,
                                                           std::set<std::filesystem::path>& visited_paths) {
  if (const OGRSpatialReference* system = dataset.GetSpatialRef()) {
    return *system;
  }
  std::optional<OGRSpatialReference> system;
  if (const auto path = find_unread_projection_file(dataset)) {
    CPLStringList lines(CSLLoad(path->c_str()));
    if (system.emplace().importFromESRI(lines.List()) != OGRERR_NONE) {
      reject_projection_file(*path);
    }
    system->SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  } else if (std::string_view(dataset.GetDriverName()) == "VRT") {
    const std::array<double, 6> transform = get_transform(dataset);
    visit_vrt_sources(dataset, visited_paths, [&](GDALDataset& source) {
      std::optional<OGRSpatialReference> source_system = read_system_recursively(source, visited_paths);
      if (!source_system) {
        return;
      }
      // The mosaic may rescale the values, which read_raster_unit takes into account.
      source_system->StripVertical();
      if (system && !is_same_projection(*system, *source_system, transform[0], transform[3])) {
        throw_error("the projection is {}, but that of another source is {}; reproject it with gdalwarp -t_srs",
                    source_system->GetName(), system->GetName());
      }
      system = source_system;
    });
  }
  return system;
}

}  // namespace

std::optional<std::filesystem::path> find_unread_projection_file(GDALDataset& dataset) {
  if (dataset.GetSpatialRef() != nullptr) {
    return std::nullopt;
  }
  // A SAGA grid without a reference system may have an empty file.
  const bool allows_empty_file = std::string_view(dataset.GetDriverName()) == "SAGA";
  for (const char* extension : {".prj", ".PRJ"}) {
    if (auto path = std::filesystem::path(dataset.GetDescription()).replace_extension(extension);
        exists(path) && !(allows_empty_file && is_empty(path))) {
      return path;
    }
  }
  return std::nullopt;
}

bool is_same_projection(OGRSpatialReference first, OGRSpatialReference second, double x, double y) {
  for (OGRSpatialReference* system : {&first, &second}) {
    system->StripVertical();
    system->SetAxisMappingStrategy(OAMS_TRADITIONAL_GIS_ORDER);
  }
  if (first.IsSame(&second) != 0) {
    return true;
  }
  const CPLErrorHandlerPusher handler(CPLQuietErrorHandler);
  const CPLErrorStateBackuper error_state;
  const std::unique_ptr<OGRCoordinateTransformation> transformation(OGRCreateCoordinateTransformation(&first, &second));
  // About 1 cm, at the point and about 10 km from it.
  const double step = first.IsGeographic() != 0 ? 1e-7 : 0.01;
  // An ENVI header has one name for both kinds of foot, which differ by two parts in a million.
  const bool is_in_feet = first.IsProjected() != 0 && first.GetLinearUnits() < 1;
  const double tolerance = step + (is_in_feet ? 3e-6 * (std::hypot(x, y) + 2e6 * step) : 0);
  return transformation != nullptr && std::ranges::all_of(std::array{0.0, 1e6 * step}, [&](double offset) {
           double other_x = x + offset;
           double other_y = y - offset;
           return transformation->Transform(1, &other_x, &other_y) != FALSE &&
                  std::hypot(other_x - x - offset, other_y - y + offset) < tolerance;
         });
}

std::optional<OGRSpatialReference> read_reference_system(GDALDataset& dataset) {
  std::set<std::filesystem::path> visited_paths;
  return read_system_recursively(dataset, visited_paths);
}

}  // namespace flood
