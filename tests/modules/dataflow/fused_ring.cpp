// A ring of tiles whose keyed frames can be fused, with each kind of effect that a fused call may have. Every cell of
// every input, and the depth of every frame, affects the output.
// Arguments: tile count, cells of a tile, cells of a halo, step count, the features as letters, the period in calls of
// an effect that cannot be fused (0 for none), and the step at which tile 0 makes the error that the features name.
//   b  Each step waits for the minimum over all tiles.      c  Each tile feeds only itself.
//   o  Each call emits output.                              s  Some calls spawn a frame.
//   w  A call rewrites its tile instead of changing it.     a  Each call accumulates.
//   g  With b, the minimum passes through a node for each group of tiles, in both directions.
// Errors: t throws, r races with the tile's next step, d sends a token twice.
#include <neap/neap.h>

#include <algorithm>

#include "random_plan.h"

namespace {

using Cells = std::vector<int64_t>;
using random_plan::hash_values;

constexpr size_t kSumCount = 4;
constexpr uint32_t kGroupSize = 16;

struct Ring {
  neap::Collection<int64_t> tiles;
  neap::Item<int64_t> table;
  neap::Item<int64_t> sums;
  neap::SlotArray<uint64_t> results;
  uint32_t tile_count;
  uint32_t cell_count;
  uint32_t halo_count;
  uint32_t step_count;
  uint32_t feature_bits;
  uint32_t irregular_period;
  uint32_t error_step;

