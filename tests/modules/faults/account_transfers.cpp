// A chain of transactions on named items, which throw if they see a state that no serial order of tasks produces.
// Arguments: seed, step count, account count, the program's index below 4, and 1 if it may write.
//
// The programs that run together share these items, all of which are absent at first:
//   "accountN"  A balance, and each program's count of changes. The balances total 0.
//   "leaderN"   Exists while program N is the leader. There is at most one.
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
  uint32_t is_writer;
  int64_t change_count;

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

void await_gate(neap::Context& context, const Chain& chain, neap::Await<char> gate) {
  require_condition(gate.exists(), "an awaited item does not exist");
  run_step(context, chain);
}

void create_gate(neap::Context& context, const Chain& chain) {
  context.assign(context.get_named_item("gate"), std::string_view("gate"));
  run_step(context, chain);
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
  switch (chain.draw_number(0) % (chain.is_writer != 0 ? 13 : 3)) {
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
    default:
      return context.spawn<transfer_amount>(chain, static_cast<Method>(chain.draw_number(1) % 4), get_first(0));
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const Chain chain{arguments.get<uint64_t>(0), arguments.get<uint32_t>(1), arguments.get<uint32_t>(2),
                    arguments.get<uint32_t>(3), arguments.get<uint32_t>(4), 0};
  chain.is_writer != 0 ? create_gate(context, chain) : run_step(context, chain);
}
