// Heat diffusion on a ring of tiles, with no barrier: a tile advances once both neighbours have sent their edge cells.
// Usage: neap run stencil.so -- [tile_count] [cells_per_tile] [step_count]
#include <neap/neap.h>

#include <numeric>

struct Ring {
  neap::Collection<double> tiles;
  unsigned tile_count;
  unsigned step_count;
};

void send_halos(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, std::span<const double> cells);

void advance_tile(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, neap::Write<double> cells,
                  double left_halo, double right_halo, neap::Done /*previous_step*/) {
  double left = left_halo;
  for (size_t i = 0; i < cells.size(); ++i) {
    const double right = i + 1 < cells.size() ? cells[i + 1] : right_halo;
    left = std::exchange(cells[i], (left + 2 * cells[i] + right) / 4);
  }
  send_halos(context, ring, tile, step + 1, cells);
}

void send_halos(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, std::span<const double> cells) {
  if (step == ring.step_count) {
    return context.emit_text(tile, "tile ", tile, ": ", std::accumulate(cells.begin(), cells.end(), 0.0), "\n");
  }
  // A tile and its neighbours address its frame by (anchor, key). The parameters left unbound are the slots.
  const auto get_slots = [&](unsigned target) {
    return context.get_keyed_frame<advance_tile>(ring.tiles[target], step, ring, target, step, ring.tiles[target]);
  };
  context.send(std::get<0>(get_slots((tile + 1) % ring.tile_count)), cells.back());
  context.send(std::get<1>(get_slots((tile + ring.tile_count - 1) % ring.tile_count)), cells.front());
  context.send(std::get<2>(get_slots(tile)), neap::Done());
}

void initialize_tile(neap::Context& context, const Ring& ring, unsigned tile, unsigned cell_count) {
  const neap::Write<double> cells = context.replace(ring.tiles[tile], cell_count);
  cells[0] = tile + 1;
  send_halos(context, ring, tile, 0, cells);
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Ring ring{context.create_collection<double>(), arguments.get(0, 8U), arguments.get(2, 100U)};
  const unsigned cells_per_tile = arguments.get(1, 1000U);
  if (cells_per_tile == 0) {
    throw std::invalid_argument("cells_per_tile must be at least 1");
  }
  for (unsigned tile = 0; tile < ring.tile_count; ++tile) {
    context.spawn<initialize_tile>(ring, tile, cells_per_tile);
  }
}
