// Tasks of equal length, each of which affects the output once.
// Arguments: shape, width, round count, hash iterations of a task, MiB that a task allocates.
// The shape "phases" has a barrier after each round. In "chains", each item advances on its own.
#include <neap/neap.h>

namespace {

struct Plan {
  uint64_t width;
  uint64_t round_count;
  uint64_t iteration_count;
  uint64_t allocated_mib;
};

uint64_t hash_seed(const Plan& plan, uint64_t seed) {
  const std::vector<uint64_t> table(1 + (plan.allocated_mib << 17U), seed | 1U);
  for (uint64_t index = 0; index <= plan.iteration_count; ++index) {
    seed = (seed + index) * 0x9E3779B97F4A7C15 ^ (seed >> 31U);
  }
  return seed + table[seed % table.size()];
}

uint64_t sum_hashes(neap::Tokens<uint64_t> hashes) {
  uint64_t sum = 0;
  for (const uint64_t hash : hashes) {
    sum += hash;
  }
  return sum;
}

void start_phase(neap::Context& context, const Plan& plan, uint64_t round, uint64_t seed);

void finish_phase(neap::Context& context, const Plan& plan, uint64_t round, neap::Tokens<uint64_t> hashes) {
  if (round == plan.round_count) {
    context.print(sum_hashes(hashes), "\n");
  } else {
    start_phase(context, plan, round + 1, sum_hashes(hashes));
  }
}

void start_phase(neap::Context& context, const Plan& plan, uint64_t round, uint64_t seed) {
  const auto slots = context.create_frame<finish_phase>(plan, round, neap::SlotCount(plan.width));
  for (uint64_t index = 0; index < plan.width; ++index) {
    context.spawn<hash_seed>(slots[index], plan, seed + index);
  }
}

void hash_item(neap::Context& context, const Plan& plan, uint64_t round, neap::Slot<uint64_t> result,
               neap::Write<uint64_t> item, neap::Done /*previous_round*/) {
  item[0] = hash_seed(plan, item[0] + round);
  if (round == plan.round_count) {
    context.send(result, item[0]);
  } else {
    context.send(
        context.get_keyed_frame<hash_item>(item.get_item(), round + 1, plan, round + 1, result, item.get_item()),
        neap::Done());
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Plan plan{arguments.get<uint64_t>(1), arguments.get<uint64_t>(2), arguments.get(3, uint64_t{0}),
                  arguments.get(4, uint64_t{0})};
  if (arguments.get<std::string>(0) == "phases") {
    start_phase(context, plan, 1, 0);
    return;
  }
  const auto slots = context.create_frame<finish_phase>(plan, plan.round_count, neap::SlotCount(plan.width));
  for (uint64_t index = 0; index < plan.width; ++index) {
    const auto item = context.create_item<uint64_t>(1);
    context.send(context.get_keyed_frame<hash_item>(item, 1, plan, uint64_t{1}, slots[index], item), neap::Done());
  }
}
