// Writes the layers of a result as GeoTIFF files.
#pragma once

#include <filesystem>

#include "model/units.h"
#include "tool/result_raster.h"
#include "tool/terrain.h"

namespace flood {

struct ValueRange {
  float minimum = 0;  ///< Lower values are written as NODATA.
  double maximum = kMaxDepthM;

  bool operator==(const ValueRange&) const = default;
};

struct LayerFile {
  std::filesystem::path path;
  const ResultRaster& values;
  ValueRange range = {};
};

/// Writes float32 files with the georeferencing and the NODATA cells of `terrain`, on all cores and while the layers
/// are being downloaded. A file keeps the terrain's NODATA value, unless that is between 0 and `range.maximum` or is
/// not a float32; then it uses -9999. A failure throws std::runtime_error with the file and the cause.
void write_layers(const Terrain& terrain, const std::vector<LayerFile>& files);

}  // namespace flood
