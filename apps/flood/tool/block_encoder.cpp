#include "tool/block_encoder.h"

#include <libdeflate.h>

#include <algorithm>
#include <bit>
#include <functional>

namespace flood {

void predict_row(const TiffRowValues& values, PredictedRow& row) {
  PredictedRow planes;
  for (size_t index = 0; index < values.size(); ++index) {
    for (size_t plane = 0; plane < sizeof(float); ++plane) {
      planes[plane * values.size() + index] = std::bit_cast<uint32_t>(values[index]) >> (24 - 8 * plane);
    }
  }
  row[0] = planes[0];
  std::transform(planes.begin() + 1, planes.end(), planes.begin(), row.begin() + 1, std::minus());
}

BlockEncoder::BlockEncoder() : compressor_(libdeflate_alloc_compressor(1), libdeflate_free_compressor) {
  if (!compressor_) {
    throw std::bad_alloc();
  }
  buffer_.resize(libdeflate_zlib_compress_bound(compressor_.get(), sizeof(PredictedBlock)));
}

std::string BlockEncoder::compress_block(const PredictedBlock& block) {
  if (std::ranges::adjacent_find(block, std::not_equal_to()) != block.end()) {
    return deflate_block(block);
  }
  const auto [entry, is_new] = uniform_blocks_.try_emplace(block[0]);
  if (is_new) {
    entry->second = deflate_block(block);
  }
  return entry->second;
}

std::string BlockEncoder::deflate_block(const PredictedBlock& block) {
  return {buffer_.data(),
          libdeflate_zlib_compress(compressor_.get(), block.data(), sizeof block, buffer_.data(), buffer_.size())};
}

}  // namespace flood
