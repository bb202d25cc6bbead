// A ring of tiles whose tasks take large inputs in every way: a written item, tokens, a short-lived item from a
// neighbour and a sealed table. Every cell of every input affects the output.
// Arguments: tile count, cells of a tile, cells of a halo, step count, 1 to make the tiles irreproducible, ring count.
#include <neap/neap.h>

#include "random_plan.h"

namespace {

using Cells = std::vector<int64_t>;

struct Ring {
  neap::Collection<int64_t> tiles;
  neap::Item<int64_t> table;
  unsigned tile_count;
  unsigned cell_count;
  unsigned halo_count;
  unsigned step_count;
  bool is_irreproducible;
  unsigned index;
};

void send_halos(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, const Cells& halo);

void advance_tile(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, neap::Write<int64_t> cells,
                  const Cells& left_halo, neap::Item<int64_t> right_halo, neap::Done /*previous_step*/) {
  uint64_t hash = random_plan::hash_values(tile, left_halo);
  hash = random_plan::hash_values(hash, context.read(right_halo));
  hash = random_plan::hash_values(hash, context.read(ring.table));
  hash = cells.exists() ? random_plan::hash_values(hash, cells) : hash;
  context.free(right_halo);
  if (step == ring.step_count) {
    return context.emit_text(ring.index * ring.tile_count + tile, hash, " ");
  }
  static unsigned call_count = 0;
  hash += ring.is_irreproducible ? ++call_count : 0;
  cells.reset(ring.cell_count);
  for (int64_t& cell : cells) {
    cell = static_cast<int64_t>(++hash);
  }
  send_halos(context, ring, tile, step + 1, {cells.begin(), cells.begin() + ring.halo_count});
}

void send_halos(neap::Context& context, const Ring& ring, unsigned tile, unsigned step, const Cells& halo) {
  const auto get_slots = [&](unsigned target) {
    return context.get_keyed_frame<advance_tile>(ring.tiles[target], step, ring, target, step, ring.tiles[target]);
  };
  context.send(std::get<0>(get_slots((tile + 1) % ring.tile_count)), halo);
  context.send(std::get<1>(get_slots((tile + ring.tile_count - 1) % ring.tile_count)), context.create_item(halo));
  context.send(std::get<2>(get_slots(tile)), neap::Done());
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto halo_count = arguments.get<unsigned>(2);
  for (unsigned index = 0; index < arguments.get(5, 1U); ++index) {
    const Ring ring{context.create_collection<int64_t>(),
                    context.create_item(Cells(halo_count, 7)),
                    arguments.get<unsigned>(0),
                    arguments.get<unsigned>(1),
                    halo_count,
                    arguments.get<unsigned>(3),
                    arguments.get(4, 0) != 0,
                    index};
    context.seal(ring.table);
    for (unsigned tile = 0; tile < ring.tile_count; ++tile) {
      send_halos(context, ring, tile, 0, Cells(halo_count, tile));
    }
  }
}
