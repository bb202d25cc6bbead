#include "model/packed_raster.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "model/units.h"

namespace flood {
namespace {

/// Returns the multiple of kLayerResolutionM at or below `value`, or 0 if `value` cannot be a depth.
uint32_t convert_to_multiple(float value) {
  const bool is_depth = std::bit_cast<uint32_t>(value) <= std::bit_cast<uint32_t>(static_cast<float>(kMaxDepthM));
  return static_cast<int32_t>((is_depth ? value : 0) / kLayerResolutionM);
}

float convert_from_multiple(uint32_t multiple) {
  return static_cast<float>(static_cast<int32_t>(multiple)) * kLayerResolutionM;
}

}  // namespace

std::vector<std::byte> pack_raster(std::span<const float> values, size_t row_length) {
  uint32_t stores_bits = 0;
  for (const float value : values) {
    stores_bits |=
        std::bit_cast<uint32_t>(convert_from_multiple(convert_to_multiple(value))) ^ std::bit_cast<uint32_t>(value);
  }
  WordPacker packer;
  packer.pack_words(&stores_bits, 1);
  std::vector<uint32_t> last_row(row_length);
  std::vector<uint32_t> codes(row_length);
  for (; !values.empty(); values = values.subspan(row_length)) {
    for (size_t index = 0; index < row_length; ++index) {
      const uint32_t word =
          stores_bits != 0 ? std::bit_cast<uint32_t>(values[index]) : convert_to_multiple(values[index]);
      codes[index] = encode_zigzag(word - std::exchange(last_row[index], word));
    }
    packer.pack_words(codes.data(), row_length);
  }
  const PackedBytes bytes = packer.finish_sequence();
  return {bytes.begin(), bytes.end()};
}

RasterUnpacker::RasterUnpacker(PackedBytes bytes, size_t row_length) : unpacker_(bytes), last_row_(row_length) {
  unpacker_.unpack_words(&stores_bits_, 1);
}

void RasterUnpacker::unpack_rows(std::span<float> values) {
  const bool stores_bits = stores_bits_ != 0;
  for (const std::span<uint32_t> words = last_row_; !values.empty(); values = values.subspan(words.size())) {
    unpacker_.unpack_words(values.data(), words.size());
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] += decode_zigzag(std::bit_cast<uint32_t>(values[index]));
      values[index] = stores_bits ? std::bit_cast<float>(words[index]) : convert_from_multiple(words[index]);
    }
  }
}

std::vector<float> PackedRaster::unpack_values() const {
  std::vector<float> values;
  RasterReader reader(*this);
  for (int row = 0; row < box.rows.end; ++row) {
    std::ranges::copy(reader.read_next_row(), std::back_inserter(values));
  }
  return values;
}

RasterReader::RasterReader(const PackedRaster& raster)
    : later_parts_(raster.parts.size()), values_(raster.box.columns.end + 1) {
  std::ranges::transform(raster.parts, later_parts_.begin(), [](const PackedRaster::Part& part) { return &part; });
  std::ranges::sort(later_parts_, std::greater(), [](const PackedRaster::Part* part) { return part->box.rows.begin; });
}

std::span<const float> RasterReader::read_next_row() {
  std::erase_if(open_parts_, [&](const auto& part) { return part.first.rows.end == row_; });
  for (; !later_parts_.empty() && later_parts_.back()->box.rows.begin == row_; later_parts_.pop_back()) {
    const auto& [box, bytes] = *later_parts_.back();
    open_parts_.emplace_back(box, RasterUnpacker(bytes, box.columns.get_length()));
  }
  std::fill(values_.begin(), values_.end(), 0.0F);
  for (auto& [box, unpacker] : open_parts_) {
    unpacker.unpack_rows(std::span(values_).subspan(box.columns.begin, box.columns.get_length()));
  }
  ++row_;
  return std::span(values_).first(values_.size() - 1);
}

}  // namespace flood
