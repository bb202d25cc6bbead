// Endless chains of short tasks, in a module whose initializer takes seconds.
#include <neap/neap.h>

namespace {

uint64_t hash_repeatedly(uint64_t value, uint64_t iteration_count) {
  for (uint64_t index = 0; index < iteration_count; ++index) {
    value = (value ^ value >> 31U) * 0x9E3779B97F4A7C15 + index;
  }
  return value;
}

const uint64_t kSeed = hash_repeatedly(1, 2'000'000'000);

void extend_chain(neap::Context& context, uint64_t value) {
  context.spawn<extend_chain>(hash_repeatedly(value + kSeed, 5'000'000));
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  for (uint64_t chain = 0; chain < 32; ++chain) {
    context.spawn<extend_chain>(chain);
  }
}
