#include <gtest/gtest.h>

#include "memory/delta_set.h"

namespace neap {
namespace {

TEST(DeltaSet, MergeOfADamagedBodyOrDeltaIsDamaged) {
  for (const AccessMode mode : {AccessMode::kWriteRange, AccessMode::kMaxFloat64}) {
    for (size_t damaged_index = 0; damaged_index <= 4; ++damaged_index) {
      std::vector<Buffer> values;
      for (const size_t size : {100'000, 1024, 8, 8}) {
        values.push_back(Buffer::copy_from(std::string(size, 'v')).clone_storage());
      }
      if (damaged_index < values.size()) {
        *values[damaged_index].get_mutable_data() = std::byte{0};
      }
      DeltaSet remote_deltas;
      remote_deltas.add_delta({{}, mode, 512, values[1]}, {.depth = 1});
      remote_deltas.add_delta({{}, mode, 520, values[2]}, {.depth = 2});
      DeltaSet deltas;
      deltas.add_delta({{}, mode, 70'000, values[3]}, {.depth = 3});
      EXPECT_FALSE(deltas.merge_set(decode<DeltaSet>(encode(remote_deltas)), mode));
      EXPECT_EQ(deltas.apply_to(values[0], mode).is_intact(), damaged_index == values.size()) << damaged_index;
    }
  }
}

}  // namespace
}  // namespace neap
