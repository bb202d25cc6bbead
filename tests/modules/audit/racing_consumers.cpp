// Each task frees an item, and writes an element. The last ten write the elements of the first ten, which is a race.
#include <neap/neap.h>

namespace {

constexpr uint64_t kElementCount = 50;

void consume_item(neap::Context& context, neap::Read<uint64_t> item, neap::Item<uint64_t> element) {
  context.assign(element, std::vector{item.at(0)});
  context.free(item.get_item());
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const auto elements = context.create_collection<uint64_t>();
  for (uint64_t index = 0; index < kElementCount + 10; ++index) {
    context.spawn<consume_item>(context.create_item(std::vector{index}), elements[index % kElementCount]);
  }
}
