// Runs the plan of random_plan.h and prints its hash. Arguments: seed, round count, task count.
#include <neap/neap.h>

#include "random_plan.h"

using random_plan::Plan;
using random_plan::Role;

namespace {

struct Program {
  Plan plan;
  std::vector<neap::Item<int64_t>> items;
  neap::Collection<char> anchors;
};

/// A task passes its hash on in an item, which the barrier frees.
using HashItem = neap::Item<uint64_t>;

struct Update {
  uint32_t item;
  uint64_t index;
  int64_t value;
};

struct SharedMemory {
  neap::Context& context;
  const std::vector<neap::Item<int64_t>>& items;
  std::vector<Update> updates;

  std::span<const int64_t> read_range(uint32_t item, size_t offset, size_t count) const {
    return context.read(items[item].get_range(offset, offset + count));
  }
  std::span<int64_t> write_item(uint32_t item) const { return context.write(items[item]); }
  std::span<int64_t> replace_item(uint32_t item, size_t size) const { return context.replace(items[item], size); }
  void apply_change(Role role, uint32_t item, size_t index, int64_t value) {
    if (role == Role::kRanges) {
      context.write_range(items[item], index, value);
    } else if (role == Role::kSum) {
      context.accumulate(items[item], index, value);
    } else if (role == Role::kMax) {
      context.accumulate<neap::Max>(items[item], index, value);
    } else if (role == Role::kCommutativeWrite) {
      context.write_commutative(items[item])[index] += value;
    } else {
      updates.push_back({item, index, value});
    }
  }
};

void start_round(neap::Context& context, const Program& program, uint32_t round, uint64_t hash);

void finish_round(neap::Context& context, const Program& program, uint32_t round, uint64_t hash,
                  neap::Tokens<HashItem> task_hashes) {
  for (const HashItem task_hash : task_hashes) {
    hash = random_plan::mix_hash(hash, context.read(task_hash)[0]);
    context.free(task_hash);
  }
  start_round(context, program, round + 1, hash);
}

/// The barrier is anchored on a data item, so it moves while its tokens are under way.
auto get_barrier(neap::Context& context, const Program& program, uint32_t round) {
  return context.get_keyed_frame<finish_round>(program.items[round % program.items.size()], round, program, round,
                                               neap::SlotCount(program.plan.task_count));
}

neap::Done apply_update(neap::CommutativeWrite<int64_t> values, const Update& update) {
  values[update.index] += update.value;
  return {};
}

void finish_task(neap::Context& context, const Program& program, uint32_t round, uint32_t task, HashItem hash,
                 neap::Tokens<neap::Done> /*updates*/) {
  context.send(std::get<1>(get_barrier(context, program, round))[task], hash);
}

/// The declared accesses are made again through the context, together with the undeclared ones.
void run_task(neap::Context& context, const Program& program, uint32_t round, uint32_t task,
              const std::vector<neap::Read<int64_t>>& /*reads*/, const std::vector<neap::Write<int64_t>>& /*writes*/,
              const std::vector<neap::CommutativeWrite<int64_t>>& /*commutative_writes*/, neap::Done /*start*/) {
  SharedMemory memory{context, program.items, {}};
  const HashItem hash = context.create_item(std::array{random_plan::run_operations(program.plan, round, task, memory)});
  context.seal(hash);
  const auto slots =
      context.create_frame<finish_task>(program, round, task, hash, neap::SlotCount(memory.updates.size()));
  for (size_t index = 0; index < memory.updates.size(); ++index) {
    context.update<apply_update>(slots[index], program.items[memory.updates[index].item], memory.updates[index]);
  }
}

void start_task(neap::Context& context, const Program& program, uint32_t round, uint32_t task) {
  std::vector<neap::ItemRange<int64_t>> reads;
  std::vector<neap::Item<int64_t>> writes;
  std::vector<neap::Item<int64_t>> commutative_writes;
  for (const random_plan::Operation& operation : random_plan::list_operations(program.plan, round, task)) {
    if (operation.is_declared && operation.role == Role::kRead) {
      reads.emplace_back(program.items[operation.item]);
    } else if (operation.is_declared && operation.role == Role::kWrite) {
      writes.push_back(program.items[operation.item]);
    } else if (operation.is_declared && operation.role == Role::kCommutativeWrite) {
      commutative_writes.push_back(program.items[operation.item]);
    }
  }
  if (task % 2 == 0) {
    context.send(context.create_frame<run_task>(program, round, task, reads, writes, commutative_writes), neap::Done());
  } else {
    context.send(context.get_keyed_frame<run_task>(program.anchors[task], round, program, round, task, reads, writes,
                                                   commutative_writes),
                 neap::Done());
  }
}

void start_round(neap::Context& context, const Program& program, uint32_t round, uint64_t hash) {
  if (round == program.plan.round_count) {
    for (const auto& item : program.items) {
      hash = random_plan::hash_values(hash, context.read(item));
    }
    return context.print(hash);
  }
  context.send(std::get<0>(get_barrier(context, program, round)), hash);
  for (uint32_t task = 0; task < program.plan.task_count; ++task) {
    start_task(context, program, round, task);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  Program program{{arguments.get(0, uint64_t{1}), arguments.get(1, 10U), arguments.get(2, 12U)},
                  {},
                  context.create_collection<char>()};
  const auto elements = context.create_collection<int64_t>();
  for (uint32_t item = 0; item < random_plan::kItemCount; ++item) {
    const size_t size = random_plan::get_item_size(program.plan, item);
    program.items.push_back(item % 4 < 2 ? context.create_item<int64_t>(size)
                                         : context.replace(elements[item], size).get_item());
  }
  start_round(context, program, 0, 0);
}
