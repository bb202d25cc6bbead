// Tasks that share named items with the chaos test's clients.
//
//   read NAME             Prints the item's value, or nothing if it is absent.
//   exchange NAME VALUE   The same, and replaces the value atomically.
//   increment NAME COUNT  Increments a counter in COUNT parallel tasks, and prints the value after each increment.
#include <neap/neap.h>

namespace {

void read_item(neap::Context& context, neap::Read<char> item) {
  context.print(std::string_view(item.data(), item.size()));
}

void exchange_item(neap::Context& context, const std::string& value, neap::Write<char> item) {
  context.print(std::string_view(item.data(), item.size()));
  item.assign(value);
}

uint64_t increment_counter(neap::CommutativeWrite<uint64_t> counter) {
  counter.resize(1);
  return ++counter[0];
}

void print_counter_values(neap::Context& context, neap::Tokens<uint64_t> values) {
  for (const uint64_t value : values) {
    context.print(value, " ");
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string action = arguments.get(0);
  const std::string name = arguments.get(1);
  if (action == "read") {
    return context.spawn<read_item>(context.get_named_item(name));
  }
  if (action == "exchange") {
    return context.spawn<exchange_item>(arguments.get(2), context.get_named_item(name));
  }
  const auto increment_count = arguments.get<size_t>(2);
  const auto counter = context.get_named_item<uint64_t>(name);
  const auto slots = context.create_frame<print_counter_values>(neap::SlotCount(increment_count));
  for (size_t index = 0; index < increment_count; ++index) {
    if (index % 2 == 0) {
      context.spawn<increment_counter>(slots[index], counter);
    } else {
      context.update<increment_counter>(slots[index], counter);
    }
  }
}
