// The checksums of a Buffer.
#include <algorithm>
#include <vector>

#include "base/assert.h"
#include "base/buffer.h"
#include "base/hash.h"
#include "base/injected_defect.h"
#include "base/spill_allocator.h"

namespace neap {
namespace {

uint64_t hash_chunk(std::span<const std::byte> bytes, size_t chunk_index) {
  bytes = bytes.subspan(chunk_index * kChecksumChunkBytes);
  bytes = bytes.first(std::min(bytes.size(), kChecksumChunkBytes));
  if (bytes.size() >= kMinSpilledBufferBytes) {
    count_buffer_read(bytes.size());
  }
  return extend_checksum(0, bytes);
}

}  // namespace

std::span<uint64_t> Buffer::allocate_checksums() {
  has_checksums_ = true;
  const size_t chunk_count = count_checksum_chunks(size());
  if (chunk_count <= 1) {
    return {&single_checksum_, chunk_count};
  }
  checksum_table_ = std::make_shared_for_overwrite<uint64_t[]>(chunk_count);
  return {checksum_table_.get(), chunk_count};
}

void Buffer::set_checksums(std::span<const uint64_t> checksums) {
  if (!checksums.empty()) {
    NEAP_ASSERT(checksums.size() == count_checksum_chunks(size()));
    std::copy(checksums.begin(), checksums.end(), allocate_checksums().begin());
  }
}

void Buffer::add_checksums(bool is_source_intact) {
  if (!has_checksums_) {
    allocate_checksums();
    update_checksums(0, size(), is_source_intact);
  }
}

void Buffer::update_checksums(size_t begin, size_t end, bool is_source_intact) {
  NEAP_ASSERT(has_checksums_ && end <= size());
  uint64_t* checksums = checksum_table_ ? checksum_table_.get() : &single_checksum_;
  for (size_t index = begin / kChecksumChunkBytes; index < count_checksum_chunks(end); ++index) {
    checksums[index] = hash_chunk(as_span(), index) + (is_source_intact ? 0 : 1);
  }
}

bool Buffer::is_range_intact(size_t begin, size_t end) const {
  end = std::min(end, size());
  if (!has_checksums_ || begin >= end || NEAP_HAS_DEFECT("ignored_checksums")) {
    return true;
  }
  const std::span<const uint64_t> checksums = get_checksums();
  for (size_t index = begin / kChecksumChunkBytes; index < count_checksum_chunks(end); ++index) {
    if (checksums[index] != hash_chunk(as_span(), index)) {
      return false;
    }
  }
  return true;
}

void Buffer::derive_slice_checksums(size_t offset, Buffer& slice) const {
  const size_t end = offset + slice.size();
  if (offset % kChecksumChunkBytes == 0 && (end % kChecksumChunkBytes == 0 || end == size())) {
    slice.set_checksums(get_checksums().subspan(offset / kChecksumChunkBytes, count_checksum_chunks(slice.size())));
    return;
  }
  // In this order, no damage is older than the new checksums and newer than the verification.
  slice.add_checksums();
  if (!is_range_intact(offset, end)) {
    slice.update_checksums(0, slice.size(), false);
  }
}

void Buffer::join_checksums(std::span<const Buffer> parts) {
  std::vector<uint64_t> checksums;
  size_t offset = 0;
  bool are_aligned = true;
  for (const Buffer& part : parts) {
    are_aligned = are_aligned && part.has_checksums_ && offset % kChecksumChunkBytes == 0;
    offset += part.size();
    std::ranges::copy(part.get_checksums(), std::back_inserter(checksums));
  }
  if (are_aligned || checksums.empty()) {
    set_checksums(checksums);
    return;
  }
  add_checksums();
  if (!std::ranges::all_of(parts, &Buffer::is_intact)) {
    update_checksums(0, size(), false);
  }
}

}  // namespace neap
