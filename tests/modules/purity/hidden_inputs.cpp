// Each case returns something other than a function of its task's inputs.
#include <elf.h>
#include <linux/futex.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <unistd.h>

#include <memory>

#include "case_program.h"

namespace {

void write_all_but_last(neap::Rewrite<uint64_t> item) {
  std::ranges::fill(item.allocate_uninitialized_elements(100).first(99), 0);
}

const CaseTable kCases = {
    {"heap",
     [](const CaseTask&) {
       return hide_pointer(std::make_unique_for_overwrite<uint64_t[]>(100).get())[50];
     }},  // NOLINT
    {"grown_heap",
     [](const CaseTask&) {
       const std::unique_ptr<void, void (*)(void*)> block(std::realloc(std::calloc(1, 8), 800'000), std::free);
       return static_cast<uint64_t*>(hide_pointer(block.get()))[90'000];
     }},
    {"stack",
     [](const CaseTask&) {
       std::array<uint64_t, 10'000> words;  // NOLINT(cppcoreguidelines-pro-type-member-init)
       return hide_pointer(words.data())[0];
     }},
    {"deep_stack",
     [](const CaseTask&) {
       std::array<uint64_t, 900'000> words;  // NOLINT(cppcoreguidelines-pro-type-member-init)
       return hide_pointer(words.data())[0];
     }},
    {"item",
     [](const CaseTask& task) -> uint64_t {
       task.context.spawn<write_all_but_last>(task.items[task.index]);
       return 0;
     }},
    {"heap_address", [](const CaseTask&) { return std::hash<std::unique_ptr<int>>()(std::make_unique<int>()); }},
    {"stack_address", [](const CaseTask& task) { return reinterpret_cast<uint64_t>(&task) % 4096; }},
    {"code_address", [](const CaseTask&) { return reinterpret_cast<uint64_t>(&add_results); }},
    {"address_order",
     [](const CaseTask&) {
       std::map<std::unique_ptr<int>, uint64_t> indexes;
       while (indexes.size() < 100) {
         indexes.emplace(std::make_unique<int>(), indexes.size());
       }
       uint64_t hash = 0;
       for (const auto& [pointer, index] : indexes) {
         hash = 31 * hash + index;
       }
       return hash;
     }},
    {"system_information",
     [](const CaseTask&) -> uint64_t {
       struct sysinfo information {};
       ::sysinfo(&information);
       return information.uptime + information.procs + information.totalram - information.freeram;
     }},
    {"process_id", [](const CaseTask&) -> uint64_t { return ::getpid() + ::syscall(SYS_gettid); }},
    {"cache_size", [](const CaseTask&) -> uint64_t { return ::sysconf(_SC_LEVEL2_CACHE_SIZE); }},
    {"auxiliary_random",
     [](const CaseTask&) {
       // The auxiliary vector follows the environment, which has only TZ.
       const auto* entry = reinterpret_cast<const Elf64_auxv_t*>(environ + 2);
       while (entry->a_type != AT_RANDOM) {
         ++entry;
       }
       std::array<uint64_t, 2> words{};
       std::memcpy(words.data(), reinterpret_cast<void*>(entry->a_un.a_val), sizeof words);
       return words[0] | words[1];
     }},
    {"absolute_timeout",
     [](const CaseTask&) -> uint64_t {
       uint32_t word = 0;
       const timespec deadline{1, 0};
       return ::syscall(SYS_futex, &word, FUTEX_WAIT_BITSET, 0, &deadline, nullptr, FUTEX_BITSET_MATCH_ANY);
     }},
};

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) { start_case<kCases>(context, arguments); }
