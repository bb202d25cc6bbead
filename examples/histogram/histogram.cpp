// A histogram of exponentially distributed samples, which tasks on all sites accumulate into shared items.
// Usage: neap run histogram.so -- [task_count] [samples_per_task]
#include <neap/neap.h>

#include <cmath>
#include <numeric>
#include <random>

constexpr size_t kBinCount = 10;

neap::Done count_samples(unsigned seed, unsigned sample_count, neap::Accumulate<uint64_t> bins,
                         neap::Accumulate<neap::RealSum> total) {
  std::mt19937_64 generator(seed);
  std::array<uint64_t, kBinCount> counts{};
  double sum = 0;
  for (unsigned i = 0; i < sample_count; ++i) {
    const double sample = -std::log(1 - static_cast<double>(generator() >> 11) * 0x1p-53);
    ++counts[std::min(static_cast<size_t>(sample), kBinCount - 1)];
    sum += sample;
  }
  bins.apply(0, counts);
  total.apply(0, sum);
  return {};
}

void print_histogram(neap::Context& context, neap::Read<uint64_t> bins, neap::Read<neap::RealSum> total,
                     neap::Tokens<neap::Done> /*finished_tasks*/) {
  for (size_t bin = 0; bin < bins.size(); ++bin) {
    context.print("bin ", bin, ": ", bins[bin], "\n");
  }
  context.print("samples: ", std::reduce(bins.begin(), bins.end()), "\nsum: ", total[0].to_double(), "\n");
}

void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  const unsigned task_count = arguments.get(0, 64U);
  const auto bins = context.create_item<uint64_t>(kBinCount);
  const auto total = context.create_item<neap::RealSum>(1);
  const auto finished = context.create_frame<print_histogram>(bins, total, neap::SlotCount(task_count));
  for (unsigned task = 0; task < task_count; ++task) {
    context.spawn<count_samples>(finished[task], task, arguments.get(1, 100'000U), bins, total);
  }
}
