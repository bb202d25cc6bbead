// A chain of COUNT producers, each of which gives work to 8 consumers. Arguments: MODE COUNT. The consumers are
//   spawned  frames that follow the next producer in program order, or
//   keyed    frames on one anchor, which run one after the other.
// The last consumer prints the number of consumers.
#include <neap/neap.h>

namespace {

constexpr uint64_t kFanOut = 8;

struct Plan {
  neap::Item<char> anchor;
  uint64_t consumer_count;
  bool is_keyed;
};

void consume_index(neap::Context& context, const Plan& plan, uint64_t index) {
  if (index + 1 == plan.consumer_count) {
    context.print(plan.consumer_count, "\n");
  }
}

void consume_in_order(neap::Context& context, const Plan& plan, uint64_t index, neap::Done /*predecessor*/) {
  consume_index(context, plan, index);
  if (index + 1 < plan.consumer_count) {
    context.send(std::get<1>(context.get_keyed_frame<consume_in_order>(plan.anchor, index + 1, plan)), neap::Done());
  }
}

void produce_indexes(neap::Context& context, const Plan& plan, uint64_t first_index) {
  if (first_index + kFanOut < plan.consumer_count) {
    context.spawn<produce_indexes>(plan, first_index + kFanOut);
  }
  for (uint64_t index = first_index; index < first_index + kFanOut; ++index) {
    if (plan.is_keyed) {
      context.send(std::get<0>(context.get_keyed_frame<consume_in_order>(plan.anchor, index, plan)), index);
    } else {
      context.spawn<consume_index>(plan, index);
    }
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Plan plan{context.create_item<char>(1), kFanOut * arguments.get<uint64_t>(1),
                  arguments.get<std::string>(0) == "keyed"};
  if (plan.is_keyed) {
    context.send(std::get<1>(context.get_keyed_frame<consume_in_order>(plan.anchor, 0, plan)), neap::Done());
  }
  context.spawn<produce_indexes>(plan, uint64_t{0});
}
