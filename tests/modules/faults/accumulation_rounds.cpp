// In each round, sibling tasks read one array and accumulate into random ranges of the other. Each returns the checksum
// of its delta, and the program fails unless the array's checksum has grown by their sum.
// Arguments: seed, round count, task count, and the name of an Irregularity of every eleventh task.
#include <neap/neap.h>

#include <numeric>

#include "random_plan.h"

using random_plan::mix_hash;

namespace {

constexpr size_t kElementCount = 1000;

enum class Irregularity : uint64_t { kNone, kUndeclaredRead, kWrite, kThrow, kReadRace, kRangeRace };
constexpr std::array<std::string_view, 6> kIrregularityNames{"none",  "undeclared_read", "write",
                                                             "throw", "read_race",       "range_race"};

struct Program {
  random_plan::Plan plan;
  Irregularity irregularity;
  neap::Collection<uint64_t> arrays;  ///< The third one is used by irregular tasks only.
};

uint64_t compute_linear_checksum(size_t offset, std::span<const uint64_t> values) {
  return std::accumulate(values.begin(), values.end(), uint64_t{0},
                         [&offset](uint64_t sum, uint64_t value) { return sum + value * mix_hash(0, offset++); });
}

uint64_t add_range(neap::Context& context, const Program& program, uint32_t task, neap::Read<uint64_t> source,
                   neap::Accumulate<uint64_t> target) {
  uint64_t hash = mix_hash(program.plan.seed + task, source[task % kElementCount]);
  const Irregularity irregularity = task % 11 == 10 ? program.irregularity : Irregularity::kNone;
  if (irregularity == Irregularity::kUndeclaredRead) {
    hash += context.read(program.arrays[2])[0];
  } else if (irregularity == Irregularity::kWrite) {
    context.free(context.create_item<uint64_t>(1));
  } else if (irregularity == Irregularity::kThrow) {
    throw std::runtime_error("an irregular task fails");
  } else if (irregularity == Irregularity::kRangeRace && task > 20) {
    context.write_range(program.arrays[2], 0, hash);
  }
  const size_t offset = hash % kElementCount;
  const std::vector<uint64_t> delta(1 + (hash >> 32U) % (kElementCount - offset), hash);
  target.apply(offset, delta);
  return compute_linear_checksum(offset, delta);
}

void start_round(neap::Context& context, const Program& program, uint32_t round, uint64_t earlier_checksum,
                 neap::Tokens<uint64_t> delta_checksums) {
  const neap::Item<uint64_t> source = program.arrays[round % 2];
  const neap::Item<uint64_t> target = program.arrays[1 - round % 2];
  const uint64_t checksum = compute_linear_checksum(0, context.read(source));
  if (checksum != std::accumulate(delta_checksums.begin(), delta_checksums.end(), earlier_checksum)) {
    throw std::runtime_error("the array is not the sum of its deltas");
  }
  if (round == program.plan.round_count) {
    return context.print(checksum + context.read(program.arrays[2])[0]);
  }
  const auto slots = context.create_frame<start_round>(
      program, round + 1, compute_linear_checksum(0, context.read(target)), neap::SlotCount(program.plan.task_count));
  for (uint32_t task = 0; task < program.plan.task_count; ++task) {
    const bool reads_target = program.irregularity == Irregularity::kReadRace && task == program.plan.seed;
    context.spawn<add_range>(slots[task], program, task, reads_target ? target : source, target);
  }
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const auto irregularity =
      std::ranges::find(kIrregularityNames, arguments.get<std::string>(3)) - kIrregularityNames.begin();
  const Program program{{arguments.get<uint64_t>(0), arguments.get<uint32_t>(1), arguments.get<uint32_t>(2)},
                        static_cast<Irregularity>(irregularity),
                        context.create_collection<uint64_t>()};
  for (uint64_t index = 0; index < 3; ++index) {
    context.replace(program.arrays[index], kElementCount);
  }
  context.send(context.create_frame<start_round>(program, 0U, uint64_t{0}, neap::SlotCount(1))[0], uint64_t{0});
}
