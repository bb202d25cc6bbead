// Keyed frames that are no stencil, with no arithmetic. Arguments, one of:
//   chains COUNT STEPS LONG_INTERVAL   independent chains, of which every LONG_INTERVAL-th is large and has long steps
//   diamond SIDE                       a grid of anchors that each fire once, after those above and to the left
#include <neap/neap.h>

namespace {

constexpr unsigned kShortChainBytes = 16'000;
constexpr unsigned kLongChainBytes = 1'600'000;

template <auto kStep>
void send_step(neap::Context& context, neap::Item<char> item, unsigned remaining_count) {
  if (remaining_count > 0) {
    context.send(context.get_keyed_frame<kStep>(item, remaining_count, remaining_count, item), neap::Done());
  }
}

void run_short_step(neap::Context& context, unsigned remaining_count, neap::Write<char> state,
                    neap::Done /*previous*/) {
  send_step<run_short_step>(context, state.get_item(), remaining_count - 1);
}

void run_long_step(neap::Context& context, unsigned remaining_count, neap::Write<char> state, neap::Done /*previous*/) {
  send_step<run_long_step>(context, state.get_item(), remaining_count - 1);
}

void start_chain(neap::Context& context, neap::Item<char> item, unsigned step_count, bool is_long) {
  context.replace(item, is_long ? kLongChainBytes : kShortChainBytes);
  (is_long ? send_step<run_long_step> : send_step<run_short_step>)(context, item, step_count);
}

struct Diamond {
  neap::Collection<char> cells;
  unsigned side;
};

void send_to_cell(neap::Context& context, const Diamond& diamond, unsigned row, unsigned column, bool is_from_left);

void run_cell(neap::Context& context, const Diamond& diamond, unsigned row, unsigned column,
              neap::Tokens<neap::Done> /*senders*/) {
  send_to_cell(context, diamond, row + 1, column, false);
  send_to_cell(context, diamond, row, column + 1, true);
}

void send_to_cell(neap::Context& context, const Diamond& diamond, unsigned row, unsigned column, bool is_from_left) {
  if (row < diamond.side && column < diamond.side) {
    const unsigned slot_count = row > 0 && column > 0 ? 2 : 1;
    const auto slots = context.get_keyed_frame<run_cell>(diamond.cells[row * diamond.side + column], 0, diamond, row,
                                                         column, neap::SlotCount(slot_count));
    context.send(slots[is_from_left ? slot_count - 1 : 0], neap::Done());
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto items = context.create_collection<char>();
  if (arguments.get<std::string>(0) == "diamond") {
    return send_to_cell(context, {items, arguments.get<unsigned>(1)}, 0, 0, false);
  }
  for (unsigned index = 0; index < arguments.get<unsigned>(1); ++index) {
    context.spawn<start_chain>(items[index], arguments.get<unsigned>(2), index % arguments.get<unsigned>(3) == 0);
  }
}
