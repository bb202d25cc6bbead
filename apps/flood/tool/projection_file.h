// The .prj file beside a raster, which most GDAL drivers ignore.
#pragma once

#include <gdal_priv.h>

#include <filesystem>
#include <optional>

namespace flood {

/// Returns the path of the raster's .prj file, if that exists and GDAL has found no reference system.
std::optional<std::filesystem::path> find_unread_projection_file(GDALDataset& dataset);

/// Returns the system that the raster declares, or else its .prj file, or else the sources of a mosaic. Throws if a
/// .prj file is unreadable, or if the sources have different systems.
std::optional<OGRSpatialReference> read_reference_system(GDALDataset& dataset);

/// Returns whether the two systems put the grid at the same positions. Their names, their axis order and their vertical
/// systems may differ, as those of an Esri .prj file and of a GeoTIFF file do. `x` and `y` are a point of the grid.
bool is_same_projection(OGRSpatialReference first, OGRSpatialReference second, double x, double y);

}  // namespace flood
