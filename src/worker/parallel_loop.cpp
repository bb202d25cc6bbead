#include "worker/parallel_loop.h"

#include "worker/running_call.h"

namespace neap {
namespace {

struct FixedRange : abi::PartRange {
  uint32_t next_part = 0;
  uint32_t end_part = 0;
};

bool claim_fixed_part(abi::PartRange* host_range) {
  auto& range = static_cast<FixedRange&>(*host_range);
  const bool has_part = range.next_part < range.end_part;
  range.next_part += has_part ? 1 : 0;
  return has_part;
}

void run_parts(const abi::ParallelLoop& loop, uint32_t begin_part, uint32_t end_part) {
  // The module may return before its range has ended.
  for (FixedRange range{{0, claim_fixed_part}, begin_part, end_part}; range.next_part < end_part;) {
    range.first_part = range.next_part++;
    loop.run_range(loop.closure, &range);
  }
}

}  // namespace

void run_parallel_loop(abi::Task* /*task*/, const abi::ParallelLoop* loop) {
  const Perturbation perturbation = running_call.perturbation;
  if (perturbation == Perturbation::kLargeNumbers || perturbation == Perturbation::kNans) {
    const uint32_t length = perturbation == Perturbation::kNans ? loop->part_count / 3 + 1 : 1;
    for (uint32_t end_part = loop->part_count; end_part > 0; end_part -= std::min(length, end_part)) {
      run_parts(*loop, end_part - std::min(length, end_part), end_part);
    }
  } else if (running_call.loop_runner != nullptr && loop->part_count / 2 >= std::max(loop->min_range_length, 1U)) {
    running_call.loop_runner->run_loop(*loop);
  } else {
    run_parts(*loop, 0, loop->part_count);
  }
}

}  // namespace neap
