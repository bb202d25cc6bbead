// Rounds of updates. Each update reads one array of the previous round and changes one array of this round, both chosen
// by Zipf's law. A round's arrays start as zeros.
//
// In the shapes with tiles there is no barrier. Each tile takes `round_count` steps, and each step adds to a few words
// of the tile's boundary array, which Zipf's law chooses.
#pragma once

#include "model/mesh.h"

namespace neap::bench {

inline constexpr size_t kHotArrayCount = 16;
inline constexpr size_t kHotArrayLength = 4096;

using HotArray = std::array<uint64_t, kHotArrayLength>;

inline constexpr uint32_t kTilesPerWriter = 4;
inline constexpr size_t kTileCellCount = 512;
inline constexpr size_t kBoundaryDeltaLength = 8;

enum class HotShape : uint32_t { kRounds, kTiles, kNamedTiles };
enum class HotVariant : uint32_t { kAccumulate, kWriteRange, kUpdate, kWrite };

struct HotItemsSpec {
  uint64_t seed = 0;
  uint64_t round_count = 0;
  uint64_t padding_steps = 0;
  uint32_t updates_per_round = 0;  ///< The number of tiles, if there are any.
  HotVariant variant = HotVariant::kAccumulate;
  HotShape shape = HotShape::kRounds;

  /// With kWriteRange, update `index` writes this many bytes from offset `index` times this many.
  size_t get_range_bytes() const { return sizeof(HotArray) / updates_per_round; }
};

struct HotUpdate {
  uint64_t state = 0;  ///< The padding turns it into the update's addend.
  uint32_t source = 0;
  uint32_t target = 0;
};

inline HotUpdate generate_update(uint64_t seed, uint64_t round, uint32_t index) {
  const uint64_t state = mix_words(mix_words(seed, round), index);
  return {state, draw_zipf_rank<kHotArrayCount>(mix_words(state, 0)),
          draw_zipf_rank<kHotArrayCount>(mix_words(state, 1))};
}

inline uint64_t compute_delta_word(const uint64_t* source, size_t index, uint64_t addend) {
  return (source[index] ^ source[index] >> 29) + index + addend;
}

[[gnu::always_inline]] inline void apply_update(const HotArray& source, uint64_t addend, HotArray& target) {
  for (size_t index = 0; index < kHotArrayLength; ++index) {
    target[index] += compute_delta_word(source.data(), index, addend);
  }
}

inline uint32_t choose_boundary(uint64_t seed, uint32_t tile) { return generate_update(seed, 0, tile).target; }

inline uint64_t generate_tile_state(uint64_t seed, uint32_t tile, uint64_t step) {
  return mix_words(mix_words(seed, step), tile);
}

inline size_t get_boundary_offset(uint32_t tile) { return tile * kBoundaryDeltaLength % kHotArrayLength; }

inline void add_boundary_delta(std::span<uint64_t> boundary, uint32_t tile, uint64_t addend) {
  for (uint64_t& word : boundary.subspan(get_boundary_offset(tile), kBoundaryDeltaLength)) {
    word += addend;
  }
}

inline uint64_t absorb_array(uint64_t digest, std::span<const uint64_t> array) {
  return mix_words(digest, hash_words(std::as_bytes(array)));
}

/// Fills `range` with the bytes that an update writes from `byte_offset`.
inline void compute_range(const uint64_t* source, size_t byte_offset, uint64_t addend, std::span<uint8_t> range) {
  for (uint8_t& byte : range) {
    byte = compute_delta_word(source, byte_offset / 8, addend) >> (byte_offset % 8 * 8);
    ++byte_offset;
  }
}

}  // namespace neap::bench
