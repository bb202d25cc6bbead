// The times, members and unit of the bands of a NetCDF or GRIB file.
#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <string>
#include <vector>

#include "tool/gdal_support.h"

namespace flood {

struct RainfallBand {
  GDALRasterBand* band = nullptr;
  absl::Time time;
};

struct RainfallBands {
  GDALDatasetUniquePtr dataset;
  std::string unit;
  bool is_time_at_interval_end = false;            ///< The file declares this of its values.
  std::vector<std::vector<RainfallBand>> members;  ///< Each is sorted by time.
};

/// `variable` is a NetCDF variable or a GRIB element. It may be empty if the file has only one.
RainfallBands list_rainfall_bands(const std::filesystem::path& path, const std::string& variable);

}  // namespace flood
