// A scan of the sections of a GRIB file, for the damage and the properties that GDAL does not report.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tool/binary_file.h"

namespace flood {

/// Octets are numbered from 1, as in the WMO's Manual on Codes. Reading beyond the section's end throws.
struct GribSection {
  const BinaryFile* file = nullptr;
  uint64_t offset = 0;
  uint64_t size = 0;  ///< 0 if the message has no such section.

  [[nodiscard]] std::string read_bytes(uint64_t octet, uint64_t byte_count) const;
  [[nodiscard]] int64_t read_unsigned(uint64_t octet, uint64_t byte_count = 1) const;
  /// The first bit is the sign, and the others are the magnitude.
  [[nodiscard]] int64_t read_signed(uint64_t octet, uint64_t byte_count) const;
  [[nodiscard]] float read_float(uint64_t octet) const;
  /// Is true if all bits are set.
  [[nodiscard]] bool is_missing(uint64_t octet, uint64_t byte_count) const;
  void check_range(uint64_t octet, uint64_t byte_count) const;
};

struct GribField {
  bool is_grib1 = false;
  GribSection identification;  ///< Only in GRIB2.
  GribSection product;
  GribSection grid;
  GribSection packing;  ///< Only in GRIB2.
  GribSection bitmap;
  GribSection data;
};

struct GribLayout {
  std::vector<GribField> fields;  ///< In the order of GDAL's bands.
  uint64_t end_offset = 0;        ///< Of the last message. Padding may follow.
};

/// The result refers to `file`. Throws if a message is truncated or damaged.
GribLayout scan_grib_messages(const BinaryFile& file);

}  // namespace flood