  bool has_feature(char letter) const { return (feature_bits >> (letter - 'a') & 1U) != 0; }
};

template <class Access>
void send_halos(neap::Context& context, const Ring& ring, uint32_t tile, uint32_t step, uint64_t hash);

void print_hash(neap::Context& context, uint64_t hash) { context.print("s", hash % 1000, " "); }
void read_tile(neap::Context& /*context*/, neap::Read<int64_t> /*cells*/) {}

std::span<const int64_t> get_old_cells(neap::Write<int64_t>& cells) { return cells; }
std::span<const int64_t> get_old_cells(neap::Rewrite<int64_t>& cells) { return cells.get_old_elements(); }
std::span<int64_t> get_new_cells(neap::Write<int64_t>& cells, size_t count) {
  if (cells.size() != count) {
    cells.reset(count);
  }
  return cells;
}
std::span<int64_t> get_new_cells(neap::Rewrite<int64_t>& cells, size_t count) {
  return cells.allocate_uninitialized_elements(count);
}

template <class Access>
void advance_tile(neap::Context& context, const Ring& ring, uint32_t tile, uint32_t step, Access cells,
                  neap::Read<int64_t> table, const Cells& left_halo, const Cells& right_halo, uint64_t hash) {
  const std::span<const int64_t> old_cells = get_old_cells(cells);
  hash = hash_values(hash_values(hash_values(hash_values(hash + tile, left_halo), right_halo), table), old_cells);
  if (step == ring.step_count) {
    context.free(ring.tiles[tile]);
    return context.send(ring.results[tile], hash);
  }
  const std::span<int64_t> new_cells = get_new_cells(cells, ring.cell_count);
  for (size_t index = 0; index < new_cells.size(); ++index) {
    const int64_t old_cell = old_cells.empty() ? 0 : old_cells[new_cells.size() - 1 - index];
    new_cells[index] = static_cast<int64_t>(hash + index) ^ old_cell;
  }
  if (ring.has_feature('o')) {
    context.print(hash % 1000, " ");
  }
  if (ring.has_feature('s') && hash % 3 == 0) {
    context.spawn<print_hash>(hash);
  }
  if (ring.has_feature('a')) {
    context.accumulate(ring.sums, hash % kSumCount, static_cast<int64_t>(hash >> 8U));
  }
  if (ring.irregular_period != 0 && hash % ring.irregular_period == 0) {
    context.free(context.create_item<int64_t>(1));
  }
  if (tile == 0 && step == ring.error_step) {
    if (ring.has_feature('t')) {
      throw std::runtime_error("the tile has failed");
    }
    ring.has_feature('r') ? context.spawn<read_tile>(ring.tiles[0])
                          : send_halos<Access>(context, ring, tile, step + 1, hash);
  }
  send_halos<Access>(context, ring, tile, step + 1, hash);
}

template <class Access>
auto get_tile_slots(neap::Context& context, const Ring& ring, uint32_t tile, uint32_t step) {
  return context.get_keyed_frame<advance_tile<Access>>(ring.tiles[tile], step, ring, tile, step, ring.tiles[tile],
                                                       ring.table);
}

uint32_t count_groups(const Ring& ring) { return (ring.tile_count + kGroupSize - 1) / kGroupSize; }
uint32_t get_group_end(const Ring& ring, uint32_t group) { return std::min((group + 1) * kGroupSize, ring.tile_count); }

template <class Access>
void broadcast_to_group(neap::Context& context, const Ring& ring, uint32_t group, uint32_t step, uint64_t minimum) {
  for (uint32_t tile = group * kGroupSize; tile < get_group_end(ring, group); ++tile) {
    context.send(std::get<2>(get_tile_slots<Access>(context, ring, tile, step)), minimum);
  }
}

template <class Access>
void broadcast_minimum(neap::Context& context, const Ring& ring, uint32_t step, neap::Tokens<uint64_t> hashes) {
  const uint64_t minimum = std::ranges::min(hashes);
  for (uint32_t group = 0; group < count_groups(ring); ++group) {
    if (ring.has_feature('g')) {
      context.send(
          context.get_keyed_frame<broadcast_to_group<Access>>(ring.tiles[group * kGroupSize], step, ring, group, step),
          minimum);
    } else {
      broadcast_to_group<Access>(context, ring, group, step, minimum);
    }
  }
}

template <class Access>
auto get_root_slots(neap::Context& context, const Ring& ring, uint32_t step) {
  return context.get_keyed_frame<broadcast_minimum<Access>>(
      ring.tiles[0], step, ring, step, neap::SlotCount(ring.has_feature('g') ? count_groups(ring) : ring.tile_count));
}

template <class Access>
void reduce_group(neap::Context& context, const Ring& ring, uint32_t group, uint32_t step,
                  neap::Tokens<uint64_t> hashes) {
  context.send(get_root_slots<Access>(context, ring, step)[group], std::ranges::min(hashes));
}

template <class Access>
void send_halos(neap::Context& context, const Ring& ring, uint32_t tile, uint32_t step, uint64_t hash) {
  const uint32_t distance = ring.has_feature('c') ? 0 : 1;
  const Cells halo(ring.halo_count, static_cast<int64_t>(hash));
  const auto get_slots = [&](uint32_t target) {
    return get_tile_slots<Access>(context, ring, target % ring.tile_count, step);
  };
  context.send(std::get<0>(get_slots(tile + distance)), halo);
  context.send(std::get<1>(get_slots(tile + ring.tile_count - distance)), halo);
  if (ring.has_feature('b') && ring.has_feature('g')) {
    const uint32_t group = tile / kGroupSize;
    const auto slots =
        context.get_keyed_frame<reduce_group<Access>>(ring.tiles[group * kGroupSize], step, ring, group, step,
                                                      neap::SlotCount(get_group_end(ring, group) - group * kGroupSize));
    context.send(slots[tile % kGroupSize], hash);
  } else if (ring.has_feature('b')) {
    context.send(get_root_slots<Access>(context, ring, step)[tile], hash);
  } else {
    context.send(std::get<2>(get_slots(tile)), hash);
  }
}

/// Its write of the table must follow the reads of all calls.
void print_results(neap::Context& context, neap::Write<int64_t> table, neap::Read<int64_t> sums,
                   neap::Tokens<uint64_t> results) {
  table[0] = static_cast<int64_t>(hash_values(0, sums));
  for (const uint64_t result : results) {
    table[0] = static_cast<int64_t>(random_plan::mix_hash(table[0], result));
  }
  context.print(table[0]);
}

void start_tile(neap::Context& context, const Ring& ring, uint32_t tile) {
  ring.has_feature('w') ? send_halos<neap::Rewrite<int64_t>>(context, ring, tile, 0, tile)
                        : send_halos<neap::Write<int64_t>>(context, ring, tile, 0, tile);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto tile_count = arguments.get<uint32_t>(0);
  const auto halo_count = arguments.get<uint32_t>(2);
  uint32_t feature_bits = 0;
  for (const char letter : arguments.get<std::string>(4, "")) {
    feature_bits |= letter >= 'a' && letter <= 'z' ? 1U << (letter - 'a') : 0;
  }
  const auto table = context.create_item(Cells(halo_count + 1, 7));
  const auto sums = context.create_item<int64_t>(kSumCount);
  const Ring ring{context.create_collection<int64_t>(),
                  table,
                  sums,
                  context.create_frame<print_results>(table, sums, neap::SlotCount(tile_count)),
                  tile_count,
                  arguments.get<uint32_t>(1),
                  halo_count,
                  arguments.get<uint32_t>(3),
                  feature_bits,
                  arguments.get(5, 0U),
                  arguments.get(6, UINT32_MAX)};
  for (uint32_t tile = 0; tile < tile_count; ++tile) {
    context.spawn<start_tile>(ring, tile);
  }
}
