// The times, members and unit of the bands of a NetCDF or GRIB file. A band is the grid of one member at one time.
#pragma once

#include <absl/time/time.h>

#include <filesystem>
#include <functional>
#include <set>
#include <string>
#include <vector>

#include "tool/grid_geometry.h"
#include "tool/rainfall_grid.h"

namespace flood {

struct RainfallBand {
  int number = 0;  ///< From 1, in the order of the file.
  absl::Time time;
  absl::Time start_time =
      time;  ///< Earlier if the file declares that the value is for an interval that ends at `time`.
  absl::Time reference_time = time;  ///< The start of its weather forecast, if the file declares that.
};

struct MemberBands {
  MemberLabel label;
  std::vector<RainfallBand> bands;
};

struct RainfallBands {
  GridGeometry geometry;
  /// Returns the row-major values of a box, with NaN for missing ones. It keeps the file open.
  std::function<std::vector<double>(int band_number, const Box& box)> read_band;
  std::string unit;
  bool has_intervals = false;     ///< Every band has an interval, and none is empty.
  bool is_accumulated = false;    ///< A value is the integral over its interval, even if `unit` is that of a rate.
  int declared_member_count = 0;  ///< The size of the whole ensemble, or 0 if the file does not state it.
  std::vector<MemberBands> members;
};

RainfallBands list_netcdf_bands(const std::filesystem::path& path, const RainfallGridOptions& options);
RainfallBands list_grib_bands(const std::filesystem::path& path, const std::string& variable);

/// Throws unless `variable` is one of `names`, or is empty and there is only one.
void check_variable(const std::set<std::string>& names, const std::string& variable);

}  // namespace flood
