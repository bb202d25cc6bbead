// Programs whose tokens are small, but large in sum. The argument selects one.
#include <neap/neap.h>

namespace {

using Value = std::array<char, 900>;
using Table = std::array<char, 50'000>;

constexpr size_t kKeyedSlotCount = 1000;

void count_values(neap::Context& context, neap::Tokens<Value> values) { context.print(values.size(), " "); }

void send_values(neap::Context& context) {
  constexpr size_t kSlotCount = 55'000;
  for (int frame_index = 0; frame_index < 3; ++frame_index) {
    const auto slots = context.create_frame<count_values>(neap::SlotCount(kSlotCount));
    for (size_t index = 0; index < kSlotCount; ++index) {
      context.send(slots[index], Value{});
    }
  }
}

void count_matches(neap::Context& context, const Table& /*table*/, neap::Tokens<size_t> values) {
  size_t match_count = 0;
  for (size_t index = 0; index < values.size(); ++index) {
    match_count += values[index] == index ? 1 : 0;
  }
  context.print(match_count);
}

void send_index(neap::Context& context, neap::Item<int> anchor, size_t index) {
  context.send(context.get_keyed_frame<count_matches>(anchor, 0, Table{}, neap::SlotCount(kKeyedSlotCount))[index],
               index);
}

/// It writes, so that it is no leaf, which `move_anchor` would overtake before a thief could take that.
void create_filler(neap::Context& context) { std::ignore = context.create_item<int>(0); }

/// Each write moves the anchor to the site that has stolen this frame.
void move_anchor(neap::Context& context, neap::Item<int> anchor, size_t remaining_count) {
  context.replace(anchor, 1);
  send_index(context, anchor, remaining_count);
  if (remaining_count > 0) {
    for (int index = 0; index < 20; ++index) {
      context.spawn<create_filler>();
    }
    context.spawn<move_anchor>(anchor, remaining_count - 1);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  if (arguments.get(0, std::string()) == "large_result") {
    return context.spawn<send_values>();
  }
  constexpr size_t kMoveCount = 4;
  const auto anchor = context.create_item<int>(1);
  for (size_t index = kMoveCount + 1; index < kKeyedSlotCount; ++index) {
    send_index(context, anchor, index);
  }
  context.spawn<move_anchor>(anchor, kMoveCount);
}
