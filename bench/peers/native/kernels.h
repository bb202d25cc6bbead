// The task bodies of the native peers, with the arithmetic and the instruction sets of Neap's modules.
#pragma once

#include <span>

#include "driver/aligned_vector.h"
#include "model/stencil.h"

namespace neap::bench {

/// The seed that `neap bench` has by default.
inline constexpr uint64_t kPeerSeed = 1;

/// A tile of the stencil, with the halos that it sends after the steps of each parity.
struct alignas(64) StencilTile {
  std::array<float, kTileValueCount> cells;
  std::array<std::array<Halo, kSideCount>, 2> edges;
};

void create_stencil_tile(uint32_t index, StencilTile& tile);
void advance_stencil_tile(StencilTile& tile, uint64_t step, const std::array<const Halo*, kSideCount>& halos,
                          uint64_t padding_steps);
/// Returns the term of `tile` in the answer.
uint64_t hash_stencil_tile(const StencilTile& tile, uint64_t step_count);

using MatrixTile = AlignedVector<double>;

/// Deals the tiles of a matrix to a grid of ranks that is as square as `rank_count` allows.
struct BlockCyclicLayout {
  explicit BlockCyclicLayout(int rank_count);

  int get_rank(size_t row, size_t column) const {
    return static_cast<int>(row % row_count * column_count + column % column_count);
  }

  size_t row_count = 1;
  size_t column_count = 1;
};

void update_matrix_tile(std::span<double> tile, std::span<const double> left, std::span<const double> right,
                        size_t side);
void solve_matrix_tile(std::span<double> tile, std::span<const double> diagonal, size_t side);

}  // namespace neap::bench
