// Rounds of parallel tasks that read the named item "counter", and one change of that item.
// Arguments: the index of the round that the change precedes, and the change: "assign", "accumulate" or "update".
#include <neap/neap.h>

namespace {

constexpr uint64_t kRoundCount = 100;
constexpr uint64_t kTaskCount = 24;

enum class Change : uint64_t { kAssign, kAccumulate, kUpdate };

struct Plan {
  neap::Item<uint64_t> counter;
  uint64_t change_round;
  Change change;
};

uint64_t read_counter(neap::Read<uint64_t> counter) { return counter.at(0); }

uint64_t assign_counter(neap::Write<uint64_t> counter) { return ++counter.at(0); }

uint64_t update_counter(neap::CommutativeWrite<uint64_t> counter) { return ++counter.at(0); }

void run_round(neap::Context& context, const Plan& plan, uint64_t round, neap::Tokens<uint64_t> /*results*/) {
  if (round == kRoundCount) {
    return context.print("done");
  }
  const uint64_t slot_count = round != plan.change_round ? kTaskCount : 1;
  const auto slots = context.create_frame<run_round>(plan, round + 1, neap::SlotCount(slot_count));
  for (uint64_t index = 0; index < slot_count; ++index) {
    if (round != plan.change_round) {
      context.spawn<read_counter>(slots[index], plan.counter);
    } else if (plan.change == Change::kAccumulate) {
      context.accumulate(plan.counter, 0, 1);
      context.send(slots[index], uint64_t{0});
    } else if (plan.change == Change::kUpdate) {
      context.spawn<update_counter>(slots[index], plan.counter);
    } else {
      context.spawn<assign_counter>(slots[index], plan.counter);
    }
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto name = arguments.get<std::string>(1);
  Plan plan{context.get_named_item<uint64_t>("counter"), arguments.get<uint64_t>(0), Change::kAssign};
  if (name != "assign") {
    plan.change = name == "update" ? Change::kUpdate : Change::kAccumulate;
  }
  context.send(context.create_frame<run_round>(plan, uint64_t{0}, neap::SlotCount(1))[0], uint64_t{0});
}
