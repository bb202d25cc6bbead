// One keyed frame for each tile and step, with no barrier: it waits for four halos and the tile's previous step.
#include "module/parts.h"

namespace neap::bench {
namespace {

constexpr uint64_t kCreationFanOut = 4;

struct Grid {
  StencilSpec spec;
  Collection<float> tiles;
};

/// The token from a tile's previous step.
struct TileState {
  Answer answer;
  uint64_t checksum;
};

void finish_step(Context& context, const Grid& grid, uint32_t tile, uint64_t next_step, std::span<const float> cells,
                 const TileState& state);

void advance_tile(Context& context, const Grid& grid, uint32_t tile, uint64_t step, Write<float> cells,
                  const std::optional<Read<uint64_t>>& chunk, TileState state, const Halo& north, const Halo& south,
                  const Halo& west, const Halo& east) {
  sweep_tile(cells.data(), {north.values.data(), south.values.data(), west.values.data(), east.values.data()});
  for (const Halo* halo : {&north, &south, &west, &east}) {
    state.checksum = mix_words(state.checksum, halo->checksum);
  }
  state.checksum = run_padding(state.checksum + read_mesh_word(chunk, state.checksum), grid.spec.padding_steps);
  finish_step(context, grid, tile, step + 1, cells, state);
}

void finish_step(Context& context, const Grid& grid, uint32_t tile, uint64_t next_step, std::span<const float> cells,
                 const TileState& state) {
  if (next_step == grid.spec.step_count) {
    return context.send(state.answer, mix_words(state.checksum, hash_words(std::as_bytes(cells))));
  }
  const auto get_slots = [&](uint32_t target) {
    return context.get_keyed_frame<advance_tile>(
        grid.tiles[target], next_step, grid, target, next_step, grid.tiles[target],
        find_mesh_chunk(context, grid.spec.mesh, target, grid.spec.get_tile_count()));
  };
  const auto make_halo = [&](Side side) {
    Halo halo;
    halo.checksum = state.checksum;
    copy_edge(cells.data(), side, halo.values.data());
    return halo;
  };
  const std::array<uint32_t, kSideCount> neighbours = get_neighbours(grid.spec, tile);
  context.send(std::get<0>(get_slots(tile)), state);
  context.send(std::get<1 + kSouth>(get_slots(neighbours[kNorth])), make_halo(kNorth));
  context.send(std::get<1 + kNorth>(get_slots(neighbours[kSouth])), make_halo(kSouth));
  context.send(std::get<1 + kEast>(get_slots(neighbours[kWest])), make_halo(kWest));
  context.send(std::get<1 + kWest>(get_slots(neighbours[kEast])), make_halo(kEast));
}

void create_tile(Context& context, Answer answer, const Grid& grid, uint64_t seed, uint32_t tile, Write<float> cells) {
  cells.reset(kTileValueCount);
  initialize_cells(seed, tile, cells.data());
  finish_step(context, grid, tile, 0, cells, {answer, mix_words(seed, tile)});
}

void create_tiles(Context& context, Answer answer, const Grid& grid, uint64_t seed, uint32_t begin, uint32_t end) {
  split_range(context, answer, begin, end, kCreationFanOut, [&](Answer term, uint32_t part_begin, uint32_t part_end) {
    if (part_end - part_begin == 1) {
      context.spawn<create_tile>(term, grid, seed, part_begin, grid.tiles[part_begin]);
    } else {
      context.spawn<create_tiles>(term, grid, seed, part_begin, part_end);
    }
  });
}

}  // namespace

void start_stencil(Context& context, Answer answer, const StencilSpec& spec, uint64_t seed) {
  create_tiles(context, answer, {spec, context.create_collection<float>()}, seed, 0, spec.get_tile_count());
}

}  // namespace neap::bench
