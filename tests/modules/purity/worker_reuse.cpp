// Each case returns 1 if its call behaves as the first call of a new worker does.
#include <atomic>
#include <cstring>
#include <mutex>

#include "case_program.h"

namespace {

constexpr size_t kPageBytes = 4096;
/// Isolated pages need two mappings each, and the default of vm.max_map_count is 65,530.
constexpr size_t kSparseRowCount = 34'000;

uint64_t initializer_run_count = 0;
std::array<std::array<uint8_t, 2 * kPageBytes>, kSparseRowCount> sparse_rows;
std::array<std::array<uint8_t, kPageBytes>, 2000> shared_pages;

/// Takes about a millisecond.
uint64_t return_slowly(uint64_t value) {
  for (int count = 0; count < 3'000'000; ++count) {
    asm volatile("");
  }
  return value;
}

uint64_t run_initializer_with_side_effect(const CaseTask& task) {
  if (task.index % 2 != 0) {
    return initializer_run_count == 0;
  }
  static const uint64_t kValue = return_slowly(++initializer_run_count);
  return kValue;
}

uint64_t set_local_variable_once(const CaseTask& /*task*/) {
  static std::once_flag flag;
  uint64_t value = 0;
  std::call_once(flag, [&value] { value = return_slowly(1); });
  return value;
}

uint64_t initialize_from_rarely_changing_argument(const CaseTask& task) {
  static const uint64_t kGroup = return_slowly(task.index / 100);
  return kGroup == task.index / 100;
}

uint64_t split_text(const CaseTask& task) {
  std::string text = "first " + std::to_string(task.index);
  std::strtok(text.data(), " ");
  errno = static_cast<int>(task.index);
  task.suspend_if_enabled();
  const bool is_errno_kept = errno == static_cast<int>(task.index);
  return is_errno_kept && std::strtok(nullptr, " ") == &text[6];
}

uint64_t write_sparse_pages(const CaseTask& task) {
  for (auto& row : sparse_rows) {
    ++row[0];
  }
  task.suspend_if_enabled();
  return std::ranges::all_of(*hide_pointer(&sparse_rows), [](const auto& row) { return row[0] == 1; });
}

/// Two threads write their own bytes of each page, the second with a delay that varies over the time of a page fault.
void write_shared_pages(neap::Context& context, unsigned remaining_count) {
  if (!std::ranges::all_of(shared_pages, [](const auto& page) { return page[0] + page[1] == 0; })) {
    throw std::runtime_error("shared_pages has the writes of an earlier call");
  }
  std::array<std::atomic<size_t>, 2> begun_page_counts{};
  context.run_in_parallel(2, [&](size_t part) {
    for (size_t index = 0; index < shared_pages.size(); ++index) {
      ++begun_page_counts[part];
      for (int count = 0; begun_page_counts[1 - part] <= index && count < 100'000; ++count) {
      }
      for (size_t count = 0; count < part * index * 10; ++count) {
        asm volatile("");
      }
      *hide_pointer(&shared_pages[index][part]) = 1;
    }
  });
  if (remaining_count > 0) {
    context.spawn<write_shared_pages>(remaining_count - 1);
  }
}

uint64_t start_writers_of_shared_pages(const CaseTask& task) {
  task.context.spawn<write_shared_pages>(5);
  return 1;
}

uint64_t read_without_exceptions(const CaseTask& task) noexcept {
  task.suspend_if_enabled();
  return 1;
}

uint64_t read_in_initializer_without_exceptions(const CaseTask& task) {
  static const uint64_t kValue = read_without_exceptions(task);
  return kValue;
}

uint64_t read_with_scratch_memory(const CaseTask& task) {
  std::vector<uint8_t> scratch(80U << 20U, 1);
  hide_pointer(scratch.data());
  for (int index = 0; index < 4; ++index) {
    static_cast<void>(task.context.read(task.items[4 * task.index + index]));
  }
  return scratch.back();
}

int add_through_read(neap::Context& context, neap::Read<int> value,
                     std::optional<neap::Item<uint64_t>> undeclared_item) {
  const int old_value = (*hide_pointer(const_cast<int*>(value.data())))++;
  if (undeclared_item) {
    static_cast<void>(context.read(*undeclared_item));
  }
  return old_value;
}

void print_unless_zero(neap::Context& context, int value) {
  if (value != 0) {
    context.print(" read ", value);
  }
}

uint64_t start_writers_through_reads(const CaseTask& task) {
  const neap::Item<int> item = task.context.create_item<int>(1);
  for (int count = 0; count < 20'000; ++count) {
    task.context.spawn<add_through_read>(task.context.create_frame<print_unless_zero>(), item,
                                         task.undeclared_item ? std::optional(task.items[count]) : std::nullopt);
  }
  return 1;
}

const CaseTable kCases = {
    {"initializer_with_side_effect", run_initializer_with_side_effect},
    {"call_once_with_local_variable", set_local_variable_once},
    {"initializer_from_argument", initialize_from_rarely_changing_argument},
    {"library_state", split_text},
    {"sparse_pages", write_sparse_pages},
    {"shared_pages", start_writers_of_shared_pages},
    {"noexcept_read", read_without_exceptions},
    {"noexcept_read_in_initializer", read_in_initializer_without_exceptions},
    {"scratch_memory", read_with_scratch_memory},
    {"write_through_read", start_writers_through_reads},
};

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) { start_case<kCases>(context, arguments); }
