#include "model/halo_packing.h"

#include <algorithm>
#include <numeric>

namespace flood {
namespace {

/// It has room for the word counts of a tile's eight neighbours.
constexpr size_t kHeaderWordCount = kBlockWidth;

size_t get_state_offset(std::span<const Word> item) {
  const size_t end = std::accumulate(item.begin(), item.begin() + kHeaderWordCount, kHeaderWordCount);
  return align_to_blocks({0, static_cast<int>(end)}).end;
}

/// `previous` has as many elements as `words`.
void unpack_halo(const PackedHalo& packed, const Word* previous, Word* words) {
  const size_t row_length = packed.box.columns.get_length();
  std::vector<Word> codes(packed.box.get_cell_count());
  WordUnpacker unpacker(packed.planes);
  for (const Plane plane : kFlowPlanes) {
    const int shift = get_zero_bit_count(plane);
    unpacker.unpack_words(codes.data(), codes.size());
    std::ranges::transform(codes, codes.begin(), [=](Word code) { return decode_zigzag(code) << shift; });
    for (auto row = codes.begin() + row_length; row != codes.end(); row += row_length) {
      std::transform(row - row_length, row, row, row, std::plus());
    }
    words = std::transform(codes.begin(), codes.end(), previous, words, std::plus());
    previous += codes.size();
  }
}

}  // namespace

void extract_halo(const StateView& state, SentHalo& sent) {
  for (auto words = sent.words.begin(); const Plane plane : kFlowPlanes) {
    words = std::ranges::copy(state.copy_plane(plane, sent.box), words).out;
  }
}

PackedBytes pack_halo(const SentHalo& sent, WordPacker& packer) {
  const size_t row_length = sent.box.columns.get_length();
  std::vector<Word> codes(sent.box.get_cell_count());
  packer.clear();
  for (const Word* words = sent.words.data(); const Plane plane : kFlowPlanes) {
    const auto encode_word = [shift = get_zero_bit_count(plane)](Word word, Word prediction = 0) {
      return encode_zigzag(static_cast<int32_t>(word - prediction) >> shift);
    };
    const auto second_row = std::transform(words, words + row_length, codes.begin(), encode_word);
    std::transform(words + row_length, words + codes.size(), words, second_row, encode_word);
    packer.pack_words(codes.data(), codes.size());
    words += codes.size();
  }
  return packer.finish_sequence();
}

size_t get_item_capacity(const Tiling& tiling) {
  // The first tile is the largest, and the others have a halo on both sides.
  const Box cells = tiling.get_cells(0);
  const Box outer_box = intersect(dilate(cells, 2 * tiling.halo_width), tiling.model_box);
  return kHeaderWordCount + get_halo_word_count(outer_box) - get_halo_word_count(cells) + kBlockWidth +
         get_state_capacity(cells);
}

std::span<const Word> get_state_words(std::span<const Word> item) {
  return item.empty() ? item : item.subspan(get_state_offset(item));
}

UnpackedHalos unpack_halos(std::span<const PackedHalo> packed_halos, std::span<const Word> old_item,
                           std::span<Word> new_item, const RoundExecutor& executor) {
  struct Unpacking {
    const PackedHalo* packed;
    const Word* base;  ///< Null if the halo is not a change.
    std::span<Word> words;
  };
  std::vector<Unpacking> unpackings;
  std::vector<Halo> halos;
  Word* words = std::fill_n(new_item.data(), kHeaderWordCount, 0);
  size_t old_offset = kHeaderWordCount;
  for (size_t index = 0; index < packed_halos.size(); ++index) {
    const PackedHalo& packed = packed_halos[index];
    const size_t old_count = old_item.empty() ? 0 : old_item[index];
    if (const bool has_base = packed.is_change && old_count > 0; has_base || !packed.planes.empty()) {
      const size_t count = new_item[index] = get_halo_word_count(packed.box);
      unpackings.push_back({&packed, has_base ? &old_item[old_offset] : nullptr, {words, count}});
      halos.push_back({packed.box, packed.wet_box, words});
      words += count;
    }
    old_offset += old_count;
  }
  executor.run_in_parallel(unpackings.size(), kMinHaloRangeLength, [&](size_t index) {
    const auto [packed, base, halo_words] = unpackings[index];
    if (base == nullptr) {
      std::ranges::fill(halo_words, 0);
    }
    unpack_halo(*packed, base != nullptr ? base : halo_words.data(), halo_words.data());
    if (base != nullptr) {
      executor.release_bytes(base, base + halo_words.size());
    }
    executor.release_bytes(halo_words.data(), halo_words.data() + halo_words.size());
  });
  const std::span<Word> state_words = new_item.subspan(get_state_offset(new_item));
  std::fill(words, state_words.data(), 0);
  return {std::move(halos), state_words};
}

}  // namespace flood
