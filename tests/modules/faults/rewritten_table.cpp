// In each round, tasks read one small item, which its owner then rewrites. So a stale copy changes the output, and
// conflicts with no other permission.
// Arguments: round count and task count.
#include <neap/neap.h>

#include <numeric>

#include "random_plan.h"

using random_plan::mix_hash;

namespace {

struct Program {
  neap::Item<uint64_t> table;
  uint32_t round_count;
  uint32_t task_count;
};

void end_round(neap::Context& context, const Program& program, uint32_t round, neap::Tokens<uint64_t> hashes);

uint64_t read_table(neap::Context& /*context*/, uint32_t task, neap::Read<uint64_t> table) {
  return mix_hash(task, table[0]);
}

void start_round(neap::Context& context, neap::Write<uint64_t> table, const Program& program, uint32_t round,
                 uint64_t hash) {
  table[0] = hash;
  const auto slots = context.create_frame<end_round>(program, round, neap::SlotCount(program.task_count));
  for (uint32_t task = 0; task < program.task_count; ++task) {
    context.spawn<read_table>(slots[task], task, program.table);
  }
}

void end_round(neap::Context& context, const Program& program, uint32_t round, neap::Tokens<uint64_t> hashes) {
  const uint64_t hash = std::accumulate(hashes.begin(), hashes.end(), uint64_t{0}, mix_hash);
  context.emit_text(round, hash, " ");
  if (round + 1 < program.round_count) {
    context.update<start_round>(program.table, program, round + 1, hash);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Program program{context.create_item<uint64_t>(1), arguments.get<uint32_t>(0), arguments.get<uint32_t>(1)};
  context.update<start_round>(program.table, program, 0U, uint64_t{0});
}
