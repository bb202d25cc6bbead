#include "replication/value_parts.h"

#include <gtest/gtest.h>

namespace neap {
namespace {

constexpr PartedValue kValue{{1, 2}, 6};

TEST(PartAssembler, PartsInAnyOrderJoinWithoutACopy) {
  PartAssembler assembler;
  const Buffer second = assembler.place_part({kValue, 2, Buffer::copy_from("cdef")});
  const Buffer first = assembler.place_part({kValue, 0, Buffer::copy_from("ab")});
  EXPECT_EQ(assembler.place_part({kValue, 0, Buffer::copy_from("ab")}).data(), first.data());
  const Buffer joined = Buffer::join_parts(std::vector{first, second});
  EXPECT_EQ(joined.as_string_view(), "abcdef");
  EXPECT_EQ(joined.data(), first.data());
  EXPECT_EQ(Buffer::join_parts(std::vector{second, first}).as_string_view(), "cdefab");
}

TEST(PartAssembler, AConflictingPartChangesNoPlacedBytes) {
  PartAssembler assembler;
  const Buffer placed = assembler.place_part({kValue, 2, Buffer::copy_from("cd")});
  for (const uint64_t offset : {1, 2, 3}) {
    EXPECT_EQ(assembler.place_part({kValue, offset, Buffer::copy_from("xy")}).as_string_view(), "xy");
  }
  EXPECT_EQ(placed.as_string_view(), "cd");
}

}  // namespace
}  // namespace neap
