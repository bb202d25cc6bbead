// Compresses the blocks of a float32 GeoTIFF to the bytes that GDAL writes for COMPRESS=DEFLATE, ZLEVEL=1 and
// PREDICTOR=3. Unlike libtiff's encoder, it is vectorized and needs no open file (journal/flood-start-and-tail.md).
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

struct libdeflate_compressor;

namespace flood {

inline constexpr int kTiffBlockSize = 256;

using TiffRowValues = std::array<float, kTiffBlockSize>;
using PredictedRow = std::array<uint8_t, sizeof(TiffRowValues)>;
using PredictedBlock = std::array<PredictedRow, kTiffBlockSize>;

/// Applies the floating-point predictor of Adobe's TIFF Technical Note 3.
void predict_row(const TiffRowValues& values, PredictedRow& row);

class BlockEncoder {
 public:
  BlockEncoder();

  std::string compress_block(const PredictedBlock& block);

 private:
  std::string deflate_block(const PredictedBlock& block);

  std::unique_ptr<libdeflate_compressor, void (*)(libdeflate_compressor*)> compressor_;
  std::string buffer_;
  std::map<PredictedRow, std::string> uniform_blocks_;  ///< Those whose rows are all equal, as in a dry area.
};

}  // namespace flood
