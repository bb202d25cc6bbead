// Rounds of tasks whose output depends on all that the daemons deliver: arguments, tokens, the optional input "salt",
// a copy of an array, a rewritten item and a sum. It checks nothing itself, so an undetected error changes the output.
// Arguments: round count, task count, and elements of each item.
#include <neap/neap.h>

#include <numeric>

#include "random_plan.h"

using random_plan::mix_hash;

namespace {

struct Program {
  uint64_t seed;  ///< It is first, so that an error in the first byte of the arguments changes only values.
  neap::Collection<uint64_t> sums;
  neap::Collection<uint64_t> tiles;
  uint32_t round_count;
  uint32_t task_count;
};

uint64_t hash_elements(uint64_t hash, const auto& elements) {
  return std::accumulate(elements.begin(), elements.end(), hash, mix_hash);
}

uint64_t advance_tile(neap::Context& context, uint64_t seed, neap::Read<uint64_t> source, neap::Write<uint64_t> tile,
                      neap::Accumulate<uint64_t> target) {
  seed = hash_elements(seed, context.read(context.get_input<uint64_t>("salt")));
  const uint64_t hash = hash_elements(hash_elements(seed, source), tile);
  std::iota(tile.begin(), tile.end(), hash);
  target.apply(hash % 2, std::vector<uint64_t>(source.size() - 1, hash));
  return hash;
}

void start_round(neap::Context& context, const Program& program, uint32_t round, neap::Tokens<uint64_t> hashes) {
  const neap::Item<uint64_t> source = program.sums[round % 2];
  const uint64_t hash = hash_elements(hash_elements(program.seed, hashes), context.read(source));
  context.emit_text(round, hash, " ");
  if (round == program.round_count) {
    return;
  }
  const auto slots = context.create_frame<start_round>(program, round + 1, neap::SlotCount(program.task_count));
  for (uint32_t task = 0; task < program.task_count; ++task) {
    context.spawn<advance_tile>(slots[task], hash + task, source, program.tiles[(task + round) % program.task_count],
                                program.sums[1 - round % 2]);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Program program{1, context.create_collection<uint64_t>(), context.create_collection<uint64_t>(),
                        arguments.get<uint32_t>(0), arguments.get<uint32_t>(1)};
  const auto element_count = arguments.get<size_t>(2);
  for (uint64_t index = 0; index < 2; ++index) {
    context.replace(program.sums[index], element_count);
  }
  for (uint64_t index = 0; index < program.task_count; ++index) {
    context.replace(program.tiles[index], element_count);
  }
  context.send(context.create_frame<start_round>(program, 0U, neap::SlotCount(1))[0], uint64_t{0});
}
