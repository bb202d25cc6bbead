// Uses global, static and thread-local variables. Each case returns 1 unless it sees what another task has left.
#include <memory>
#include <mutex>
#include <numeric>
#include <sstream>

#include "case_program.h"

namespace {

uint64_t counter = 0;
thread_local uint64_t thread_counter = 5;
std::array<uint64_t, 1 << 20> large_array;
std::vector<uint64_t> counters(100'000);
std::string text(100, 'a');
std::map<unsigned, std::vector<char>> cache;
const std::vector<std::string> kNames(1000, std::string(100, 'n'));
const auto kSharedNumber = std::make_shared<uint64_t>(1);

/// Takes about a millisecond.
std::vector<uint64_t> compute_table(uint64_t first_value) {
  std::fputs("computing a table\n", stderr);
  std::vector<uint64_t> table;
  while (table.size() < 200'000) {
    table.push_back(first_value + table.size());
  }
  return table;
}

uint64_t read_slow_table(const CaseTask& task) {
  static const std::string kName(100, 'n');
  task.suspend_if_enabled();
  static const std::vector<uint64_t> kTable = compute_table(kName.size());
  return kTable[task.index] == kName.size() + task.index;
}

/// Changes `variable`, and returns 1 if it had `initial_value` and keeps the change.
uint64_t change_variable(const CaseTask& task, uint64_t& variable, uint64_t initial_value = 0) {
  variable += task.index + 1;
  task.suspend_if_enabled();
  return *hide_pointer(&variable) == initial_value + task.index + 1;
}

const CaseTable kCases = {
    {"none", [](const CaseTask&) -> uint64_t { return 1; }},
    {"global", [](const CaseTask& task) { return change_variable(task, counter); }},
    {"thread_local", [](const CaseTask& task) { return change_variable(task, thread_counter, 5); }},
    {"large_array", [](const CaseTask& task) { return change_variable(task, large_array[task.index % 7 * 100'000]); }},
    {"heap_of_global", [](const CaseTask& task) { return change_variable(task, counters[50'000]); }},
    {"restored_by_task",
     [](const CaseTask& task) {
       const uint64_t result = change_variable(task, counter);
       counter = 0;
       return result;
     }},
    {"static_vector",
     [](const CaseTask& task) {
       static std::vector<uint64_t> values;
       values.resize(100);
       return change_variable(task, values[0]);
     }},
    {"thread_local_vector",
     [](const CaseTask& task) {
       thread_local std::vector<uint64_t> values(100);
       return change_variable(task, values[0]);
     }},
    {"growing_string",
     [](const CaseTask& task) -> uint64_t {
       text += text;
       task.suspend_if_enabled();
       return text == std::string(200, 'a');
     }},
    {"leaking_cache",
     [](const CaseTask& task) -> uint64_t {
       cache[task.index].reserve(8 << 20);
       task.suspend_if_enabled();
       return cache.size();
     }},
    {"static_from_argument",
     [](const CaseTask& task) -> uint64_t {
       static const unsigned kIndex = task.index;
       task.suspend_if_enabled();
       return *hide_pointer(&kIndex) == task.index;
     }},
    {"suspending_initializer",
     [](const CaseTask& task) -> uint64_t {
       static const std::vector<unsigned> kIndexes(10, (task.suspend_if_enabled(), task.index));
       return kIndexes[9] == task.index;
     }},
    {"constants",
     [](const CaseTask& task) -> uint64_t {
       const std::shared_ptr<uint64_t> number = kSharedNumber;
       static const std::string kText = (std::ostringstream() << kNames[999] << 0.5).str();
       task.suspend_if_enabled();
       return kText.ends_with("n0.5") ? *number : 0;
     }},
    {"static_number",
     [](const CaseTask&) -> uint64_t {
       static const size_t kCount = kNames.size();
       return kCount == 1000;
     }},
    {"slow_table", read_slow_table},
    {"slow_table_once",
     [](const CaseTask& task) -> uint64_t {
       static std::once_flag flag;
       static std::vector<uint64_t> table;
       std::call_once(flag, [] { table = compute_table(0); });
       task.suspend_if_enabled();
       return table[task.index] == task.index;
     }},
    {"slow_table_from_argument",
     [](const CaseTask& task) -> uint64_t {
       static const std::vector<uint64_t> kTable = compute_table(task.index);
       return kTable[0] == task.index;
     }},
    {"changed_slow_table",
     [](const CaseTask& task) {
       static std::vector<uint64_t> table = compute_table(0);
       return change_variable(task, table[9], 9);
     }},
};

[[gnu::constructor]] void report_loading() { std::fputs("loading the module\n", stderr); }

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) { start_case<kCases>(context, arguments); }
