// Reads of a large table whose element at each index is that index. The first argument selects the program:
//   private|input|named TASK_COUNT LENGTH STRIDE   Task I sums LENGTH elements from I * STRIDE, and element 0.
//   load OFFSET                                    Writes and seals the named table, with OFFSET added.
#include <neap/neap.h>

#include <numeric>

namespace {

constexpr uint32_t kTableLength = (1 << 21) - 3;

uint64_t sum_range(neap::Read<uint32_t> elements, neap::Read<uint32_t> first_element) {
  return std::accumulate(elements.begin(), elements.end(), uint64_t{first_element.at(0)});
}

void print_sum(neap::Context& context, neap::Item<uint32_t> table, neap::Tokens<uint64_t> sums) {
  context.print(std::accumulate(sums.begin(), sums.end(), uint64_t{0}), " ",
                context.read(table.get_range(kTableLength - 1, kTableLength + 9)).size());
}

void fill_table(neap::Context& context, neap::Item<uint32_t> table, uint32_t offset) {
  const std::span<uint32_t> elements = context.replace(table, kTableLength);
  std::iota(elements.begin(), elements.end(), offset);
  context.seal(table);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  neap::Item<uint32_t> table = context.get_named_item<uint32_t>("table");
  if (arguments.get(0) == "load") {
    return fill_table(context, table, arguments.get<uint32_t>(1));
  }
  if (arguments.get(0) == "input") {
    table = context.get_input<uint32_t>("table");
  } else if (arguments.get(0) == "private") {
    table = context.create_item<uint32_t>(0);
    fill_table(context, table, 0);
  }
  const auto slots = context.create_frame<print_sum>(table, neap::SlotCount(arguments.get<size_t>(1)));
  for (size_t task = 0; task < slots.size(); ++task) {
    const size_t begin = task * arguments.get<size_t>(3);
    context.spawn<sum_range>(slots[task], table.get_range(begin, begin + arguments.get<size_t>(2)),
                             table.get_range(0, 1));
  }
}
