#include <gtest/gtest.h>

#include "base/codec.h"

namespace neap {
namespace {

constexpr size_t kChunk = kChecksumChunkBytes;

Buffer make_value(size_t size) { return Buffer::copy_from(std::string(size, 'v')).clone_storage(); }
void flip_byte(Buffer value, size_t offset) { value.get_mutable_data()[offset] ^= std::byte{1}; }

TEST(BufferChecksums, RangeVerifiesOnlyItsChunks) {
  const Buffer value = make_value(3 * kChunk + 1);
  EXPECT_TRUE(value.is_intact());
  flip_byte(value, kChunk);
  EXPECT_TRUE(value.is_range_intact(0, kChunk));
  EXPECT_FALSE(value.is_range_intact(0, kChunk + 1));
  EXPECT_FALSE(value.is_range_intact(2 * kChunk - 1, 2 * kChunk));
  EXPECT_TRUE(value.is_range_intact(2 * kChunk, SIZE_MAX));
  flip_byte(value, 3 * kChunk);
  EXPECT_FALSE(value.is_range_intact(2 * kChunk, SIZE_MAX));
}

TEST(BufferChecksums, SlicesJoinsAndClonesOfADamagedValueAreDamaged) {
  for (const size_t split_offset : {kChunk, kChunk + 5}) {
    for (const bool is_intact : {true, false}) {
      const Buffer value = make_value(3 * kChunk);
      if (!is_intact) {
        flip_byte(value, value.size() - 1);
      }
      const Buffer head = value.get_slice(0, split_offset);
      const Buffer tail = value.get_slice(split_offset, value.size() - split_offset);
      EXPECT_TRUE(head.is_intact());
      EXPECT_EQ(tail.is_intact(), is_intact);
      EXPECT_EQ(tail.clone_storage().is_intact(), is_intact);
      EXPECT_EQ(Buffer::join_parts(std::array{head, tail}).is_intact(), is_intact);
      EXPECT_EQ(Buffer::join_parts(std::array{tail, head}).is_intact(), is_intact);
    }
  }
}

TEST(BufferChecksums, DamageShowsThroughNestedEncodings) {
  for (const size_t size : {size_t{1}, kMinAttachmentBytes - 1, kMinAttachmentBytes}) {
    const Buffer value = make_value(size);
    EXPECT_TRUE(encode(encode(value)).is_intact());
    flip_byte(value, size - 1);
    const Message message = encode(encode(value));
    EXPECT_FALSE(message.is_intact());
    EXPECT_FALSE(decode<Buffer>(decode<Message>(message)).is_intact());
  }
}

}  // namespace
}  // namespace neap
