// Raster input and output through GDAL. Failures throw std::runtime_error with the file and the cause.
#pragma once

#include <filesystem>
#include <optional>

#include "model/results.h"
#include "tool/terrain.h"
#include "tool/terrain_units.h"

namespace flood {

/// Reads band 1 as elevations. `units` override what the file declares.
Terrain read_terrain(const std::filesystem::path& path, const TerrainUnits& units);

/// Writes a float32 GeoTIFF with the georeferencing and the NODATA cells of `terrain`. It keeps the terrain's NODATA
/// value, unless that could be a depth or a probability or is not a float32; then it uses -9999.
void write_layer(const std::filesystem::path& path, const Terrain& terrain, const Layer& values);

}  // namespace flood
