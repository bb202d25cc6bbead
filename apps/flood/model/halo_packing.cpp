#include "model/halo_packing.h"

#include <algorithm>
#include <functional>

namespace flood {
namespace {

int get_zero_bit_count(Plane plane) { return plane == Plane::kDepth ? 0 : kDischargeZeroBitCount; }

}  // namespace

PackedHalo pack_halo(Halo& halo, const Halo& previous, WordPacker& packer) {
  if (halo.words.empty()) {
    return {};
  }
  std::transform(halo.words.data(), halo.words.data() + previous.words.size(), previous.words.data(), halo.words.data(),
                 std::minus());
  const size_t row_length = halo.box.columns.get_length();
  std::vector<Word> codes(halo.box.get_cell_count());
  packer.clear();
  for (const Word* words = halo.words.data(); const Plane plane : kFlowPlanes) {
    const auto encode_word = [shift = get_zero_bit_count(plane)](Word word, Word prediction = 0) {
      return encode_zigzag(static_cast<int32_t>(word - prediction) >> shift);
    };
    const auto second_row = std::transform(words, words + row_length, codes.begin(), encode_word);
    std::transform(words + row_length, words + codes.size(), words, second_row, encode_word);
    packer.pack_words(codes.data(), codes.size());
    words += codes.size();
  }
  return {halo.box, halo.wet_box, !previous.words.empty(), packer.finish_sequence()};
}

void unpack_halo(const PackedHalo& packed, Halo& halo) {
  halo.box = packed.box;
  halo.wet_box = packed.wet_box;
  std::vector<Word> codes(halo.box.get_cell_count());
  if (!packed.is_change) {
    halo.words.assign(kFlowPlanes.size() * codes.size(), 0);
  }
  const size_t row_length = halo.box.columns.get_length();
  WordUnpacker unpacker(packed.planes);
  for (Word* words = halo.words.data(); const Plane plane : kFlowPlanes) {
    const int shift = get_zero_bit_count(plane);
    unpacker.unpack_words(codes.data(), codes.size());
    std::vector<Word> changes(row_length);
    for (size_t offset = 0; offset < codes.size(); offset += row_length, words += row_length) {
      for (size_t index = 0; index < row_length; ++index) {
        changes[index] += decode_zigzag(codes[offset + index]) << shift;
        words[index] += changes[index];
      }
    }
  }
}

}  // namespace flood
