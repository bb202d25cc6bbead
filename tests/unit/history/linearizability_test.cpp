#include <gmock/gmock.h>

#include <random>
#include <sstream>

#include "history/history.h"

namespace neap::history {
namespace {

using Kind = Operation::Kind;
using Outcome = Operation::Outcome;
using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

/// Returns a linearizable history in which operation number n takes effect at time n, if at all.
std::vector<Operation> generate_history(std::mt19937& random, int64_t count, uint32_t max_latency) {
  std::vector<Operation> operations;
  Value value;
  for (int64_t time = 0; time < count; ++time) {
    Operation& operation = operations.emplace_back();
    operation.start = time - static_cast<int64_t>(random() % max_latency);
    operation.end = time + static_cast<int64_t>(random() % max_latency);
    operation.value = value;
    if (random() % 5 < 2) {
      continue;
    }
    operation.kind = random() % 4 == 0 ? Kind::kDelete : Kind::kWrite;
    operation.value = operation.kind == Kind::kWrite ? Value(std::to_string(time)) : Value();
    if (random() % 4 == 0) {
      operation.previous.emplace(value);
    } else if (random() % 2 == 0) {
      operation.existed = value.has_value();
    }
    operation.outcome = random() % 4 > 0 ? Outcome::kOk : (random() % 4 > 0 ? Outcome::kUnknown : Outcome::kFailed);
    if (operation.outcome == Outcome::kOk || (operation.outcome == Outcome::kUnknown && random() % 2 == 0)) {
      value = operation.value;
    }
  }
  return operations;
}

/// Tries every order.
bool is_linearizable(const std::vector<Operation>& operations, const Value& value) {
  int64_t first_end = INT64_MAX;
  for (const Operation& operation : operations) {
    first_end = std::min(first_end, operation.outcome == Outcome::kOk ? operation.end : INT64_MAX);
  }
  for (size_t index = 0; index < operations.size() && first_end != INT64_MAX; ++index) {
    const Operation& next = operations[index];
    const bool is_consistent = next.kind == Kind::kRead
                                   ? next.value == value
                                   : next.previous.value_or(value) == value && next.existed != !value.has_value();
    if (next.start <= first_end &&
        (next.outcome == Outcome::kUnknown || (next.outcome == Outcome::kOk && is_consistent))) {
      std::vector<Operation> rest = operations;
      rest.erase(rest.begin() + index);
      if (is_linearizable(rest, next.value)) {
        return true;
      }
    }
  }
  return first_end == INT64_MAX;
}

std::vector<std::string> check_text(const std::string& text) {
  std::istringstream input(text);
  return find_violations(read_history(input));
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  std::mt19937 random(1);
  int violation_count = 0;
  for (int trial = 0; trial < 30'000; ++trial) {
    std::vector<Operation> operations = generate_history(random, 8, 1 + trial % 5);
    Operation& first = operations[random() % operations.size()];
    Operation& second = operations[random() % operations.size()];
    std::swap(first.start, second.start);
    std::swap(first.end, second.end);
    operations.erase(operations.begin() + random() % operations.size());
    std::string text;
    for (const Operation& operation : operations) {
      text += format_operation(operation) + '\n';
    }
    const bool is_expected = is_linearizable(operations, {});
    ASSERT_EQ(check_text(text).empty(), is_expected) << text;
    violation_count += is_expected ? 0 : 1;
  }
  EXPECT_THAT(violation_count, AllOf(testing::Gt(5000), testing::Lt(25'000)));
}

TEST(Linearizability, FindsOneStaleReadInALongConcurrentHistory) {
  std::mt19937 random(2);
  std::vector<Operation> operations = generate_history(random, 4000, 12);
  EXPECT_THAT(find_violations(operations), IsEmpty());
  Operation stale = *std::find_if(operations.begin() + 2000, operations.end(), [](const Operation& operation) {
    return operation.kind == Kind::kRead && operation.value;
  });
  stale.start = stale.end += 100;
  stale.client = "stale reader";
  operations.push_back(stale);
  EXPECT_THAT(find_violations(operations), ElementsAre(HasSubstr("stale reader")));
}

TEST(Linearizability, RefusesMalformedHistories) {
  const auto expect_error = [](const std::string& text, const std::string& message) {
    EXPECT_THAT([&] { check_text(text); }, ThrowsMessage<std::invalid_argument>(HasSubstr(message)));
  };
  const std::string write = format_operation({.kind = Kind::kWrite, .value = "1"}) + '\n';
  expect_error(write + write, "not unique");
  expect_error(write + "{", "line 2");
  expect_error(format_operation({.start = 2, .end = 1}), "end precedes start");
  expect_error(R"({"key": "a", "operation": "put"})", "invalid operation");
  expect_error(R"({"key": "a", "operation": "read", "start": 0.5})", "start is not an integer");
}

}  // namespace
}  // namespace neap::history
