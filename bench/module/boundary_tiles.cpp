// Each tile is a chain of keyed steps. A step rewrites the tile's cells and changes its boundary array.
#include "module/parts.h"

namespace neap::bench {
namespace {

constexpr uint64_t kTileFanOut = 16;

struct Tile {
  HotItemsSpec spec;
  Item<uint64_t> cells;
  Item<uint64_t> boundary;
  SlotArray<uint64_t> terms;  ///< The digest of the cells, and then a token from each update.
  uint32_t index;
};

void schedule_step(Context& context, const Tile& tile, uint64_t step);

/// Returns what the step adds to the boundary.
uint64_t advance_cells(Context& context, const Tile& tile, uint64_t step, Write<uint64_t>& cells) {
  const uint64_t addend = run_padding(generate_tile_state(tile.spec.seed, tile.index, step), tile.spec.padding_steps);
  if (step == 0) {
    cells.reset(kTileCellCount);
  }
  cells[step % kTileCellCount] += addend;
  if (step + 1 < tile.spec.round_count) {
    schedule_step(context, tile, step + 1);
  } else {
    context.send(tile.terms[0], absorb_array(0, cells));
  }
  return addend;
}

uint64_t add_to_boundary(CommutativeWrite<uint64_t> boundary, uint32_t tile_index, uint64_t addend) {
  add_boundary_delta(boundary, tile_index, addend);
  return 0;
}

void step_and_accumulate(Context& context, const Tile& tile, uint64_t step, Write<uint64_t> cells,
                         Accumulate<uint64_t> boundary, Done /*previous_step*/) {
  std::array<uint64_t, kBoundaryDeltaLength> delta{};
  delta.fill(advance_cells(context, tile, step, cells));
  boundary.apply(get_boundary_offset(tile.index), delta);
}

void step_and_update(Context& context, const Tile& tile, uint64_t step, Write<uint64_t> cells, Done /*previous_step*/) {
  context.update<add_to_boundary>(tile.terms[1 + step], tile.boundary, tile.index,
                                  advance_cells(context, tile, step, cells));
}

void step_and_write(Context& context, const Tile& tile, uint64_t step, Write<uint64_t> cells,
                    CommutativeWrite<uint64_t> boundary, Done /*previous_step*/) {
  add_boundary_delta(boundary, tile.index, advance_cells(context, tile, step, cells));
}

void schedule_step(Context& context, const Tile& tile, uint64_t step) {
  const Item<uint64_t> cells = tile.cells;
  if (tile.spec.variant == HotVariant::kAccumulate) {
    context.send(context.get_keyed_frame<step_and_accumulate>(cells, step, tile, step, cells, tile.boundary), Done());
  } else if (tile.spec.variant == HotVariant::kUpdate) {
    context.send(context.get_keyed_frame<step_and_update>(cells, step, tile, step, cells), Done());
  } else {
    context.send(context.get_keyed_frame<step_and_write>(cells, step, tile, step, cells, tile.boundary), Done());
  }
}

/// The tile is a single item, so it starts on the site that runs this.
void start_tile(Context& context, Answer sum, const HotItemsSpec& spec, Item<uint64_t> boundary, uint32_t index) {
  const uint64_t update_count = spec.variant == HotVariant::kUpdate ? spec.round_count : 0;
  schedule_step(context,
                {spec, context.create_item<uint64_t>(0), boundary, create_sum(context, sum, 1 + update_count), index},
                0);
}

void start_tiles(Context& context, Answer sum, const HotItemsSpec& spec, const std::vector<Item<uint64_t>>& boundaries,
                 uint32_t begin, uint32_t end) {
  split_range(context, sum, begin, end, kTileFanOut, [&](Answer term, uint32_t part_begin, uint32_t part_end) {
    if (part_end - part_begin == 1) {
      context.spawn<start_tile>(term, spec, boundaries[choose_boundary(spec.seed, part_begin)], part_begin);
    } else {
      context.spawn<start_tiles>(term, spec, boundaries, part_begin, part_end);
    }
  });
}

uint64_t hash_boundaries(const std::vector<Read<uint64_t>>& boundaries, uint64_t digest) {
  for (const Read<uint64_t>& boundary : boundaries) {
    digest = absorb_array(digest, boundary);
  }
  return digest;
}

}  // namespace

void start_boundary_tiles(Context& context, Answer answer, const HotItemsSpec& spec) {
  std::vector<Item<uint64_t>> boundaries;
  for (size_t array = 0; array < kHotArrayCount; ++array) {
    boundaries.push_back(spec.shape == HotShape::kNamedTiles
                             ? context.get_named_item<uint64_t>("bench/boundary/" + std::to_string(array))
                             : context.create_item<uint64_t>(0));
    context.replace(boundaries.back(), kHotArrayLength);
  }
  start_tiles(context, context.create_frame<hash_boundaries>(answer, boundaries), spec, boundaries, 0,
              spec.updates_per_round);
}

}  // namespace neap::bench
