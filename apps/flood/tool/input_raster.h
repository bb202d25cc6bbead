// An evenly spaced raster of one quantity, in any format. Use it inside run_input_reader.
#pragma once

#include <ogr_spatialref.h>

#include <filesystem>
#include <functional>

#include "tool/terrain.h"

namespace flood {

struct InputRaster {
  int column_count = 0;
  int row_count = 0;
  Georeference georeference;
  std::optional<OGRSpatialReference> reference_system;
  std::string unit;  ///< Of the values. It may be empty.
  /// Returns the row-major values, with NaN for NODATA. Throws if the file is damaged.
  std::function<std::vector<double>()> read_values;
};

/// Opens band 1, or the only variable of a NetCDF file.
InputRaster open_input_raster(const std::filesystem::path& path);

}  // namespace flood
