#include "base/shared_arena.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>

namespace neap {
namespace {

constexpr size_t kPageBytes = 4096;
/// While more than this and than the used bytes are retained in fragments, each new page replaces one of theirs.
constexpr size_t kMaxFragmentBytes = 64U << 20U;

std::atomic<SharedArena*> process_arena = nullptr;

size_t round_to_pages(size_t size) { return (size + kPageBytes - 1) / kPageBytes * kPageBytes; }

}  // namespace

SharedArena::SharedArena(FileDescriptor file, size_t capacity_bytes, Backing backing)
    : file_(std::move(file)),
      backing_(backing),
      mapping_(capacity_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get_number()) {
  released_extents_.add_extent({0, capacity_bytes});
}

std::optional<Buffer> SharedArena::allocate_buffer(size_t size) {
  const size_t block_bytes = round_to_pages(size);
  const auto offset = size <= get_capacity_bytes() ? allocate_block(block_bytes) : std::nullopt;
  if (!offset) {
    return std::nullopt;
  }
  const Extent block{*offset, block_bytes};
  return Buffer({&mapping_.get_bytes()[*offset], [this, block](std::byte*) { free_block(block); }}, size);
}

std::optional<uint64_t> SharedArena::find_offset(const Buffer& buffer) const {
  const uint64_t offset =
      reinterpret_cast<uintptr_t>(buffer.data()) - reinterpret_cast<uintptr_t>(mapping_.get_bytes().data());
  return offset < mapping_.get_bytes().size() ? std::optional(offset) : std::nullopt;
}

std::optional<size_t> SharedArena::allocate_block(size_t block_bytes) {
  std::unique_lock lock(mutex_);
  if (const auto offset = retained_extents_.take_best_fit(block_bytes)) {
    unused_bytes_ = std::min(unused_bytes_, retained_extents_.get_byte_count());
    return offset;
  }
  const auto offset = released_extents_.take_best_fit(block_bytes);
  if (!offset) {
    return std::nullopt;
  }
  // Unlike fallocate(), this also works on a file system without that operation, where it writes to each block.
  int error = backing_ == Backing::kDisk ? EINTR : 0;
  while (error == EINTR) {
    error = ::posix_fallocate(file_.get_number(), static_cast<off_t>(*offset), static_cast<off_t>(block_bytes));
  }
  if (error != 0) {
    released_extents_.add_extent({*offset, block_bytes});
    throw std::system_error(error, std::generic_category(), "posix_fallocate");
  }
  committed_bytes_ += block_bytes;
  if (retained_extents_.get_byte_count() > std::max(kMaxFragmentBytes, committed_bytes_ / 2)) {
    lock.unlock();
    release_pages(block_bytes);
  }
  return offset;
}

void SharedArena::free_block(Extent block) {
  const std::scoped_lock lock(mutex_);
  retained_extents_.add_extent(block);
}

void SharedArena::release_pages(size_t byte_count) {
  std::unique_lock lock(mutex_);
  while (byte_count > 0 && retained_extents_.get_byte_count() > 0) {
    const Extent extent = retained_extents_.take_smallest(byte_count);
    lock.unlock();
    ::madvise(&mapping_.get_bytes()[extent.offset], extent.size, MADV_REMOVE);  // On failure it keeps its pages.
    lock.lock();
    released_extents_.add_extent(extent);
    committed_bytes_ -= extent.size;
    byte_count -= extent.size;
  }
  unused_bytes_ = std::min(unused_bytes_, retained_extents_.get_byte_count());
}

void SharedArena::release_unused_memory() {
  std::unique_lock lock(mutex_);
  const size_t unused_bytes = std::exchange(unused_bytes_, retained_extents_.get_byte_count());
  lock.unlock();
  release_pages(unused_bytes);
}

void SharedArena::limit_retained_memory(size_t max_retained_bytes) {
  if (const size_t retained_bytes = get_retained_bytes(); retained_bytes > max_retained_bytes) {
    release_pages(round_to_pages(retained_bytes - max_retained_bytes));
  }
}

void SharedArena::unmap_pages() { ::madvise(mapping_.get_bytes().data(), mapping_.get_bytes().size(), MADV_DONTNEED); }

size_t SharedArena::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return committed_bytes_ - retained_extents_.get_byte_count();
}

size_t SharedArena::get_retained_bytes() const {
  const std::scoped_lock lock(mutex_);
  return retained_extents_.get_byte_count();
}

void set_process_arena(SharedArena& arena) { process_arena.store(&arena); }
SharedArena* get_process_arena() { return process_arena.load(); }

}  // namespace neap
