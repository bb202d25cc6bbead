// Programs that stress a site's memory. The first argument selects one:
//   hold COUNT BYTES      fills COUNT items, waits for the named item "resume", then reads them all;
//   singles COUNT BYTES   is a pipeline in which each task frees one item and creates the next;
//   elements COUNT BYTES  is the same pipeline on the elements of a collection;
//   scan COUNT BYTES      fills COUNT items in one task, and reads each once;
//   emit COUNT BYTES      is a chain of COUNT tasks that each output BYTES.
// The first four print the sum of all words that they read. Word W of item I is I + W.
#include <neap/neap.h>

#include <numeric>

namespace {

constexpr uint64_t kLaneCount = 64;

struct Plan {
  neap::Collection<uint64_t> items;
  uint64_t item_count;
  uint64_t word_count;
  bool uses_elements;
};

void print_sum(neap::Context& context, neap::Tokens<uint64_t> sums) {
  uint64_t total = 0;
  for (const uint64_t sum : sums) {
    total += sum;
  }
  context.print(total, "\n");
}

uint64_t fill_item(neap::Context& context, const Plan& plan, uint64_t index, neap::Write<uint64_t> words) {
  words.reset(plan.word_count);
  std::iota(words.begin(), words.end(), index);
  context.add_progress(1, 1);
  return index;
}

uint64_t sum_item(neap::Read<uint64_t> words) { return std::accumulate(words.begin(), words.end(), uint64_t{0}); }

void sum_items(neap::Context& context, const Plan& plan, neap::Await<char> /*resume*/,
               neap::Tokens<uint64_t> /*indices*/) {
  const auto sums = context.create_frame<print_sum>(neap::SlotCount(plan.item_count));
  for (uint64_t index = 0; index < plan.item_count; ++index) {
    context.spawn<sum_item>(sums[index], plan.items[index]);
  }
}

neap::Item<uint64_t> create_filled_item(neap::Context& context, const Plan& plan, uint64_t index) {
  const neap::Item<uint64_t> item = plan.uses_elements ? plan.items[index] : context.create_item<uint64_t>();
  auto words = context.replace(item, plan.word_count);
  std::iota(words.begin(), words.end(), index);
  return item;
}

void advance_lane(neap::Context& context, const Plan& plan, neap::Slot<uint64_t> result, uint64_t index, uint64_t sum,
                  neap::Write<uint64_t> words) {
  sum = std::accumulate(words.begin(), words.end(), sum);
  context.free(words.get_item());
  if (const uint64_t next = index + kLaneCount; next < plan.item_count) {
    context.spawn<advance_lane>(plan, result, next, sum, create_filled_item(context, plan, next));
  } else {
    context.send(result, sum);
  }
}

void emit_outputs(neap::Context& context, uint64_t remaining_count, uint64_t byte_count) {
  context.print(std::string(byte_count, 'x'));
  if (remaining_count > 1) {
    context.spawn<emit_outputs>(remaining_count - 1, byte_count);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto mode = arguments.get<std::string>(0);
  const Plan plan{context.create_collection<uint64_t>(), arguments.get<uint64_t>(1),
                  arguments.get<uint64_t>(2) / sizeof(uint64_t), mode == "elements"};
  if (mode == "emit") {
    context.spawn<emit_outputs>(plan.item_count, arguments.get<uint64_t>(2));
    return;
  }
  if (mode == "scan") {
    const auto sums = context.create_frame<print_sum>(neap::SlotCount(plan.item_count));
    for (uint64_t index = 0; index < plan.item_count; ++index) {
      context.spawn<sum_item>(sums[index], create_filled_item(context, plan, index));
    }
    return;
  }
  if (mode == "hold") {
    const auto indices =
        context.create_frame<sum_items>(plan, context.get_named_item<char>("resume"), neap::SlotCount(plan.item_count));
    for (uint64_t index = 0; index < plan.item_count; ++index) {
      context.spawn<fill_item>(indices[index], plan, index, plan.items[index]);
    }
    return;
  }
  const auto sums = context.create_frame<print_sum>(neap::SlotCount(kLaneCount));
  for (uint64_t lane = 0; lane < kLaneCount; ++lane) {
    context.spawn<advance_lane>(plan, sums[lane], lane, uint64_t{0}, create_filled_item(context, plan, lane));
  }
}
