// A frame whose runs differ: it creates one child for each byte of the named item "width". The output is one "+" for
// each child, then the number of children as the join counts them and as the children count themselves.
#include <neap/neap.h>

namespace {

neap::Done run_child(neap::Context& context, neap::Accumulate<uint64_t> child_count) {
  child_count.apply(0, uint64_t{1});
  context.print("+");
  return {};
}

void join_children(neap::Context& context, neap::Read<uint64_t> child_count, neap::Tokens<neap::Done> children) {
  context.print(" ", children.size(), " ", child_count[0]);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const size_t width = context.read(context.get_named_item("width")).size();
  const auto child_count = context.create_item<uint64_t>(1);
  const auto slots = context.create_frame<join_children>(child_count, neap::SlotCount(width));
  for (size_t index = 0; index < width; ++index) {
    context.spawn<run_child>(slots[index], child_count);
  }
}
