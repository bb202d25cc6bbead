// Independent chains of tasks that each rewrite an item, followed by one chain without items. Step N reads the input
// named N * input count / step count, and every 16th step has an output.
// Arguments: chain count, step count, words of an item, input count, steps of the last chain, and iterations of a delay
// loop in each step, which does not affect the output.
#include <neap/neap.h>

#include <numeric>

namespace {

struct Chain {
  neap::Item<uint64_t> item;
  neap::Slot<uint64_t> result;
  uint64_t index;
  uint64_t step_count;
  uint64_t input_count;
  uint64_t delay_count;
};

uint64_t mix_bits(uint64_t hash, uint64_t value) { return ((hash + value) ^ (hash >> 29U)) * 0x9e3779b97f4a7c15ULL; }

void run_step(neap::Context& context, const Chain& chain, uint64_t step, neap::Write<uint64_t> words) {
  uint64_t hash = std::accumulate(words.begin(), words.end(), step, mix_bits);
  if (chain.input_count > 0) {
    const auto input =
        context.read(context.get_input<uint8_t>(std::to_string(step * chain.input_count / chain.step_count)));
    hash = mix_bits(hash, input[step % input.size()]);
  }
  uint64_t delay = hash;
  for (uint64_t index = 0; index < chain.delay_count; ++index) {
    delay = mix_bits(delay, index);
  }
  [[maybe_unused]] const volatile uint64_t delay_result = delay;
  std::iota(words.begin(), words.end(), hash);
  if (step % 16 == 0) {
    context.emit_text(chain.index * chain.step_count + step, hash % 1000, " ");
  }
  if (step + 1 < chain.step_count) {
    context.spawn<run_step>(chain, step + 1, chain.item);
  } else {
    context.free(chain.item);
    context.send(chain.result, hash);
  }
}

void run_last_step(neap::Context& context, uint64_t remaining_count, uint64_t hash) {
  if (remaining_count == 0) {
    context.print(hash, "\n");
  } else {
    context.spawn<run_last_step>(remaining_count - 1, mix_bits(hash, remaining_count));
  }
}

void join_chains(neap::Context& context, uint64_t last_step_count, neap::Tokens<uint64_t> hashes) {
  context.spawn<run_last_step>(last_step_count, std::accumulate(hashes.begin(), hashes.end(), uint64_t{0}, mix_bits));
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto results =
      context.create_frame<join_chains>(arguments.get<uint64_t>(4), neap::SlotCount(arguments.get<size_t>(0)));
  for (uint64_t index = 0; index < results.size(); ++index) {
    const Chain chain{context.create_item(std::vector<uint64_t>(arguments.get<size_t>(2), index)),
                      results[index],
                      index,
                      arguments.get<uint64_t>(1),
                      arguments.get<uint64_t>(3),
                      arguments.get(5, uint64_t{0})};
    context.spawn<run_step>(chain, uint64_t{0}, chain.item);
  }
}
