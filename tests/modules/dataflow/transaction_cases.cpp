// Programs whose tasks conflict with other tasks or with clients. Arguments: the case, and a count.
#include <neap/neap.h>

#include <array>

#include "random_plan.h"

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

/// Never ends if the balances do not total 0. Its loop makes accesses, or it would block the simulator.
void transfer_or_loop(neap::Context& context, Counter source, Counter target, neap::Collection<char> absent_items) {
  int64_t& source_balance = context.write_commutative(source).at(0);
  int64_t& target_balance = context.write_commutative(target).at(0);
  for (uint64_t index = 0; source_balance + target_balance != 0; ++index) {
    source_balance += context.read(absent_items[index]).exists() ? 1 : 0;
  }
  --source_balance;
  ++target_balance;
}

void write_undeclared_forever(neap::Context& context, Counter counter) {
  ++context.write(counter).at(0);
  context.spawn<write_undeclared_forever>(counter);
}

void write_and_read(neap::Context& context, neap::Write<int64_t> counter, neap::Collection<char> absent_items) {
  for (uint64_t index = 0; index < 200 && !context.read(absent_items[index]).exists(); ++index) {
    ++counter.at(0);
  }
}

void run_slowly() {}

Counter get_account(neap::Context& context, uint64_t index) {
  return context.get_named_item<int64_t>("account" + std::to_string(index));
}

/// Each task reads the accounts in another order.
void read_accounts_forever(neap::Context& context, uint64_t seed, uint32_t account_count) {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < account_count; ++index) {
    seed = random_plan::mix_hash(seed, index);
    indexes.push_back(index);
    std::swap(indexes.back(), indexes[seed % indexes.size()]);
  }
  for (const uint32_t index : indexes) {
    seed += context.read(get_account(context, index)).size();
  }
  context.spawn<read_accounts_forever>(seed, account_count);
}

void write_accounts(neap::Context& context, uint64_t seed, uint32_t account_count, uint32_t step_count) {
  context.write(get_account(context, seed % account_count)).resize(1);
  if (step_count > 1) {
    context.spawn<write_accounts>(random_plan::mix_hash(seed, 0), account_count, step_count - 1);
  }
}

/// Reads all accounts, and then writes the one at `own_index`.
void write_total(neap::Context& context, uint32_t own_index, uint32_t account_count, uint32_t step_count) {
  std::array<int64_t, 1> total{};
  for (uint32_t index = 0; index < account_count; ++index) {
    total[0] += context.read(get_account(context, index)).exists() ? 1 : 0;
  }
  context.assign<int64_t>(get_account(context, own_index), total);
  if (step_count > 1) {
    context.spawn<write_total>(own_index, account_count, step_count - 1);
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
  if (name == "looping_transfers") {
    const std::array accounts{context.create_item<int64_t>(1), context.create_item<int64_t>(1)};
    const auto absent_items = context.create_collection<char>();
    for (uint32_t index = 0; index < count; ++index) {
      context.spawn<transfer_or_loop>(accounts[index % 2], accounts[1 - index % 2], absent_items);
    }
    return;
  }
  const Counter counter = context.get_named_item<int64_t>("counter");
  if (name == "write_forever") {
    context.spawn<write_forever>(counter);
  } else if (name == "write_undeclared_forever") {
    context.spawn<write_undeclared_forever>(counter);
  } else if (name == "write_and_read") {
    context.spawn<write_and_read>(counter, context.create_collection<char>());
  } else if (name == "read_accounts_forever") {
    for (uint64_t seed = 0; seed < count; ++seed) {
      context.spawn<read_accounts_forever>(seed, count);
    }
  } else if (name == "write_accounts") {
    context.spawn<write_accounts>(arguments.get<uint64_t>(2), count, 200U);
  } else if (name == "write_totals") {
    context.spawn<write_total>(count, 8U, 20U);
  } else if (name == "run_slowly") {
    for (uint32_t index = 0; index < count; ++index) {
      context.spawn<run_slowly>();
    }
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
