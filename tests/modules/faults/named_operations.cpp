// Rounds of tasks that read, exchange and free the named items "key0", "key1" and so on, with no race between them.
// Arguments: seed, round count, task count, key count, and 1 if the program may write.
//
// Each operation has one output under the item's name: "ROUND read|write|delete OBSERVED WRITTEN", with "-" for
// absence.
#include <neap/neap.h>

#include "named_value.h"
#include "random_plan.h"

using random_plan::mix_hash;

namespace {

struct Program {
  random_plan::Plan plan;
  uint32_t key_count;
  uint32_t is_writer;
};

enum class Action : uint8_t { kRead, kExchange, kFree };

struct Operation {
  std::string name;
  Action action;
  uint64_t random;
};

std::vector<Operation> list_operations(const Program& program, uint32_t round, uint32_t task) {
  std::vector<Operation> operations;
  for (uint32_t offset = 0; offset < program.key_count; ++offset) {
    const uint32_t key = (task + offset) % program.key_count;
    const uint64_t key_random = mix_hash(mix_hash(program.plan.seed, round), key);
    const uint64_t random = mix_hash(key_random, task);
    const uint64_t choice = program.is_writer * key_random % 5;
    const Action action = choice < 2 ? Action::kRead : (choice < 4 ? Action::kExchange : Action::kFree);
    if (action == Action::kFree ? (key_random >> 8U) % program.plan.task_count == task : random % (2 * key + 1) == 0) {
      operations.push_back({"key" + std::to_string(key), action, random >> 16U});
    }
  }
  return operations;
}

template <class Access>
std::string summarize_item(const Access& item) {
  return item.exists() ? named_value::summarize_value({item.data(), item.size()}) : "-";
}

neap::Done run_task(neap::Context& context, const Program& program, uint32_t round, uint32_t task,
                    const std::vector<neap::Read<char>>& /*reads*/,
                    const std::vector<neap::CommutativeWrite<char>>& /*writes*/) {
  for (const auto& [name, action, random] : list_operations(program, round, task)) {
    const neap::Item<char> item = context.get_named_item(name);
    if (action == Action::kRead) {
      context.emit_text(name, round, " read ", summarize_item(context.read(item)), " -");
    } else if (action == Action::kFree) {
      context.emit_text(name, round, " delete ", summarize_item(context.write(item)), " -");
      context.free(item);
    } else {
      auto access = context.write_commutative(item);
      const std::string value = named_value::make_value("task" + std::to_string(random), random >> 8U);
      context.emit_text(name, round, " write ", summarize_item(access), " ", named_value::summarize_value(value));
      access.assign(value);
    }
  }
  return {};
}

void start_round(neap::Context& context, const Program& program, uint32_t round, neap::Tokens<neap::Done> /*tasks*/) {
  if (round == program.plan.round_count) {
    return;
  }
  const auto slots = context.create_frame<start_round>(program, round + 1, neap::SlotCount(program.plan.task_count));
  for (uint32_t task = 0; task < program.plan.task_count; ++task) {
    std::vector<neap::ItemRange<char>> reads;
    std::vector<neap::Item<char>> writes;
    for (const auto& [name, action, random] : list_operations(program, round, task)) {
      if (random % 2 == 0 && action == Action::kRead) {
        reads.emplace_back(context.get_named_item(name));
      } else if (random % 2 == 0 && action == Action::kExchange) {
        writes.push_back(context.get_named_item(name));
      }
    }
    context.spawn<run_task>(slots[task], program, round, task, reads, writes);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Program program{{arguments.get<uint64_t>(0), arguments.get<uint32_t>(1), arguments.get<uint32_t>(2)},
                        arguments.get<uint32_t>(3),
                        arguments.get<uint32_t>(4)};
  context.send(context.create_frame<start_round>(program, 0U, neap::SlotCount(1))[0], neap::Done());
}
