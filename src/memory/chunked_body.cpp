#include "memory/chunked_body.h"

#include <algorithm>

#include "base/assert.h"

namespace neap {
namespace {

/// A body up to this size is joined in one step once it is complete, which copies nothing if its chunks share their
/// storage, as between simulated sites. A larger one is copied chunk by chunk, so that it is never held twice.
constexpr size_t kMaxJoinedBytes = size_t{5} << 20U;

/// Binds the checksums of `data` to their position in one body.
uint64_t compute_checksum(const ChunkId& chunk, const Buffer& data) {
  return extend_checksum(derive_uid(chunk.version, chunk.index).low, std::as_bytes(data.get_checksums()));
}

}  // namespace

ChunkedBody::ChunkedBody(const Uid& version, size_t size)
    : version_(version), size_(size), chunks_((size + kChunkBytes - 1) / kChunkBytes), missing_count_(chunks_.size()) {}

ChunkedBody::ChunkedBody(const Uid& version, Buffer complete_body) : ChunkedBody(version, complete_body.size()) {
  buffer_ = std::move(complete_body);
  missing_count_ = 0;
}

ChunkData ChunkedBody::read_chunk(uint32_t index) {
  NEAP_ASSERT(has_chunk(index));
  const ChunkId chunk{version_, index};
  Buffer& data = chunks_[index];
  if (data.empty()) {
    data = buffer_.get_slice(index * kChunkBytes, get_chunk_size(index));
    data.add_checksums();
  }
  return {chunk, compute_checksum(chunk, data), data};
}

bool ChunkedBody::add_chunk(const ChunkData& chunk) {
  const uint32_t index = chunk.chunk.index;
  NEAP_ASSERT(!has_chunk(index));
  // The network has verified the bytes against the checksums of `chunk.data`.
  if (index >= get_chunk_count() || chunk.data.size() != get_chunk_size(index) ||
      chunk.checksum != compute_checksum(chunk.chunk, chunk.data)) {
    return false;
  }
  if (size_ <= kMaxJoinedBytes) {
    chunks_[index] = chunk.data;
  } else {
    if (buffer_.empty()) {
      buffer_ = Buffer::allocate(size_);
    }
    chunks_[index] = buffer_.get_slice(index * kChunkBytes, chunk.data.size());
    std::copy_n(chunk.data.data(), chunk.data.size(), chunks_[index].get_mutable_data());
    chunks_[index].set_checksums(chunk.data.get_checksums());
  }
  if (--missing_count_ == 0) {
    buffer_ = Buffer::join_parts(chunks_);
    std::ranges::fill(chunks_, Buffer());
  }
  return true;
}

}  // namespace neap
