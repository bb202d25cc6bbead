#include "model/packed_raster.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "model/units.h"

namespace flood {
namespace {

/// Returns the multiple of kLayerResolutionM at or below `value`, or 0 if that is negative or too large.
uint32_t convert_to_multiple(float value) {
  const bool is_in_range = std::bit_cast<uint32_t>(value) < std::bit_cast<uint32_t>(0x1p31F * kLayerResolutionM);
  return static_cast<int32_t>((is_in_range ? value : 0) / kLayerResolutionM);
}

float convert_from_multiple(uint32_t multiple) {
  return static_cast<float>(static_cast<int32_t>(multiple)) * kLayerResolutionM;
}

}  // namespace

std::vector<std::byte> pack_raster(std::span<const float> values, size_t row_length) {
  uint32_t inexact_bits = 0;
  uint32_t value_bits = 0;
  uint32_t multiple_bits = 0;
  for (const float value : values) {
    const uint32_t multiple = convert_to_multiple(value);
    inexact_bits |= std::bit_cast<uint32_t>(convert_from_multiple(multiple)) ^ std::bit_cast<uint32_t>(value);
    value_bits |= std::bit_cast<uint32_t>(value);
    multiple_bits |= multiple;
  }
  if (value_bits == 0) {
    return {};
  }
  const uint32_t zero_bit_count = std::countr_zero(inexact_bits != 0 ? value_bits : multiple_bits);
  const std::array header = {inexact_bits, zero_bit_count};
  WordPacker packer;
  packer.pack_words(header.data(), header.size());
  std::vector<uint32_t> last_row(row_length);
  std::vector<uint32_t> changes(1 + row_length);
  std::vector<uint32_t> codes(row_length);
  for (; !values.empty(); values = values.subspan(row_length)) {
    for (size_t index = 0; index < row_length; ++index) {
      const uint32_t word =
          (inexact_bits != 0 ? std::bit_cast<uint32_t>(values[index]) : convert_to_multiple(values[index])) >>
          zero_bit_count;
      changes[1 + index] = word - std::exchange(last_row[index], word);
    }
    std::transform(changes.begin() + 1, changes.end(), changes.begin(), codes.begin(),
                   [](uint32_t change, uint32_t west) { return encode_zigzag(change - west); });
    packer.pack_words(codes.data(), row_length);
  }
  const PackedBytes bytes = packer.finish_sequence();
  return {bytes.begin(), bytes.end()};
}

RasterUnpacker::RasterUnpacker(PackedBytes bytes, size_t row_length) : unpacker_(bytes), last_row_(row_length) {
  std::array<uint32_t, 2> header{};
  unpacker_.unpack_words(header.data(), header.size());
  stores_bits_ = header[0] != 0;
  zero_bit_count_ = header[1];
}

void RasterUnpacker::unpack_rows(std::span<float> values) {
  for (const std::span<uint32_t> words = last_row_; !values.empty(); values = values.subspan(words.size())) {
    unpacker_.unpack_words(values.data(), words.size());
    uint32_t change = 0;
    for (size_t index = 0; index < words.size(); ++index) {
      change += decode_zigzag(std::bit_cast<uint32_t>(values[index]));
      words[index] += change;
    }
    std::ranges::transform(words, values.begin(), [stores_bits = stores_bits_, shift = zero_bit_count_](uint32_t word) {
      return stores_bits ? std::bit_cast<float>(word << shift) : convert_from_multiple(word << shift);
    });
  }
}

}  // namespace flood
