// Tasks that each declare all of the inputs "0", "1" and so on. Arguments: task count, input count.
// Outputs the sum of one byte from each input for each task.
#include <neap/neap.h>

#include <numeric>

namespace {

uint64_t scan_inputs(uint64_t task_index, const std::vector<neap::Read<uint8_t>>& inputs) {
  uint64_t sum = 0;
  for (const neap::Read<uint8_t>& input : inputs) {
    sum += input[task_index * 100'003 % input.size()];
  }
  return sum;
}

void print_sum(neap::Context& context, neap::Tokens<uint64_t> terms) {
  context.print(std::accumulate(terms.begin(), terms.end(), uint64_t{0}));
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  std::vector<neap::Item<uint8_t>> inputs(arguments.get<size_t>(1));
  for (size_t index = 0; index < inputs.size(); ++index) {
    inputs[index] = context.get_input<uint8_t>(std::to_string(index));
  }
  const auto slots = context.create_frame<print_sum>(neap::SlotCount(arguments.get<size_t>(0)));
  for (uint64_t index = 0; index < slots.size(); ++index) {
    context.spawn<scan_inputs>(slots[index], index, inputs);
  }
}
