// Chains of tasks, each of which checks the value that the previous one has computed.
// Arguments: the reaction to a wrong value ("throw" or "deadlock"), chain count, step count.
#include <neap/neap.h>

namespace {

struct Chain {
  neap::Slot<uint64_t> result;
  uint64_t step_count;
  bool throws_error;
};

uint64_t compute_square(uint64_t number) { return number * number; }

void start_step(neap::Context& context, const Chain& chain, uint64_t step);

void check_square(neap::Context& context, const Chain& chain, uint64_t step, uint64_t square) {
  if (square == step * step) {
    step == chain.step_count ? context.send(chain.result, square) : start_step(context, chain, step + 1);
  } else if (chain.throws_error) {
    throw std::runtime_error("the square is wrong");
  }
}

void start_step(neap::Context& context, const Chain& chain, uint64_t step) {
  context.spawn<compute_square>(context.create_frame<check_square>(chain, step), step);
}

void print_squares(neap::Context& context, neap::Tokens<uint64_t> squares) {
  for (const uint64_t square : squares) {
    context.print(square, " ");
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto chain_count = arguments.get<uint64_t>(1);
  const auto slots = context.create_frame<print_squares>(neap::SlotCount(chain_count));
  for (uint64_t index = 0; index < chain_count; ++index) {
    start_step(context, {slots[index], arguments.get<uint64_t>(2), arguments.get<std::string>(0) == "throw"}, 1);
  }
}
