// Lossless packing of row-major arrays of floats in which adjacent rows are similar.
#pragma once

#include "model/geometry.h"
#include "model/packing.h"

namespace flood {

/// If all values are multiples of kLayerResolutionM, it stores the differences of the multiples, and otherwise those of
/// the bit patterns. The result is empty if every value is +0.
std::vector<std::byte> pack_raster(std::span<const float> values, size_t row_length);

/// Reads a result of pack_raster row by row.
class RasterUnpacker {
 public:
  RasterUnpacker(PackedBytes bytes, size_t row_length);

  /// Fills `values`, which is a whole number of rows.
  void unpack_rows(std::span<float> values);

 private:
  WordUnpacker unpacker_;
  uint32_t stores_bits_ = 0;
  std::vector<uint32_t> last_row_;
};

/// A raster as disjoint packed parts. The other cells are 0. A large result is never unpacked whole, because the page
/// faults would take longer than writing its files.
struct PackedRaster {
  struct Part {
    Box box;  ///< It may extend one cell beyond the last column and row.
    std::vector<std::byte> bytes;
  };

  Box box;  ///< It starts at cell (0, 0).
  std::vector<Part> parts;

  [[nodiscard]] std::vector<float> unpack_values() const;
};

class RasterReader {
 public:
  explicit RasterReader(const PackedRaster& raster);

  /// The result is valid until the next call.
  std::span<const float> read_next_row();

 private:
  int row_ = 0;
  std::vector<const PackedRaster::Part*> later_parts_;  ///< By decreasing first row.
  std::vector<std::pair<Box, RasterUnpacker>> open_parts_;
  std::vector<float> values_;
};

}  // namespace flood
