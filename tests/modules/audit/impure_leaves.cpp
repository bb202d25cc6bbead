// Independent tasks of about a millisecond, whose outputs depend on what they must not.
// Arguments: "address" for one bit of an address, or "heap" for whether uninitialized memory is zero; the task count.
#include <neap/neap.h>

#include <memory>

namespace {

void run_leaf(neap::Context& context, bool uses_address, unsigned index) {
  volatile uint64_t state = index;
  for (int step = 0; step < 500'000; ++step) {
    state = state * 3 + 1;
  }
  const std::unique_ptr<volatile uint64_t[]> words(new uint64_t[64]);
  const bool bit = uses_address ? (reinterpret_cast<uintptr_t>(&state) >> (24U + index % 8)) % 2 == 0 : words[40] == 0;
  words[40] = index % 2;
  context.emit_text(index, bit ? "1" : "0");
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const bool uses_address = arguments.get<std::string>(0) == "address";
  for (auto index = arguments.get<unsigned>(1); index > 0; --index) {
    context.spawn<run_leaf>(uses_address, index);
  }
}
