// Programs on collection elements that become absent. Arguments: MODE COUNT [ROUND_COUNT].
//   reuse      in each round, COUNT chains of uneven length write, read and free one element each;
//   wavefront  runs one keyed frame on each of COUNT x COUNT anchors, and the next round uses the next key;
//   refire     is a wavefront whose rounds all use one key, so a second round must fail;
//   chain      frees element I at depth I + 2;
//   lanes      is ROUND_COUNT such chains with interleaved indexes;
//   race       is a chain, and also reads element COUNT / 2 at depth ROUND_COUNT once "resume" exists.
#include <neap/neap.h>

#include <stdexcept>

namespace {

struct Plan {
  neap::Collection<uint64_t> elements;
  uint64_t count;
  uint64_t round_count;
  bool repeats_key;
};

void free_element(neap::Context& context, neap::Slot<uint64_t> result, neap::Item<uint64_t> element,
                  uint64_t delay_depth) {
  if (delay_depth > 0) {
    return context.spawn<free_element>(result, element, delay_depth - 1);
  }
  context.send(result, context.read(element)[0]);
  context.free(element);
}

void fill_element(neap::Context& context, neap::Slot<uint64_t> result, neap::Write<uint64_t> element, uint64_t value) {
  if (!element.empty()) {
    throw std::logic_error("a freed element has a value");
  }
  element.reset(1);
  element[0] = value;
  context.spawn<free_element>(result, element.get_item(), value * value / 7 % 3);
}

void start_round(neap::Context& context, const Plan& plan, uint64_t round);

void finish_round(neap::Context& context, const Plan& plan, uint64_t round, neap::Tokens<uint64_t> values) {
  uint64_t sum = 0;
  for (const uint64_t value : values) {
    sum += value;
  }
  context.print(sum, "\n");
  if (round + 1 < plan.round_count) {
    start_round(context, plan, round + 1);
  }
}

void start_round(neap::Context& context, const Plan& plan, uint64_t round) {
  const auto results = context.create_frame<finish_round>(plan, round, neap::SlotCount(plan.count));
  for (uint64_t index = 0; index < plan.count; ++index) {
    context.spawn<fill_element>(results[index], plan.elements[index], round + index);
  }
}

void visit_cell(neap::Context& context, const Plan& plan, uint64_t round, uint64_t cell, neap::Tokens<uint64_t> inputs);

/// `slot_index` is 0 for the token from above, and 1 for the token from the left.
void send_to_cell(neap::Context& context, const Plan& plan, uint64_t round, uint64_t cell, size_t slot_index) {
  const size_t slot_count = cell < plan.count || cell % plan.count == 0 ? 1 : 2;
  const auto slots = context.get_keyed_frame<visit_cell>(plan.elements[cell], plan.repeats_key ? 0 : round, plan, round,
                                                         cell, neap::SlotCount(slot_count));
  context.send(slots[slot_index % slot_count], cell);
}

void visit_cell(neap::Context& context, const Plan& plan, uint64_t round, uint64_t cell,
                neap::Tokens<uint64_t> /*inputs*/) {
  const uint64_t cell_count = plan.count * plan.count;
  if (cell + plan.count < cell_count) {
    send_to_cell(context, plan, round, cell + plan.count, 0);
  }
  if ((cell + 1) % plan.count != 0) {
    send_to_cell(context, plan, round, cell + 1, 1);
  }
  if (cell + 1 == cell_count) {
    context.print(round, "\n");
    if (round + 1 < plan.round_count) {
      send_to_cell(context, plan, round + 1, 0, 0);
    }
  }
}

void free_in_order(neap::Context& context, const Plan& plan, uint64_t index) {
  context.free(plan.elements[index]);
  if (index + 1 < plan.count) {
    context.spawn<free_in_order>(plan, index + 1);
  }
}

void free_lane(neap::Context& context, const Plan& plan, uint64_t index) {
  context.free(plan.elements[index]);
  if (index + plan.round_count < plan.count) {
    context.spawn<free_lane>(plan, index + plan.round_count);
  }
}

void read_late(neap::Context& context, const Plan& plan, uint64_t depth, neap::Await<char> resume) {
  if (depth < plan.round_count) {
    return context.spawn<read_late>(plan, depth + 1, resume.get_item());
  }
  context.print(context.read(plan.elements[plan.count / 2]).size(), "\n");
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto mode = arguments.get<std::string>(0);
  const Plan plan{context.create_collection<uint64_t>(), arguments.get<uint64_t>(1), arguments.get(2, uint64_t{1}),
                  mode == "refire"};
  if (mode == "reuse") {
    start_round(context, plan, 0);
  } else if (mode == "chain") {
    context.spawn<free_in_order>(plan, uint64_t{0});
  } else if (mode == "lanes") {
    for (uint64_t lane = 0; lane < plan.round_count; ++lane) {
      context.spawn<free_lane>(plan, lane);
    }
  } else if (mode == "race") {
    context.spawn<free_in_order>(plan, uint64_t{0});
    context.spawn<read_late>(plan, uint64_t{2}, context.get_named_item<char>("resume"));
  } else {
    send_to_cell(context, plan, 0, 0, 0);
  }
}
