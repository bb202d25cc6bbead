// Runs the plan of racy_plan.h. Argument: seed.
#include <neap/neap.h>

#include "racy_plan.h"

using racy_plan::Mode;

namespace {

void run_chain(neap::Context& context, neap::Slot<uint64_t> result, neap::Item<uint64_t> item,
               racy_plan::Access access) {
  if (access.delay_depth-- > 0) {
    return context.spawn<run_chain>(result, item, access);
  }
  uint64_t observed = 0;
  if (access.mode == Mode::kRead) {
    observed = context.read(item)[0];
  } else if (access.mode == Mode::kWrite) {
    observed = std::exchange(context.write(item)[0], access.operand);
  } else if (access.mode == Mode::kAccumulate) {
    context.accumulate(item, 0, access.operand);
  } else {
    context.write_range(item, 0, access.operand);
  }
  context.send(result, observed);
}

void print_results(neap::Context& context, neap::Read<uint64_t> item, neap::Tokens<uint64_t> results) {
  for (const uint64_t result : results) {
    context.print(result, " ");
  }
  context.print(item[0]);
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto item = context.create_item<uint64_t>(1);
  const std::vector<racy_plan::Access> accesses = racy_plan::list_accesses(arguments.get<uint64_t>(0));
  const auto results = context.create_frame<print_results>(item, neap::SlotCount(accesses.size()));
  for (size_t index = 0; index < accesses.size(); ++index) {
    context.spawn<run_chain>(results[index], item, accesses[index]);
  }
}
