// Programs whose placement depends on what their tasks read. The first argument selects one:
//   scattered TASK_COUNT INPUT_COUNT: each task reads a random one of the inputs "0", "1" and so on.
//   ring TILE_COUNT STEP_COUNT HALO_WORDS COLLECTION_COUNT: a stencil whose tiles are dealt to the collections in turn.
// Each outputs a sum that depends on all its tasks.
#include <neap/neap.h>

#include <numeric>

namespace {

uint64_t mix_word(uint64_t word) { return ((word + 1) * (word + 1) * 0x9e3779b97f4a7c15U) >> 20U; }

void print_sum(neap::Context& context, neap::Tokens<uint64_t> terms) {
  context.print(std::accumulate(terms.begin(), terms.end(), uint64_t{0}));
}

uint64_t read_input(uint64_t task, neap::Read<uint8_t> input) { return task * input[task % input.size()]; }

struct Ring {
  std::vector<neap::Collection<uint64_t>> collections;
  neap::SlotArray<uint64_t> results;
  uint64_t step_count;
  uint64_t halo_words;

  neap::Item<uint64_t> get_tile(uint64_t tile) const {
    return collections[tile % collections.size()][tile / collections.size()];
  }
};

void advance_tile(neap::Context& context, const Ring& ring, uint64_t tile, uint64_t step, neap::Write<uint64_t> state,
                  std::span<const uint64_t> left, std::span<const uint64_t> right, neap::Done previous_step);

void send_halos(neap::Context& context, const Ring& ring, uint64_t tile, uint64_t step, uint64_t state) {
  if (step == ring.step_count) {
    return context.send(ring.results[tile], state);
  }
  const auto get_slots = [&](uint64_t offset) {
    const uint64_t target = (tile + offset) % ring.results.size();
    return context.get_keyed_frame<advance_tile>(ring.get_tile(target), step, ring, target, step,
                                                 ring.get_tile(target));
  };
  const std::vector<uint64_t> halo(ring.halo_words, state);
  context.send(std::get<0>(get_slots(1)), halo);
  context.send(std::get<1>(get_slots(ring.results.size() - 1)), halo);
  context.send(std::get<2>(get_slots(0)), neap::Done());
}

void advance_tile(neap::Context& context, const Ring& ring, uint64_t tile, uint64_t step, neap::Write<uint64_t> state,
                  std::span<const uint64_t> left, std::span<const uint64_t> right, neap::Done /*previous_step*/) {
  state[0] = mix_word(left.back() + 2 * state[0] + 3 * right.back());
  send_halos(context, ring, tile, step + 1, state[0]);
}

void create_tile(neap::Context& context, const Ring& ring, uint64_t tile, neap::Write<uint64_t> state,
                 neap::Done /*start*/) {
  state.assign(std::array{tile});
  send_halos(context, ring, tile, 0, tile);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto results = context.create_frame<print_sum>(neap::SlotCount(arguments.get<size_t>(1)));
  if (arguments.get<std::string>(0) == "scattered") {
    for (uint64_t task = 0; task < results.size(); ++task) {
      const uint64_t input = mix_word(task) % arguments.get<uint64_t>(2);
      context.spawn<read_input>(results[task], task, context.get_input<uint8_t>(std::to_string(input)));
    }
    return;
  }
  Ring ring{{}, results, arguments.get<uint64_t>(2), arguments.get<uint64_t>(3)};
  while (ring.collections.size() < arguments.get<size_t>(4)) {
    ring.collections.push_back(context.create_collection<uint64_t>());
  }
  for (uint64_t tile = 0; tile < results.size(); ++tile) {
    context.send(context.get_keyed_frame<create_tile>(ring.get_tile(tile), 0, ring, tile, ring.get_tile(tile)),
                 neap::Done());
  }
}
