// Short tasks that contend for a few arrays of 32 KiB, which Zipf's law selects.
// Arguments: form, chain count, step count, array count, and a seed.
//   "commute"      Each step of a tile writes the tile, and its array commutatively. Prints a digest of the arrays.
//   "chain"        Tiles compute in parallel, and then write their arrays in the order of a token. Prints the same.
//   "transaction"  One chain of tasks that each read a named array and assign it with one more in element 0.
//   "count"        Prints the sum of those elements.
#include <neap/neap.h>

#include <bit>

#include "random_plan.h"

using random_plan::mix_hash;

namespace {

constexpr size_t kArrayLength = 4096;

struct Program {
  uint32_t tile_count;
  uint32_t step_count;
  uint32_t array_count;
  uint32_t seed;
  neap::Collection<uint64_t> tiles;
  neap::Collection<uint64_t> arrays;
  neap::SlotArray<neap::Done> ends;

  /// Each interval of ranks from one power of two to the next is equally likely.
  uint32_t draw_rank(uint64_t index) const {
    const uint64_t random = mix_hash(mix_hash(seed, index), 0);
    const uint64_t mask = (uint64_t{1} << (random >> 32U) % std::bit_width(array_count)) - 1;
    return (mask + (random & mask)) % array_count;
  }
};

void print_digest(neap::Context& context, const std::vector<neap::Read<uint64_t>>& arrays,
                  neap::Tokens<neap::Done> /*ends*/) {
  uint64_t digest = 0;
  for (const neap::Read<uint64_t>& array : arrays) {
    for (const uint64_t word : array) {
      digest = mix_hash(digest, word);
    }
  }
  context.print(digest);
}

uint64_t advance_cells(neap::Write<uint64_t>& cells, uint32_t tile) {
  cells.resize(64);
  return cells[0] = mix_hash(cells[0], tile);
}

void schedule_commutative_step(neap::Context& context, const Program& program, uint32_t tile, uint32_t step);

void run_commutative_step(neap::Context& context, const Program& program, uint32_t tile, uint32_t step,
                          neap::Write<uint64_t> cells, neap::CommutativeWrite<uint64_t> array, neap::Done /*start*/) {
  array[(tile + step) % kArrayLength] += advance_cells(cells, tile);
  schedule_commutative_step(context, program, tile, step + 1);
}

void schedule_commutative_step(neap::Context& context, const Program& program, uint32_t tile, uint32_t step) {
  const neap::Item<uint64_t> cells = program.tiles[tile];
  if (step == program.step_count) {
    return context.send(program.ends[tile], neap::Done());
  }
  context.send(context.get_keyed_frame<run_commutative_step>(cells, step, program, tile, step, cells,
                                                             program.arrays[program.draw_rank(tile)]),
               neap::Done());
}

void schedule_computation(neap::Context& context, const Program& program, uint32_t tile, uint32_t step);
void pass_array(neap::Context& context, const Program& program, uint32_t rank, uint32_t first_turn);

/// The result depends on the order of the writes.
void publish_step(neap::Context& context, const Program& program, uint32_t tile, uint32_t step,
                  neap::Write<uint64_t> array, uint64_t value, neap::Done /*previous_write*/) {
  array[0] = mix_hash(array[0], value);
  schedule_computation(context, program, tile, step + 1);
  pass_array(context, program, program.draw_rank(tile), step * program.tile_count + tile + 1);
}

auto get_publication(neap::Context& context, const Program& program, uint32_t tile, uint32_t step) {
  return context.get_keyed_frame<publish_step>(program.tiles[tile], step, program, tile, step,
                                               program.arrays[program.draw_rank(tile)]);
}

void pass_array(neap::Context& context, const Program& program, uint32_t rank, uint32_t first_turn) {
  for (uint32_t turn = first_turn; turn < program.tile_count * program.step_count; ++turn) {
    if (const uint32_t tile = turn % program.tile_count; program.draw_rank(tile) == rank) {
      return context.send(std::get<1>(get_publication(context, program, tile, turn / program.tile_count)),
                          neap::Done());
    }
  }
}

void compute_step(neap::Context& context, const Program& program, uint32_t tile, uint32_t step,
                  neap::Write<uint64_t> cells, neap::Done /*start*/) {
  context.send(std::get<0>(get_publication(context, program, tile, step)), advance_cells(cells, tile));
}

void schedule_computation(neap::Context& context, const Program& program, uint32_t tile, uint32_t step) {
  const neap::Item<uint64_t> cells = program.tiles[tile];
  if (step == program.step_count) {
    return context.send(program.ends[tile], neap::Done());
  }
  context.send(context.get_keyed_frame<compute_step>(cells, step, program, tile, step, cells), neap::Done());
}

void run_transaction(neap::Context& context, const Program& program, const std::vector<neap::Item<uint64_t>>& arrays,
                     uint32_t step) {
  const neap::Item<uint64_t> item = arrays[program.draw_rank(step)];
  const neap::Read<uint64_t> old_array = context.read(item);
  std::vector<uint64_t> array(old_array.begin(), old_array.end());
  array.resize(kArrayLength);
  ++array[0];
  context.assign(item, array);
  if (step + 1 < program.step_count) {
    context.spawn<run_transaction>(program, arrays, step + 1);
  }
}

void print_count(neap::Context& context, const std::vector<neap::Read<uint64_t>>& arrays) {
  uint64_t count = 0;
  for (const neap::Read<uint64_t>& array : arrays) {
    count += array.exists() ? array[0] : 0;
  }
  context.print(count);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto form = arguments.get<std::string>(0);
  Program program{arguments.get<uint32_t>(1),
                  arguments.get<uint32_t>(2),
                  arguments.get<uint32_t>(3),
                  arguments.get<uint32_t>(4),
                  context.create_collection<uint64_t>(),
                  context.create_collection<uint64_t>(),
                  {}};
  const bool is_named = form == "transaction" || form == "count";
  std::vector<neap::Item<uint64_t>> arrays;
  for (uint32_t rank = 0; rank < program.array_count; ++rank) {
    arrays.push_back(is_named ? context.get_named_item<uint64_t>("array" + std::to_string(rank))
                              : context.replace(program.arrays[rank], kArrayLength).get_item());
  }
  if (is_named) {
    return form == "count" ? context.spawn<print_count>(arrays) : context.spawn<run_transaction>(program, arrays, 0U);
  }
  program.ends = context.create_frame<print_digest>(arrays, neap::SlotCount(program.tile_count));
  for (uint32_t tile = 0; tile < program.tile_count; ++tile) {
    (form == "commute" ? schedule_commutative_step : schedule_computation)(context, program, tile, 0);
  }
  for (uint32_t rank = 0; form == "chain" && rank < program.array_count; ++rank) {
    pass_array(context, program, rank, 0);
  }
}
