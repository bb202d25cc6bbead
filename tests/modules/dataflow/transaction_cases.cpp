// Programs whose tasks conflict with other tasks or with clients. Arguments: the case, and a count.
#include <neap/neap.h>

#include <array>

namespace {

using Counter = neap::Item<int64_t>;

void increment_counter(neap::Context& context, Counter counter, const std::string& method, uint32_t count) {
  const std::array value{context.read(counter).at(0) + 1};
  if (method == "assign") {
    context.assign<int64_t>(counter, value);
  } else if (method == "write_range") {
    context.write_range(counter, 0, value);
  } else {
    context.write(counter).at(0) = value[0];
  }
  if (count > 1) {
    context.spawn<increment_counter>(counter, method, count - 1);
  }
}

void write_forever(neap::Context& context, neap::Write<int64_t> counter) {
  ++counter.at(0);
  context.spawn<write_forever>(counter.get_item());
}

void write_slowly(neap::Write<int64_t> counter) { ++counter.at(0); }

void increment_slowly(neap::Context& context, Counter counter) { increment_counter(context, counter, "assign", 1); }

void await_counter(neap::Await<int64_t> counter) {
  if (!counter.exists()) {
    throw std::runtime_error("an awaited item does not exist");
  }
}

void transfer_commutatively(neap::Context& context, Counter source, Counter target) {
  int64_t& source_balance = context.write_commutative(source).at(0);
  int64_t& target_balance = context.write_commutative(target).at(0);
  if (source_balance-- + target_balance++ != 0) {
    throw std::runtime_error("the balances do not total 0");
  }
}

struct TilePlan {
  neap::Collection<int64_t> tiles;
  Counter counter;
  uint64_t tile_count;
};

neap::Done advance_tile(neap::Write<int64_t> tile, neap::CommutativeWrite<int64_t> counter) {
  tile.resize(4096);
  ++counter[0];
  return {};
}

void start_tile(neap::Context& context, neap::CommutativeWrite<int64_t> counter, neap::Item<int64_t> tile,
                neap::Slot<neap::Done> done) {
  ++counter[0];
  context.spawn<advance_tile>(done, tile, counter.get_item());
}

void start_round(neap::Context& context, const TilePlan& plan, uint32_t count, neap::Tokens<neap::Done> /*tiles*/) {
  if (count == 0) {
    return context.print(context.read(plan.counter)[0]);
  }
  const auto slots = context.create_frame<start_round>(plan, count - 1, neap::SlotCount(plan.tile_count));
  for (uint32_t index = 0; index < plan.tile_count; ++index) {
    context.update<start_tile>(plan.counter, plan.tiles[index], slots[index]);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const std::string name = arguments.get(0);
  const uint32_t count = arguments.get(1, 1U);
  const Counter counter = context.get_named_item<int64_t>("counter");
  if (name == "write_forever") {
    context.spawn<write_forever>(counter);
  } else if (name == "write_slowly") {
    context.spawn<write_slowly>(counter);
  } else if (name == "increment_slowly") {
    context.spawn<increment_slowly>(counter);
  } else if (name == "await") {
    for (uint32_t index = 0; index < count; ++index) {
      context.spawn<await_counter>(counter);
    }
  } else if (name == "commutative_transfers") {
    const std::array accounts{context.create_item<int64_t>(1), context.create_item<int64_t>(1)};
    for (uint32_t index = 0; index < count; ++index) {
      context.spawn<transfer_commutatively>(accounts[index % 2], accounts[1 - index % 2]);
    }
  } else if (name == "spawning_updates") {
    const TilePlan plan{context.create_collection<int64_t>(), context.create_item<int64_t>(1), 64};
    context.send(context.create_frame<start_round>(plan, count, neap::SlotCount(1))[0], neap::Done());
  } else {
    context.spawn<increment_counter>(counter, name, count);
  }
}
