// A tree of tasks whose leaves all read one sealed item. Arguments: leaf count, fan-out, item bytes.
#include <neap/neap.h>

#include <numeric>

namespace {

uint64_t read_leaf(neap::Read<char> mesh) { return mesh[mesh.size() - 1]; }

uint64_t add_counts(neap::Tokens<uint64_t> counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

void split_range(neap::Context& context, neap::Slot<uint64_t> result, neap::Item<char> mesh, uint64_t leaf_count,
                 uint64_t fan_out) {
  const auto slots = context.create_frame<add_counts>(result, neap::SlotCount(std::min(leaf_count, fan_out)));
  for (uint64_t child = 0; child < slots.size(); ++child) {
    if (const uint64_t count = (leaf_count + child) / slots.size(); count == 1) {
      context.spawn<read_leaf>(slots[child], mesh);
    } else {
      context.spawn<split_range>(slots[child], mesh, count, fan_out);
    }
  }
}

void print_count(neap::Context& context, uint64_t count) { context.print(count); }

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto mesh = context.create_item(std::vector<char>(arguments.get(2, 1U), 1));
  context.seal(mesh);
  context.spawn<split_range>(context.create_frame<print_count>(), mesh, arguments.get<uint64_t>(0),
                             arguments.get<uint64_t>(1));
}
