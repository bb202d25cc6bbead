// Loops over a set of the blocks of RowBuffers. As in simd.h, the functions have internal linkage.
#pragma once

#include "model/row_kernels.h"
#include "model/simd.h"

namespace flood::simd {

static inline BlockSet get_blocks(Interval columns) {
  const auto get_blocks_before = [](unsigned column) { return (BlockSet{1} << column / kBlockWidth) - 1; };
  return columns.begin < columns.end ? get_blocks_before(columns.end) & ~get_blocks_before(columns.begin) : 0;
}

/// Removes the first block from `blocks`, and returns its index.
static inline ptrdiff_t take_block(BlockSet& blocks) {
  const ptrdiff_t block = __builtin_ctzll(blocks);
  blocks &= blocks - 1;
  return block;
}

/// Returns a view of the arrays of `row` in which `block` is the second block, so that all offsets are constants.
template <typename Row>
static inline Row& shift_row(Row& row, ptrdiff_t block) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  auto* shifted = reinterpret_cast<Row*>(reinterpret_cast<uintptr_t>(&row) + (block - 1) * kBlockWidth * sizeof(float));
  asm("" : "+r"(shifted));  // Otherwise g++ keeps a pointer for each array, and runs out of registers.
  return *shifted;
}

/// Passes the index of each vector of the block that shift_row has selected.
static inline void visit_vectors(const auto& visit_vector) {
#pragma GCC unroll 4
  for (ptrdiff_t index = kBlockWidth; index < ptrdiff_t{2} * kBlockWidth; index += kLaneCount) {
    visit_vector(index);
  }
}

/// Like visit_vectors. Returns a bit for each cell for which `visit_vector` has returned more than `threshold`.
static inline uint16_t flag_cells(int32_t threshold, const auto& visit_vector) {
  unsigned flags = 0;
  visit_vectors([&](ptrdiff_t index) {
    flags |= find_greater_lanes(visit_vector(index), Integers{} + threshold) << (index - kBlockWidth);
  });
  return flags;
}

/// Returns the blocks that have a flagged cell, or are adjacent to one. `flags` has kBlockSetSize elements.
static inline BlockSet find_flagged_blocks(const uint16_t* flags) {
  BlockSet unflagged_blocks = 0;
  BlockSet first_cell_flags = 0;
  BlockSet last_cell_flags = 0;
  for (int block = 0; block < kBlockSetSize; block += 16) {
    const auto low = load<__m128i>(flags + block);
    const auto high = load<__m128i>(flags + block + 8);
    const auto get_signs = [&](__m128i low_words, __m128i high_words) {
      return static_cast<BlockSet>(_mm_movemask_epi8(_mm_packs_epi16(low_words, high_words))) << block;
    };
    unflagged_blocks |= get_signs(_mm_cmpeq_epi16(low, __m128i{}), _mm_cmpeq_epi16(high, __m128i{}));
    first_cell_flags |= get_signs(_mm_slli_epi16(low, 15), _mm_slli_epi16(high, 15));
    last_cell_flags |= get_signs(low, high);
  }
  return ~unflagged_blocks | first_cell_flags >> 1 | last_cell_flags << 1;
}

/// For each vector of `blocks`, passes the result of `start` to `finish`. Both also get the two shifted rows and the
/// index. If a vector is a whole block, the next one starts before it finishes, which hides the latency of its roots.
static inline void run_pipeline(BlockSet blocks, RowBuffer& north, RowBuffer& south, const auto& start,
                                const auto& finish) {
  if constexpr (kLaneCount < kBlockWidth) {
    while (blocks != 0) {
      const ptrdiff_t block = take_block(blocks);
      RowBuffer& north_block = shift_row(north, block);
      RowBuffer& south_block = shift_row(south, block);
      visit_vectors(
          [&](ptrdiff_t index) { finish(north_block, south_block, index, start(north_block, south_block, index)); });
    }
  } else if (blocks != 0) {
    using Value = decltype(start(north, south, 0));
    struct Started {
      RowBuffer* north;
      RowBuffer* south;
      Value value;
    };
    const auto start_block = [&](ptrdiff_t block) {
      RowBuffer* north_block = &shift_row(north, block);
      RowBuffer* south_block = &shift_row(south, block);
      return Started{north_block, south_block, start(*north_block, *south_block, kBlockWidth)};
    };
    auto started = start_block(take_block(blocks));
    while (blocks != 0) {
      const auto previous = started;
      started = start_block(take_block(blocks));
      finish(*previous.north, *previous.south, kBlockWidth, previous.value);
    }
    finish(*started.north, *started.south, kBlockWidth, started.value);
  }
}

}  // namespace flood::simd
