#include "task/chunk_hashes.h"

#include <gmock/gmock.h>

namespace neap {
namespace {

Buffer make_body() {
  Buffer body = Buffer::allocate(10 * kChecksumChunkBytes + 100);
  for (size_t index = 0; index < body.size(); ++index) {
    body.get_mutable_data()[index] = static_cast<std::byte>(index % 251);
  }
  return body;
}

TEST(ChunkHashes, ReleasedChunksGiveTheChecksumsOfAWholePass) {
  const Buffer body = make_body();
  ChunkHashes hashes;
  hashes.add_body(body.as_span());
  hashes.release_bytes(body.as_span().subspan(kChecksumChunkBytes + 5, 4 * kChecksumChunkBytes));
  for (const size_t size : {body.size(), 3 * kChecksumChunkBytes + 9, size_t{9}}) {
    Buffer actual = body.get_slice(0, size);
    Buffer expected = Buffer::borrow_from(actual.as_span());
    hashes.add_checksums(actual);
    expected.add_checksums();
    EXPECT_TRUE(std::ranges::equal(actual.get_checksums(), expected.get_checksums())) << size;
  }
}

TEST(ChunkHashes, DetectsDamageInReleasedAndOtherChunks) {
  for (size_t chunk_index = 0; chunk_index <= 10; ++chunk_index) {
    Buffer body = make_body();
    body.add_checksums();
    body.get_mutable_data()[chunk_index * kChecksumChunkBytes + 50] ^= std::byte{4};
    ChunkHashes hashes;
    hashes.add_body(body.as_span());
    hashes.release_bytes(body.as_span().first(5 * kChecksumChunkBytes));
    EXPECT_FALSE(hashes.is_range_intact(body, 0, body.size())) << chunk_index;
    EXPECT_TRUE(hashes.is_range_intact(body, 0, chunk_index * kChecksumChunkBytes)) << chunk_index;
  }
}

}  // namespace
}  // namespace neap
