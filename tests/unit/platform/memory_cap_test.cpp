#include "platform/real/memory_cap.h"

#include <gtest/gtest.h>

#include "platform/real/process_memory.h"

namespace neap {
namespace {

TEST(MemoryCap, ColdBuffersSpillFirstAndCauseNoPressure) {
  constexpr size_t kBufferBytes = size_t{1} << 20U;
  const size_t cap_bytes = (size_t{4} << 30U) + 4 * read_resident_memory().get_total_bytes();
  RealEventLoop loop;
  SharedArena arena(create_memory_file("test-arena", cap_bytes), cap_bytes);
  MemoryCap cap(loop, arena, testing::TempDir(), cap_bytes);
  while (cap.get_usage().resident_bytes == 0) {
    std::this_thread::yield();  // Until the first sample.
  }
  EXPECT_FALSE(cap.allocate_spilled_buffer(kBufferBytes, BufferUse::kCold));

  // Untouched blocks count as used, but take no memory.
  const auto first_block = arena.allocate_buffer(cap.get_usage().available_bytes - 256 * kBufferBytes);
  EXPECT_FALSE(cap.allocate_spilled_buffer(kBufferBytes, BufferUse::kHot));
  const auto cold_buffer = cap.allocate_spilled_buffer(kBufferBytes, BufferUse::kCold);
  EXPECT_EQ(cap.get_usage().spilled_bytes, kBufferBytes);
  EXPECT_FALSE(cap.is_under_pressure());

  const auto second_block = arena.allocate_buffer(512 * kBufferBytes);
  EXPECT_TRUE(cap.allocate_spilled_buffer(kBufferBytes, BufferUse::kHot));
  EXPECT_TRUE(cap.is_under_pressure());
}

}  // namespace
}  // namespace neap
