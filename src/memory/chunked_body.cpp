#include "memory/chunked_body.h"

#include <algorithm>

#include "base/assert.h"
#include "base/spill_allocator.h"

namespace neap {
namespace {

uint64_t compute_checksum(const ChunkId& chunk, const Buffer& data) {
  return derive_uid(chunk.version, chunk.index).low ^ hash_bytes(data.as_span()).low;
}

}  // namespace

ChunkedBody::ChunkedBody(const Uid& version, size_t size)
    : version_(version),
      size_(size),
      checksums_((size + kChunkBytes - 1) / kChunkBytes),
      missing_count_(checksums_.size()) {}

ChunkedBody::ChunkedBody(const Uid& version, Buffer complete_body) : ChunkedBody(version, complete_body.size()) {
  buffer_ = std::move(complete_body);
  missing_count_ = 0;
}

ChunkData ChunkedBody::read_chunk(uint32_t index) {
  NEAP_ASSERT(has_chunk(index));
  const ChunkId chunk{version_, index};
  Buffer data = buffer_.get_slice(index * kChunkBytes, get_chunk_size(index));
  std::optional<uint64_t>& checksum = checksums_[index];
  if (!checksum) {
    count_buffer_read(data.size());
    checksum = compute_checksum(chunk, data);
  }
  return {chunk, *checksum, std::move(data)};
}

bool ChunkedBody::add_chunk(const ChunkData& chunk) {
  const uint32_t index = chunk.chunk.index;
  NEAP_ASSERT(!has_chunk(index));
  if (index >= get_chunk_count() || chunk.data.size() != get_chunk_size(index) ||
      chunk.checksum != compute_checksum(chunk.chunk, chunk.data)) {
    return false;
  }
  if (get_chunk_count() == 1) {
    buffer_ = chunk.data;
  } else {
    if (buffer_.empty()) {
      buffer_ = Buffer::allocate(size_);
    }
    std::copy_n(chunk.data.data(), chunk.data.size(), buffer_.get_mutable_data() + index * kChunkBytes);
  }
  checksums_[index] = chunk.checksum;
  --missing_count_;
  return true;
}

}  // namespace neap
