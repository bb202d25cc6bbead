#include "tool/projection_file.h"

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
    visit_vrt_sources(dataset, visited_paths, [&](GDALDataset& source) {
      std::optional<OGRSpatialReference> source_system = read_system_recursively(source, visited_paths);
      if (!source_system) {
        return;
      }
      // The mosaic may rescale the values, which read_raster_unit takes into account.
      source_system->StripVertical();
      if (system && system->IsSame(&*source_system) == 0) {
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

std::optional<OGRSpatialReference> read_reference_system(GDALDataset& dataset) {
  std::set<std::filesystem::path> visited_paths;
  return read_system_recursively(dataset, visited_paths);
}

}  // namespace flood
