// Independent chains of tasks. Each step emits a long value and a short one under the key {step, chain}, so the keys of
// all sites interleave. Arguments: chain count, step count, bytes of a long value, and optionally the steps of a
// further chain with no output.
#include <neap/neap.h>

namespace {

void run_step(neap::Context& context, uint64_t chain, uint64_t step, uint64_t step_count, uint64_t value_bytes) {
  std::string value(value_bytes, '\0');
  for (uint64_t index = 0; index < value_bytes; ++index) {
    value[index] = static_cast<char>(index % 251 + 7 * chain + 3 * step);
  }
  context.emit_value({step, chain}, value);
  context.emit_text({step, chain}, "end");
  if (step + 1 < step_count) {
    context.spawn<run_step>(chain, step + 1, step_count, value_bytes);
  }
}

void run_silent_step(neap::Context& context, uint64_t remaining_count) {
  if (remaining_count > 0) {
    context.spawn<run_silent_step>(remaining_count - 1);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  if (const uint64_t step_count = arguments.get(3, uint64_t{0}); step_count > 0) {
    context.spawn<run_silent_step>(step_count);
  }
  for (uint64_t chain = 0; chain < arguments.get<uint64_t>(0); ++chain) {
    context.spawn<run_step>(chain, uint64_t{0}, arguments.get<uint64_t>(1), arguments.get<uint64_t>(2));
  }
}
