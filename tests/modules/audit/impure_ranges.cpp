// One impure task, which reads a short range from each row of an item of 16 MiB.
#include <neap/neap.h>

namespace {

constexpr size_t kRowCount = 32;
constexpr size_t kRowLength = size_t{1} << 16U;

void sum_ranges(neap::Context& context, std::vector<neap::Read<uint64_t>> ranges) {
  auto sum = reinterpret_cast<uintptr_t>(&ranges);
  for (const neap::Read<uint64_t>& range : ranges) {
    sum += range[0];
  }
  context.print(sum, "\n");
}

}  // namespace

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const auto table = context.create_item<uint64_t>(kRowCount * kRowLength);
  std::vector<neap::ItemRange<uint64_t>> ranges;
  for (size_t row = 0; row < kRowCount; ++row) {
    ranges.push_back(table.get_range(row * kRowLength, row * kRowLength + 1));
  }
  context.spawn<sum_ranges>(ranges);
}
