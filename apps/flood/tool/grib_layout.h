// A scan of the sections of a GRIB file, for the damage and the properties that GDAL does not report.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace flood {

struct GribField {
  size_t grid_hash = 0;
  bool scans_westward = false;
  // The following are set only for GRIB1.
  int member = 0;
  int member_count = 0;
  std::optional<double> constant_value;  ///< GDAL 3.6 wrongly applies the binary scale factor to it.
};

struct GribLayout {
  std::vector<GribField> fields;  ///< In the order of GDAL's bands.
  uint64_t end_offset = 0;        ///< Of the last message. Padding may follow.
};

/// Throws if a message is truncated or damaged.
GribLayout scan_grib_messages(const std::string& path);

}  // namespace flood
