// Keeps a cluster busy until the named item "stop" exists, so a test's fault happens under load on a machine of any
// speed. Each round writes every tile, accumulates and updates. The output is a function of the round count that any
// lost or repeated effect changes; tests/cluster/continuous_load.py computes it independently.
#include <neap/neap.h>

constexpr uint64_t kTileCount = 32;
constexpr uint64_t kCellCount = 4096;
constexpr uint64_t kMultiplier = 6364136223846793005;
constexpr uint64_t kSpinCount = 3'000'000;

struct SharedItems {
  neap::Collection<uint64_t> tiles;
  neap::Item<uint64_t> accumulated_sum;
  neap::Item<uint64_t> update_count;
};

uint64_t count_update(neap::CommutativeWrite<uint64_t> update_count, uint64_t tile_value) {
  ++update_count[0];
  return tile_value;
}

void advance_tile(neap::Context& context, const SharedItems& items, neap::Slot<uint64_t> result, uint64_t increment,
                  neap::Write<uint64_t> cells, neap::Accumulate<uint64_t> accumulated_sum) {
  for (volatile uint64_t spin = 0; spin < kSpinCount;) {
    spin = spin + 1;
  }
  cells.resize(kCellCount);
  for (uint64_t& cell : cells) {
    cell = cell * kMultiplier + increment;
  }
  accumulated_sum.apply(0, cells[0]);
  context.update<count_update>(result, items.update_count, cells[increment % kCellCount]);
}

void start_round(neap::Context& context, const SharedItems& items, uint64_t round, uint64_t digest);

void finish_round(neap::Context& context, const SharedItems& items, uint64_t round,
                  neap::Tokens<uint64_t> tile_values) {
  uint64_t digest = 0;
  for (const uint64_t value : tile_values) {
    digest = digest * kMultiplier + (value >> 7);
  }
  context.add_progress(1, 1);
  if (context.read(context.get_named_item("stop")).exists()) {
    context.print(round + 1, " ", digest, " ", context.read(items.accumulated_sum)[0], " ",
                  context.read(items.update_count)[0], "\n");
  } else {
    start_round(context, items, round + 1, digest);
  }
}

void start_round(neap::Context& context, const SharedItems& items, uint64_t round, uint64_t digest) {
  const auto results = context.create_frame<finish_round>(items, round, neap::SlotCount(kTileCount));
  for (uint64_t tile = 0; tile < kTileCount; ++tile) {
    context.spawn<advance_tile>(items, results[tile], digest + tile, items.tiles[tile], items.accumulated_sum);
  }
}

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const SharedItems items{context.create_collection<uint64_t>(), context.create_item<uint64_t>(1),
                          context.create_item<uint64_t>(1)};
  start_round(context, items, 0, 1);
}
