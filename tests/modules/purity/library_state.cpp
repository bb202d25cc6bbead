// Cases whose results depend on state that a worker does not reset. See case_program.h for the arguments.
#include <sys/mman.h>

#include <cstring>
#include <ctime>
#include <iostream>
#include <numeric>

#include "case_program.h"

namespace {

uint64_t change_stream_settings(const CaseTask& task) {
  const bool has_defaults = std::cout.precision(2) == 6 && std::wcerr.fill(L'*') == L' ' && std::clog.good();
  std::clog.rdbuf(nullptr);
  task.suspend_if_enabled();
  return has_defaults && std::cout.precision() == 2 && std::clog.bad() ? 1 : 0;
}

[[gnu::noinline]] void imbue_local_facet() {
  struct Facet : std::numpunct<char> {
    Facet() : std::numpunct<char>(1) {}
  } facet;
  std::cout.imbue(std::locale(std::locale::classic(), &facet));
}

[[gnu::noinline]] uint64_t fill_stack_with_ones() {
  std::array<uint32_t, 1024> words{};
  words.fill(1);
  return hide_pointer(words.data())[0];
}

uint64_t leave_dead_facet(const CaseTask& /*task*/) {
  imbue_local_facet();
  return fill_stack_with_ones();  // The facet's reference count is now 1.
}

const int kWordIndex = std::ios::xalloc();

uint64_t increment_stream_word(const CaseTask& task) {
  const int index = std::ios::xalloc();
  const bool is_initial = index == kWordIndex + 1 && std::cout.iword(index)++ == 0 && std::cout.iword(40)++ == 0;
  task.suspend_if_enabled();
  return is_initial && std::cout.iword(index) == 1 && std::cout.iword(40) == 1 ? 1 : 0;
}

/// A table that is allocated after the first use of a stream, both in initializers, survives the next use.
template <void (*use_stream)()>
uint64_t sum_table_after_first_use(const CaseTask& /*task*/) {
  [[maybe_unused]] static const bool kIsUsed = (use_stream(), true);
  static const std::vector<uint32_t> kTable(4000, 1);
  use_stream();
  return std::accumulate(kTable.begin(), kTable.end(), uint64_t{0}) == kTable.size() ? 1 : 0;
}

void print_wide_line() { std::wcout << L"a line of wide characters\n" << std::flush; }

void set_allocated_word() { std::cout.iword(40) = 7; }

uint64_t sum_table_after_printing(const CaseTask& task) {
  [[maybe_unused]] static const bool kWasSynchronized = std::ios::sync_with_stdio(false);
  static const std::vector<uint32_t> kTable(4000, 1);
  std::cout << "the index of this task is " << task.index << '\n' << std::flush;
  return std::accumulate(kTable.begin(), kTable.end(), uint64_t{0}) == kTable.size() ? 1 : 0;
}

constexpr size_t kMappedBytes = 4096;

/// Reserves a range, commits its first page, and grows that to two.
uint8_t* map_counters() {
  void* reserved = ::mmap(nullptr, size_t{1} << 33U, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ::mprotect(reserved, kMappedBytes, PROT_READ | PROT_WRITE);
  *static_cast<uint8_t*>(reserved) = 7;
  return static_cast<uint8_t*>(::mremap(reserved, kMappedBytes, 2 * kMappedBytes, MREMAP_MAYMOVE));
}

uint8_t* const kMappedCounters = map_counters();

uint64_t change_mapped_memory(const CaseTask& task) {
  ::mprotect(kMappedCounters, 2 * kMappedBytes, PROT_READ | PROT_WRITE);
  const bool is_initial = kMappedCounters[0]++ == 7 && kMappedCounters[kMappedBytes]++ == 0;
  task.suspend_if_enabled();
  const bool is_kept = hide_pointer(kMappedCounters)[0] == 8;
  ::madvise(kMappedCounters, kMappedBytes, MADV_DONTNEED);
  return is_initial && is_kept && hide_pointer(kMappedCounters)[0] == 0 ? 1 : 0;
}

constexpr size_t kArenaBytes = size_t{512} << 20U;
void* const kArena =
    ::mmap(nullptr, kArenaBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);

uint64_t release_arena(const CaseTask& /*task*/) {
  auto* const bytes = static_cast<uint8_t*>(kArena);
  bytes[kArenaBytes - 1] = 1;
  ::madvise(kArena, kArenaBytes, MADV_DONTNEED);
  return hide_pointer(bytes)[kArenaBytes - 1] == 0 ? 1 : 0;
}

constexpr size_t kTableBytes = size_t{4} << 20U;

uint8_t* map_table() {
  void* table = ::mmap(nullptr, kTableBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return hide_pointer(static_cast<uint8_t*>(std::memset(table, 1, kTableBytes)));
}

uint64_t change_mapped_static_local(const CaseTask& task) {
  static uint8_t* const kTable = map_table();
  std::fprintf(stderr, "table at %p\n", static_cast<void*>(kTable));
  task.suspend_if_enabled();
  return kTable[0]++;
}

uint64_t use_scratch_mappings_in_initializer(const CaseTask& /*task*/) {
  static const bool kIsReserved = [] {
    for (int index = 0; index < 200; ++index) {
      ::munmap(map_table(), kTableBytes);
    }
    void* reserved = ::mmap(nullptr, size_t{1} << 37U, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    return reserved != MAP_FAILED && ::munmap(static_cast<char*>(reserved) + kTableBytes, kTableBytes) == 0;
  }();
  return kIsReserved ? 1 : 0;
}

const std::time_t kStartTime = 1'800'000'000;
const std::tm& kStartDate = *std::gmtime(&kStartTime);

uint64_t read_global_date(const CaseTask& /*task*/) {
  const bool is_initial = kStartDate.tm_year == 127;
  const std::time_t epoch = 0;
  return is_initial && std::gmtime(&epoch)->tm_year == 70 ? 1 : 0;
}

uint64_t leak_mapping(const CaseTask& /*task*/) { return *map_table(); }

[[maybe_unused]] const int kLoadMessageResult = std::fputs("loading the module\n", stderr);

uint64_t convert_dates(const CaseTask& task) {
  const std::time_t time = task.index;
  std::tm fields{};
  if (::gmtime_r(&time, &fields)->tm_min != time / 60 || std::mktime(&fields) != time) {
    return 0;
  }
  const char* text = std::ctime(&time);
  const std::string expected_text = text;
  std::tm* static_fields = std::gmtime(&time);
  task.suspend_if_enabled();
  return expected_text.starts_with("Thu Jan  1 00:") && text == expected_text && ::timegm(static_fields) == time ? 1
                                                                                                                 : 0;
}

uint64_t print_error(const CaseTask& /*task*/) {
  errno = ERANGE;
  std::perror("print_error");
  return 1;
}

struct Sample {
  std::optional<uint64_t> value;
  uint64_t counts[2];  // NOLINT(modernize-avoid-c-arrays)
};

void verify_unused_storage(neap::Read<Sample> sample) {
  uint64_t word = 0;
  std::memcpy(&word, sample.data(), sizeof(word));
  if (word != 0) {
    throw std::runtime_error("the storage of the empty optional is not zero");
  }
}

uint64_t store_empty_optional(const CaseTask& task) {
  const auto item = task.context.create_item<Sample>(1);
  Sample* const sample = task.context.write(item).data();
  sample->value = 1;
  hide_pointer(sample)->value.reset();
  task.context.spawn<verify_unused_storage>(item);
  return 1;
}

const CaseTable kCases = {
    {"arena", release_arena},
    {"mapped_static_local", change_mapped_static_local},
    {"leaked_mapping", leak_mapping},
    {"dates", convert_dates},
    {"global_date", read_global_date},
    {"scratch_mappings", use_scratch_mappings_in_initializer},
    {"perror", print_error},
    {"stream_settings", change_stream_settings},
    {"dead_facet", leave_dead_facet},
    {"stream_word", increment_stream_word},
    {"static_table", sum_table_after_printing},
    {"mapped_memory", change_mapped_memory},
    {"empty_optional", store_empty_optional},
    {"wide_table", sum_table_after_first_use<print_wide_line>},
    {"word_table", sum_table_after_first_use<set_allocated_word>},
};

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) { start_case<kCases>(context, arguments); }
