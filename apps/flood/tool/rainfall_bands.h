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
  absl::Time start_time =
      time;  ///< Earlier if the file declares that the value is for an interval that ends at `time`.
};

struct RainfallBands {
  GDALDatasetUniquePtr dataset;
  std::string unit;
  bool has_intervals = false;   ///< Every band has an interval, and none is empty.
  bool is_accumulated = false;  ///< A value is the integral over its interval, even if `unit` is that of a rate.
  std::vector<std::vector<RainfallBand>> members;  ///< Each is sorted by time, then by interval length.
};

/// `variable` is a NetCDF variable or a GRIB element. It may be empty if the file has only one.
RainfallBands list_rainfall_bands(const std::filesystem::path& path, const std::string& variable);

}  // namespace flood
