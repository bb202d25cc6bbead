// Five-point diffusion on a periodic grid of tiles, which is made of blocks of 4 x 4 tiles.
//
// All blocks start with the same cells, so the expected cells cost one block. Each tile also has a checksum of its own,
// which absorbs its neighbours' checksums and its padding at every step: a halo from the wrong tile changes the answer.
#pragma once

#include "model/mesh.h"

namespace neap::bench {

inline constexpr size_t kTileSize = 128;
inline constexpr size_t kChannelCount = 3;
inline constexpr size_t kRowLength = kTileSize * kChannelCount;
inline constexpr size_t kTileValueCount = kTileSize * kRowLength;
inline constexpr uint32_t kBlockSize = 4;
inline constexpr uint32_t kTilesPerBlock = kBlockSize * kBlockSize;

/// The opposite of a side is `side ^ 1`.
enum Side : uint8_t { kNorth, kSouth, kWest, kEast, kSideCount };

using Edge = std::array<float, kRowLength>;

/// What a tile sends to a neighbour after each step.
struct Halo {
  uint64_t checksum;
  Edge values;
};

struct StencilSpec {
  uint32_t block_row_count = 1;
  uint32_t block_column_count = 1;
  uint64_t step_count = 0;
  uint64_t padding_steps = 0;
  MeshSpec mesh;

  uint32_t get_tile_count() const { return block_row_count * block_column_count * kTilesPerBlock; }
};

/// A row and a column.
using Position = std::array<uint32_t, 2>;

/// Halves the grid of blocks along its longer axis until one block is left, and returns its position and index. This
/// numbering makes every range of indexes compact. `is_in_second_half(axis, first_coordinate, first_index)` chooses.
template <class Predicate>
std::pair<Position, uint32_t> find_block(const StencilSpec& spec, const Predicate& is_in_second_half) {
  Position origin = {0, 0};
  Position extent = {spec.block_row_count, spec.block_column_count};
  uint32_t index = 0;
  while (extent[0] * extent[1] > 1) {
    const size_t axis = extent[0] >= extent[1] ? 0 : 1;
    const uint32_t half = extent[axis] / 2;
    if (const uint32_t second_index = index + half * extent[1 - axis];
        is_in_second_half(axis, origin[axis] + half, second_index)) {
      index = second_index;
      origin[axis] += half;
      extent[axis] -= half;
    } else {
      extent[axis] = half;
    }
  }
  return {origin, index};
}

/// The tiles of a block are in Morton order.
inline uint32_t get_tile_index(const StencilSpec& spec, Position position) {
  const auto [origin, block] = find_block(
      spec, [&](size_t axis, uint32_t coordinate, uint32_t) { return position[axis] / kBlockSize >= coordinate; });
  const auto [row, column] = position;
  return block * kTilesPerBlock + ((row & 2) << 2 | (column & 2) << 1 | (row & 1) << 1 | (column & 1));
}

inline std::array<uint32_t, kSideCount> get_neighbours(const StencilSpec& spec, uint32_t tile) {
  const auto [origin, block] =
      find_block(spec, [&](size_t, uint32_t, uint32_t index) { return tile / kTilesPerBlock >= index; });
  const uint32_t row = origin[0] * kBlockSize + ((tile >> 2 & 2) | (tile >> 1 & 1));
  const uint32_t column = origin[1] * kBlockSize + ((tile >> 1 & 2) | (tile & 1));
  const uint32_t row_count = spec.block_row_count * kBlockSize;
  const uint32_t column_count = spec.block_column_count * kBlockSize;
  return {get_tile_index(spec, {(row + row_count - 1) % row_count, column}),
          get_tile_index(spec, {(row + 1) % row_count, column}),
          get_tile_index(spec, {row, (column + column_count - 1) % column_count}),
          get_tile_index(spec, {row, (column + 1) % column_count})};
}

inline void initialize_cells(uint64_t seed, uint32_t tile, float* cells) {
  const uint64_t tile_seed = mix_words(seed, tile % kTilesPerBlock);
  for (size_t index = 0; index < kTileValueCount; ++index) {
    cells[index] = static_cast<float>(static_cast<int32_t>(mix_words(tile_seed, index) >> 40)) * 0x1p-24F;
  }
}

inline void copy_edge(const float* cells, size_t side, float* edge) {
  if (side == kNorth || side == kSouth) {
    std::memcpy(edge, cells + (side == kNorth ? 0 : kTileValueCount - kRowLength), sizeof(Edge));
    return;
  }
  const float* column = cells + (side == kWest ? 0 : kRowLength - kChannelCount);
  for (size_t row = 0; row < kTileSize; ++row) {
    std::memcpy(edge + row * kChannelCount, column + row * kRowLength, kChannelCount * sizeof(float));
  }
}

/// Advances `cells` by one step, in place. `halos` are the facing edges of the neighbours.
/// It is always inlined, so that it has the instruction set of its caller.
[[gnu::always_inline]] inline void sweep_tile(float* cells, const std::array<const float*, kSideCount>& halos) {
  // The old values of the current and the previous row, with a halo cell on each side of the aligned part.
  constexpr size_t kMargin = 16;
  alignas(64) std::array<std::array<float, kRowLength + 2 * kMargin>, 2> old_rows;
  const float* above = halos[kNorth];
  for (size_t row = 0; row < kTileSize; ++row) {
    float* output = cells + row * kRowLength;
    const float* below = row + 1 < kTileSize ? output + kRowLength : halos[kSouth];
    float* centre = old_rows[row % 2].data() + kMargin;
    float* left = centre - kChannelCount;
    std::copy_n(halos[kWest] + row * kChannelCount, kChannelCount, left);
    std::copy_n(halos[kEast] + row * kChannelCount, kChannelCount, centre + kRowLength);
    // Short pieces compile to vector moves; g++ would copy the whole row with a slow `rep movsq`.
    for (size_t index = 0; index < kRowLength; index += kMargin) {
      std::memcpy(centre + index, output + index, kMargin * sizeof(float));
    }
    for (size_t index = 0; index < kRowLength; ++index) {
      output[index] =
          0.2F * (centre[index] + above[index] + below[index] + left[index] + centre[index + kChannelCount]);
    }
    above = centre;
  }
}

}  // namespace neap::bench
