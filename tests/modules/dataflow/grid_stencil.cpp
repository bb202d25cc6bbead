// The communication pattern of a periodic 2-D stencil, with no arithmetic. Arguments: columns, rows, steps, tile bytes.
#include <neap/neap.h>

namespace {

struct Grid {
  neap::Collection<char> tiles;
  unsigned column_count;
  unsigned row_count;
  unsigned step_count;
  unsigned tile_bytes;
};

constexpr unsigned kSenderCount = 5;

void send_tokens(neap::Context& context, const Grid& grid, unsigned tile, unsigned step);

void advance_tile(neap::Context& context, const Grid& grid, unsigned tile, unsigned step, neap::Write<char> cells,
                  neap::Tokens<neap::Done> /*senders*/) {
  if (!cells.exists()) {
    cells.reset(grid.tile_bytes);
  }
  if (step + 1 < grid.step_count) {
    send_tokens(context, grid, tile, step + 1);
  }
}

void send_tokens(neap::Context& context, const Grid& grid, unsigned tile, unsigned step) {
  const unsigned columns = grid.column_count;
  const unsigned tile_count = columns * grid.row_count;
  const unsigned row_start = tile - tile % columns;
  const std::array<unsigned, kSenderCount> receivers{
      tile, row_start + (tile + 1) % columns, row_start + (tile + columns - 1) % columns, (tile + columns) % tile_count,
      (tile + tile_count - columns) % tile_count};
  for (unsigned slot = 0; slot < kSenderCount; ++slot) {
    const neap::Item<char> receiver = grid.tiles[receivers[slot]];
    context.send(context.get_keyed_frame<advance_tile>(receiver, step, grid, receivers[slot], step, receiver,
                                                       neap::SlotCount(kSenderCount))[slot],
                 neap::Done());
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Grid grid{context.create_collection<char>(), arguments.get<unsigned>(0), arguments.get<unsigned>(1),
                  arguments.get<unsigned>(2), arguments.get<unsigned>(3)};
  for (unsigned tile = 0; tile < grid.column_count * grid.row_count; ++tile) {
    send_tokens(context, grid, tile, 0);
  }
}
