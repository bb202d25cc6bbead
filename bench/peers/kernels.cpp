// The task bodies and expected answers of the workloads as C functions, for the peers' drivers. A tile's `edges` are
// the four halos that it sends.
#include <algorithm>

#include "driver/sequential.h"
#include "model/padding.h"

namespace neap::bench {
namespace {

constexpr uint64_t kSeed = 1;
constexpr uint32_t kBlocksPerAxis = 4;

void fill_edges(const float* cells, uint64_t checksum, Halo* edges) {
  for (size_t side = 0; side < kSideCount; ++side) {
    edges[side].checksum = checksum;
    copy_edge(cells, side, edges[side].values.data());
  }
}

}  // namespace

extern "C" {

void measure_costs(uint64_t copy_count, double* costs_s) {
  std::ranges::copy(measure_kernel_costs(copy_count), costs_s);
}

uint64_t get_neighbour(uint64_t tile, uint64_t side) {
  return get_neighbours({kBlocksPerAxis, kBlocksPerAxis}, tile).at(side);
}

void create_tile(uint64_t tile, float* cells, Halo* edges) {
  initialize_cells(kSeed, tile, cells);
  fill_edges(cells, mix_words(kSeed, tile), edges);
}

NEAP_KERNEL_VARIANTS void advance_tile(uint64_t padding_steps, float* cells, const Halo* old_edges, const Halo* north,
                                       const Halo* south, const Halo* west, const Halo* east, Halo* edges) {
  sweep_tile(cells, {north->values.data(), south->values.data(), west->values.data(), east->values.data()});
  uint64_t checksum = old_edges->checksum;
  for (const Halo* halo : {north, south, west, east}) {
    checksum = mix_words(checksum, halo->checksum);
  }
  fill_edges(cells, run_padding(checksum, padding_steps), edges);
}

uint64_t hash_tile(const float* cells, const Halo* edges) {
  return mix_words(edges->checksum, hash_words(std::as_bytes(std::span(cells, kTileValueCount))));
}

uint64_t get_stencil_answer(uint64_t step_count, uint64_t padding_steps) {
  const StencilSpec spec{kBlocksPerAxis, kBlocksPerAxis, step_count, padding_steps};
  return compute_sequential_result({.seed = kSeed, .stencil = spec}).answers.at(kStencilKey);
}

NEAP_KERNEL_VARIANTS void aggregate_updates(uint64_t round, uint64_t begin, uint64_t end, const HotArray* sources,
                                            HotArray* targets) {
  for (uint64_t index = begin; index < end; ++index) {
    const HotUpdate update = generate_update(kSeed, round, index);
    apply_update(sources[update.source], update.state, targets[update.target]);
  }
}

/// Adds one update to `delta`, and returns the index of its target.
NEAP_KERNEL_VARIANTS uint64_t compute_hot_delta(uint64_t round, uint64_t index, const HotArray* sources,
                                                HotArray* delta) {
  const HotUpdate update = generate_update(kSeed, round, index);
  apply_update(sources[update.source], update.state, *delta);
  return update.target;
}

uint64_t hash_hot_arrays(uint64_t digest, const HotArray* arrays) {
  for (const HotArray& array : std::span(arrays, kHotArrayCount)) {
    digest = absorb_array(digest, array);
  }
  return digest;
}

uint64_t get_hot_items_answer(uint64_t round_count, uint64_t updates_per_round) {
  const HotItemsSpec spec{kSeed, round_count, 0, static_cast<uint32_t>(updates_per_round)};
  return compute_sequential_result({.hot_items = spec}).answers.at(kHotItemsKey);
}

}  // extern "C"

}  // namespace neap::bench
