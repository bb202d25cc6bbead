// A chain of transactions on named items, which throw if they see a state that no serial order of tasks produces.
// Arguments: seed, step count, account count, the program's index below 4, and 1 if it may write, or 2 if it may also
// update and accumulate.
//
// The programs that run together share these items, all of which are absent at first:
//   "accountN"  A balance, and each program's count of changes. The balances total 0.
//   "leaderN"   Exists while program N is the leader. There is at most one.
//   "claimN"    A sum of accumulations, which is 1 while program N has the claim. At most one has.
//   "gate"      Each writer creates it first, and again in the step after it has freed it.
#include <neap/neap.h>

#include <array>

#include "random_plan.h"

using random_plan::mix_hash;

namespace {

constexpr uint32_t kMaxProgramCount = 4;

struct Account {
  int64_t balance;
  std::array<int64_t, kMaxProgramCount> change_counts;
};

struct Chain {
  uint64_t seed;
  uint32_t remaining_step_count;
  uint32_t account_count;
  uint32_t program_index;
  uint32_t write_level;
  int64_t change_count;
  uint64_t claim = 0;

  uint64_t draw_number(uint64_t purpose) const { return mix_hash(mix_hash(seed, remaining_step_count), purpose) >> 8U; }
};

enum class Method : uint8_t { kWrite, kReadAndAssign, kReadAndWrite, kReadAndWriteRange };

void run_step(neap::Context& context, Chain chain);

void require_condition(bool condition, const std::string& error) {
  if (!condition) {
    throw std::runtime_error(error);
  }
}

/// The order differs between steps.
std::vector<neap::Item<Account>> list_accounts(neap::Context& context, const Chain& chain) {
  std::vector<neap::Item<Account>> accounts;
  for (uint32_t index = 0; index < chain.account_count; ++index) {
    accounts.push_back(context.get_named_item<Account>("account" + std::to_string(index)));
    std::swap(accounts.back(), accounts[chain.draw_number(2 + index) % accounts.size()]);
  }
  return accounts;
}

template <class Access>
Account get_value(const Access& access) {
  return access.exists() ? access[0] : Account{};
}

Account load_account(neap::Context& context, neap::Item<Account> item, Method method) {
  return method == Method::kWrite ? get_value(context.write(item)) : get_value(context.read(item));
}

void store_account(neap::Context& context, neap::Item<Account> item, Method method, const Account& value) {
  if (method == Method::kWrite || method == Method::kReadAndWrite) {
    context.write(item).assign({&value, 1});
  } else if (method == Method::kReadAndWriteRange && context.read(item).exists()) {
    context.write_range(item, 0, std::array{value});
  } else {
    context.assign<Account>(item, {&value, 1});
  }
}

void transfer_amount(neap::Context& context, Chain chain, Method method,
                     const std::vector<neap::Write<Account>>& /*declared*/) {
  const std::vector<neap::Item<Account>> accounts = list_accounts(context, chain);
  std::array values{load_account(context, accounts[0], method), load_account(context, accounts[1], method)};
  for (size_t index = 0; index < values.size(); ++index) {
    values[index].balance += (index == 0 ? -1 : 1) * int64_t{chain.remaining_step_count + 1};
    ++values[index].change_counts.at(chain.program_index);
    ++chain.change_count;
    store_account(context, accounts[index], method, values[index]);
  }
  run_step(context, chain);
}

void audit_accounts(neap::Context& context, const Chain& chain, Method method,
                    const std::vector<neap::Read<Account>>& declared) {
  int64_t declared_total = 0;
  for (const neap::Read<Account>& account : declared) {
    declared_total += get_value(account).balance;
  }
  int64_t total = 0;
  int64_t change_count = 0;
  for (const neap::Item<Account>& item : list_accounts(context, chain)) {
    const Account account = load_account(context, item, method);
    total += account.balance;
    change_count += account.change_counts.at(chain.program_index);
  }
  require_condition(total == 0 && declared_total == 0, "the balances do not total 0");
  require_condition(change_count == chain.change_count, "a committed change was lost or repeated");
  run_step(context, chain);
}

/// Two of these tasks write different items, so only their reads conflict.
void toggle_leadership(neap::Context& context, const Chain& chain) {
  const auto get_flag = [&](uint32_t index) { return context.get_named_item("leader" + std::to_string(index)); };
  uint32_t leader_count = 0;
  for (uint32_t index = 0; index < kMaxProgramCount; ++index) {
    leader_count += context.read(get_flag(index)).exists() ? 1 : 0;
  }
  require_condition(leader_count <= 1, "several programs are the leader");
  if (leader_count == 0) {
    context.assign(get_flag(chain.program_index), std::string_view("leader"));
  } else {
    context.free(get_flag(chain.program_index));
  }
  run_step(context, chain);
}

neap::Item<int64_t> get_words(neap::Item<Account> account) { return neap::Item<int64_t>(account.get_id()); }

/// A declared read of the first account makes the task both read it and accumulate into it.
void accumulate_transfer(neap::Context& context, Chain chain,
                         const std::vector<neap::Read<Account>>& /*declared_reads*/,
                         const std::vector<neap::Accumulate<int64_t>>& /*declared_deltas*/) {
  const std::vector<neap::Item<Account>> accounts = list_accounts(context, chain);
  for (size_t index = 0; index < 2; ++index) {
    context.accumulate(get_words(accounts[index]), 0, (index == 0 ? -1 : 1) * int64_t{chain.remaining_step_count + 1});
    context.accumulate(get_words(accounts[index]), 1 + chain.program_index, int64_t{1});
    ++chain.change_count;
  }
  run_step(context, chain);
}

neap::Done update_count(neap::CommutativeWrite<Account> account, uint32_t program_index) {
  ++account[0].change_counts.at(program_index);
  return {};
}

neap::Done accumulate_count(neap::Accumulate<int64_t> account, uint32_t program_index) {
  account.apply(1 + program_index, int64_t{1});
  return {};
}

void join_changes(neap::Context& context, const Chain& chain, neap::Tokens<neap::Done> /*changes*/) {
  run_step(context, chain);
}

void start_changes(neap::Context& context, Chain chain, neap::Item<Account> account, bool are_updates) {
  const size_t count = 1 + chain.draw_number(1) % 8;
  chain.change_count += static_cast<int64_t>(count);
  const auto slots = context.create_frame<join_changes>(chain, neap::SlotCount(count));
  for (size_t index = 0; index < count; ++index) {
    are_updates ? context.update<update_count>(slots[index], account, chain.program_index)
                : context.spawn<accumulate_count>(slots[index], get_words(account), chain.program_index);
  }
}

neap::Item<uint64_t> get_claim(neap::Context& context, uint32_t program_index) {
  return context.get_named_item<uint64_t>("claim" + std::to_string(program_index));
}

/// As toggle_leadership(), but the task does not read the item that it changes, so it needs only a delta permission.
void toggle_claim(neap::Context& context, Chain chain) {
  uint64_t other_claim_count = 0;
  for (uint32_t index = 0; index < kMaxProgramCount; ++index) {
    if (index != chain.program_index) {
      const neap::Read<uint64_t> claim = context.read(get_claim(context, index));
      other_claim_count += claim.exists() ? claim[0] : 0;
    }
  }
  require_condition(other_claim_count + chain.claim <= 1, "several programs have the claim");
  if (other_claim_count == 0) {
    const uint64_t previous_claim = std::exchange(chain.claim, 1 - chain.claim);
    context.accumulate(get_claim(context, chain.program_index), 0, chain.claim - previous_claim);
  }
  run_step(context, chain);
}

void await_gate(neap::Context& context, const Chain& chain, neap::Await<char> gate) {
  require_condition(gate.exists(), "an awaited item does not exist");
  run_step(context, chain);
}

void create_gate(neap::Context& context, const Chain& chain) {
  context.assign(context.get_named_item("gate"), std::string_view("gate"));
  run_step(context, chain);
}

/// Only an item that exists takes deltas.
void create_items(neap::Context& context, const Chain& chain) {
  for (const neap::Item<Account>& account : list_accounts(context, chain)) {
    context.write(account).resize(1);
  }
  context.replace(get_claim(context, chain.program_index), 1);
  context.spawn<create_gate>(chain);
}

void free_gate(neap::Context& context, const Chain& chain) {
  context.free(context.get_named_item("gate"));
  context.spawn<create_gate>(chain);
}

void run_step(neap::Context& context, Chain chain) {
  if (chain.remaining_step_count-- == 0) {
    return context.print("done");
  }
  const std::vector<neap::Item<Account>> accounts = list_accounts(context, chain);
  const auto get_first = [&accounts](size_t count) { return std::span(accounts).first(count); };
  switch (chain.draw_number(0) % std::array{3, 13, 26}.at(chain.write_level)) {
    case 0:
      return context.spawn<await_gate>(chain, context.get_named_item("gate"));
    case 1:
      return context.spawn<audit_accounts>(chain, Method::kReadAndAssign, get_first(0));
    case 2:
      return context.spawn<audit_accounts>(chain, Method::kReadAndAssign, accounts);
    case 3:
      return context.spawn<audit_accounts>(chain, Method::kWrite, get_first(0));
    case 4:
      return context.spawn<free_gate>(chain);
    case 5:
    case 6:
    case 7:
      return context.spawn<toggle_leadership>(chain);
    case 8:
      return context.spawn<transfer_amount>(chain, Method::kWrite, get_first(2));
    case 9:
    case 10:
    case 11:
    case 12:
      return context.spawn<transfer_amount>(chain, static_cast<Method>(chain.draw_number(1) % 4), get_first(0));
    case 13:
    case 14:
      return context.spawn<accumulate_transfer>(chain, get_first(chain.draw_number(1) % 2),
                                                std::vector<neap::Item<int64_t>>());
    case 15:
      return context.spawn<accumulate_transfer>(chain, get_first(0),
                                                std::vector{get_words(accounts[0]), get_words(accounts[1])});
    case 16:
    case 17:
    case 18:
    case 19:
      return start_changes(context, chain, accounts[0], chain.draw_number(0) % 2 == 0);
    default:
      return context.spawn<toggle_claim>(chain);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Chain chain{arguments.get<uint64_t>(0), arguments.get<uint32_t>(1), arguments.get<uint32_t>(2),
                    arguments.get<uint32_t>(3), arguments.get<uint32_t>(4), 0};
  if (chain.write_level == 0) {
    return run_step(context, chain);
  }
  chain.write_level == 1 ? create_gate(context, chain) : create_items(context, chain);
}
