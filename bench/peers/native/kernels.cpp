#include "peers/native/kernels.h"

#include "cholesky/cholesky.h"
#include "driver/kernel_dispatch.h"
#include "driver/sequential.h"
#include "model/padding.h"

namespace neap::bench {
namespace {

void fill_edges(StencilTile& tile, uint64_t next_step, uint64_t checksum) {
  for (size_t side = 0; side < kSideCount; ++side) {
    Halo& edge = tile.edges[next_step % 2][side];
    edge.checksum = checksum;
    copy_edge(tile.cells.data(), side, edge.values.data());
  }
}

}  // namespace

void create_stencil_tile(uint32_t index, StencilTile& tile) {
  initialize_cells(kPeerSeed, index, tile.cells.data());
  fill_edges(tile, 0, mix_words(kPeerSeed, index));
}

NEAP_KERNEL_VARIANTS void advance_stencil_tile(StencilTile& tile, uint64_t step,
                                               const std::array<const Halo*, kSideCount>& halos,
                                               uint64_t padding_steps) {
  sweep_tile(tile.cells.data(),
             {halos[0]->values.data(), halos[1]->values.data(), halos[2]->values.data(), halos[3]->values.data()});
  uint64_t checksum = tile.edges[step % 2][0].checksum;
  for (const Halo* halo : halos) {
    checksum = mix_words(checksum, halo->checksum);
  }
  fill_edges(tile, step + 1, run_padding(checksum, padding_steps));
}

uint64_t hash_stencil_tile(const StencilTile& tile, uint64_t step_count) {
  return mix_words(tile.edges[step_count % 2][0].checksum, hash_words(std::as_bytes(std::span(tile.cells))));
}

BlockCyclicLayout::BlockCyclicLayout(int rank_count) {
  for (size_t count = 1; count * count <= static_cast<size_t>(rank_count); ++count) {
    row_count = rank_count % count == 0 ? count : row_count;
  }
  column_count = rank_count / row_count;
}

void update_matrix_tile(std::span<double> tile, std::span<const double> left, std::span<const double> right,
                        size_t side) {
  run_kernel<subtract_product>(tile, left, right, side);
}

void solve_matrix_tile(std::span<double> tile, std::span<const double> diagonal, size_t side) {
  run_kernel<solve_tile>(tile, diagonal, side);
}

}  // namespace neap::bench
