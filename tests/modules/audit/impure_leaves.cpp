// Independent tasks of about a millisecond, whose outputs depend on what they must not.
// Arguments: "address" for one bit of an address, or "heap" or "deep_stack" for whether uninitialized memory there is
// zero; the task count.
#include <neap/neap.h>

#include <memory>

namespace {

[[gnu::noinline]] bool exchange_deep_stack_word(uint64_t value) {
  std::array<volatile uint64_t, 100'000> words;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  asm volatile("" : : "r"(words.data()) : "memory");
  const bool was_zero = words[0] == 0;
  words[0] = value;
  return was_zero;
}

void run_leaf(neap::Context& context, std::string_view source, unsigned index) {
  volatile uint64_t state = index;
  for (int step = 0; step < 500'000; ++step) {
    state = state * 3 + 1;
  }
  const std::unique_ptr<volatile uint64_t[]> words(new uint64_t[64]);
  const bool bit = source == "address" ? (reinterpret_cast<uintptr_t>(&state) >> (24U + index % 8)) % 2 == 0
                   : source == "heap"  ? words[40] == 0
                                       : exchange_deep_stack_word(index % 2);
  words[40] = index % 2;
  context.emit_text(index, bit ? "1" : "0");
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  for (auto index = arguments.get<unsigned>(1); index > 0; --index) {
    context.spawn<run_leaf>(arguments.get(0), index);
  }
}
