// Tasks that access an item that they have not declared. The output is their count.
// Arguments: the access ("read", "accumulate" or "race"), task count. A task whose marker has changed reads a wrong
// item, and throws. With "race", that is the item into which the others accumulate.
#include <neap/neap.h>

namespace {

uint64_t access_item(neap::Context& context, neap::Item<uint64_t> item, bool is_read, const std::string& marker,
                     neap::Item<uint64_t> wrong_item) {
  if (marker != "right") {
    return context.read(wrong_item).at(1);
  }
  if (is_read) {
    return context.read(item).at(0);
  }
  context.accumulate(item, 0, 1);
  return 1;
}

void print_sum(neap::Context& context, neap::Tokens<uint64_t> values) {
  uint64_t sum = 0;
  for (const uint64_t value : values) {
    sum += value;
  }
  context.print(sum);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto item = context.create_item(std::vector<uint64_t>{1});
  const auto wrong_item =
      arguments.get<std::string>(0) == "race" ? item : context.create_item(std::vector<uint64_t>{1});
  const auto task_count = arguments.get<uint64_t>(1);
  const auto slots = context.create_frame<print_sum>(neap::SlotCount(task_count));
  for (uint64_t index = 0; index < task_count; ++index) {
    context.spawn<access_item>(slots[index], item, arguments.get<std::string>(0) == "read", std::string("right"),
                               wrong_item);
  }
}
