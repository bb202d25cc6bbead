// Lossless packing of row-major arrays of floats in which adjacent values are similar.
#pragma once

#include "model/geometry.h"
#include "model/packing.h"

namespace flood {

/// If all values are multiples of kLayerResolutionM, it stores the differences of the multiples along both axes, and
/// otherwise those of the bit patterns. Low bits that are 0 in all are omitted. The result is empty if every value is
/// +0.
std::vector<std::byte> pack_raster(std::span<const float> values, size_t row_length);

/// Reads a result of pack_raster row by row.
class RasterUnpacker {
 public:
  RasterUnpacker(PackedBytes bytes, size_t row_length);

  /// Fills `values`, which is a whole number of rows.
  void unpack_rows(std::span<float> values);

 private:
  WordUnpacker unpacker_;
  bool stores_bits_ = false;
  uint32_t zero_bit_count_ = 0;
  std::vector<uint32_t> last_row_;
};

}  // namespace flood
