// In each round, all tasks access the same item in the same mode, and read the input "table" if it was submitted.
// Every task has an output. Arguments: seed, round count, task count, element count (at least the task count).
// With two more, a name and an index below 16, the item is that part of a named item which several programs share.
#include <neap/neap.h>

#include "random_plan.h"

using random_plan::mix_hash;

namespace {

struct Program {
  random_plan::Plan plan;
  uint64_t element_count;
  neap::Item<uint64_t> item;
  uint64_t offset = 0;

  neap::ItemRange<uint64_t> get_range() const { return item.get_range(offset, offset + element_count); }
};

/// Depends on every element and its index, and is fast enough for megabytes.
uint64_t compute_checksum(std::span<const uint64_t> values) {
  uint64_t sum = values.size();
  for (size_t index = 0; index < values.size(); ++index) {
    sum += values[index] * (2 * index + 1);
  }
  return sum;
}

neap::Done run_task(neap::Context& context, const Program& program, uint32_t round, uint32_t task) {
  const uint64_t round_random = mix_hash(program.plan.seed, round);
  const size_t stride = program.element_count / program.plan.task_count;
  const size_t index = program.offset + task * stride + program.plan.seed % stride;
  uint64_t hash = mix_hash(round_random, task);
  if (round == 0) {
    hash = mix_hash(hash, compute_checksum(context.read(context.get_input<uint64_t>("table"))));
  }
  const uint64_t mode = round_random % 6;
  if (mode < 3) {
    hash = mix_hash(hash, compute_checksum(context.read(program.get_range())));
  } else if (mode == 3) {
    context.accumulate(program.item, hash % 2 == 0 ? program.offset : index, hash);
  } else if (mode == 4) {
    context.write_range(program.item, index, hash);
  } else if (task == (round_random >> 8U) % program.plan.task_count) {
    context.write(program.item)[index] ^= hash;
  }
  context.emit_text({round, task}, hash);
  return {};
}

void start_round(neap::Context& context, const Program& program, uint32_t round, neap::Tokens<neap::Done> /*tasks*/) {
  if (round == program.plan.round_count) {
    return context.print(compute_checksum(context.read(program.get_range())));
  }
  const auto slots = context.create_frame<start_round>(program, round + 1, neap::SlotCount(program.plan.task_count));
  for (uint32_t task = 0; task < program.plan.task_count; ++task) {
    context.spawn<run_task>(slots[task], program, round, task);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto element_count = arguments.get<uint64_t>(3);
  Program program{
      {arguments.get<uint64_t>(0), arguments.get<uint32_t>(1), arguments.get<uint32_t>(2)}, element_count, {}};
  if (arguments.size() == 4) {
    program.item = context.create_item<uint64_t>(element_count);
  } else {
    program.item = context.get_named_item<uint64_t>(arguments.get(4));
    program.offset = arguments.get<uint64_t>(5) * element_count;
    context.write(program.item).resize(16 * element_count);
  }
  context.send(context.create_frame<start_round>(program, 0U, neap::SlotCount(1))[0], neap::Done());
}
