#include "task/chunk_hashes.h"

#include <algorithm>
#include <atomic>

#include "base/hash.h"

namespace neap {
namespace {

/// A smaller body is still in the cache when its task ends.
constexpr size_t kMinBodyBytes = 4 * kChecksumChunkBytes;
/// Keeps the searches short in a task with thousands of items.
constexpr size_t kMaxBodyCount = 64;

uint64_t hash_chunk(std::span<const std::byte> bytes, size_t chunk_index) {
  const auto rest = bytes.subspan(chunk_index * kChecksumChunkBytes);
  return extend_checksum(0, rest.first(std::min(rest.size(), kChecksumChunkBytes)));
}

}  // namespace

void ChunkHashes::add_body(std::span<const std::byte> body) {
  if (body.size() >= kMinBodyBytes && bodies_.size() < kMaxBodyCount &&
      find_body(Buffer::borrow_from(body)) == nullptr) {
    bodies_.push_back({body, std::vector<uint64_t>(body.size() / kChecksumChunkBytes)});
  }
}

void ChunkHashes::release_bytes(std::span<const std::byte> bytes) {
  for (Body& body : bodies_) {
    const size_t offset = reinterpret_cast<uintptr_t>(bytes.data()) - reinterpret_cast<uintptr_t>(body.bytes.data());
    if (offset >= body.bytes.size()) {
      continue;
    }
    const size_t end_index = (offset + std::min(bytes.size(), body.bytes.size() - offset)) / kChecksumChunkBytes;
    size_t index = end_index;
    while (index > count_checksum_chunks(offset) && std::atomic_ref(body.checksums[index - 1]) == 0) {
      --index;
    }
    for (; index < end_index; ++index) {
      std::atomic_ref(body.checksums[index]).store(hash_chunk(body.bytes, index), std::memory_order_relaxed);
    }
  }
}

const ChunkHashes::Body* ChunkHashes::find_body(const Buffer& value) const {
  const auto body = std::ranges::find(bodies_, value.data(), [](const Body& entry) { return entry.bytes.data(); });
  return body != bodies_.end() ? &*body : nullptr;
}

uint64_t ChunkHashes::get_checksum(const Body& body, const Buffer& value, size_t chunk_index) {
  // `value` may have been truncated inside a released chunk.
  const bool is_whole = chunk_index < std::min(body.checksums.size(), value.size() / kChecksumChunkBytes);
  return is_whole && body.checksums[chunk_index] != 0 ? body.checksums[chunk_index]
                                                      : hash_chunk(value.as_span(), chunk_index);
}

bool ChunkHashes::is_range_intact(const Buffer& value, size_t begin, size_t end) const {
  const Body* body = find_body(value);
  const std::span<const uint64_t> expected = value.get_checksums();
  end = std::min(end, value.size());
  if (body == nullptr || expected.empty() || begin >= end) {
    return value.is_range_intact(begin, end);
  }
  for (size_t index = begin / kChecksumChunkBytes; index < count_checksum_chunks(end); ++index) {
    if (get_checksum(*body, value, index) != expected[index]) {
      return false;
    }
  }
  return true;
}

void ChunkHashes::add_checksums(Buffer& value) const {
  const Body* body = find_body(value);
  if (body == nullptr || !value.get_checksums().empty()) {
    return value.add_checksums();
  }
  for (size_t index = 0; uint64_t & checksum : value.allocate_checksums()) {
    checksum = get_checksum(*body, value, index++);
  }
}

}  // namespace neap
