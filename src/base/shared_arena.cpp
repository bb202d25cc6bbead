#include "base/shared_arena.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>

namespace neap {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kClassesPerPowerOfTwo = 8;

std::atomic<SharedArena*> process_arena = nullptr;

size_t round_to_size_class(size_t size) {
  const size_t step = std::max(kPageBytes, std::bit_floor(size) / kClassesPerPowerOfTwo);
  return (size + step - 1) / step * step;
}

}  // namespace

SharedArena::SharedArena(FileDescriptor file, size_t capacity_bytes, Backing backing)
    : file_(std::move(file)),
      backing_(backing),
      mapping_(capacity_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get_number()),
      unallocated_bytes_(mapping_.get_bytes()) {}

std::optional<Buffer> SharedArena::allocate_buffer(size_t size) {
  const size_t block_bytes = round_to_size_class(size);
  std::byte* block = size <= mapping_.get_bytes().size() ? allocate_block(block_bytes) : nullptr;
  if (block == nullptr) {
    return std::nullopt;
  }
  return Buffer({block, [this, block_bytes](std::byte* freed) { free_block(freed, block_bytes); }}, size);
}

std::optional<uint64_t> SharedArena::find_offset(const Buffer& buffer) const {
  const uint64_t offset =
      reinterpret_cast<uintptr_t>(buffer.data()) - reinterpret_cast<uintptr_t>(mapping_.get_bytes().data());
  return offset < mapping_.get_bytes().size() ? std::optional(offset) : std::nullopt;
}

std::byte* SharedArena::allocate_block(size_t block_bytes) {
  const std::scoped_lock lock(mutex_);
  SizeClass& size_class = size_classes_[block_bytes];
  std::byte* block = nullptr;
  if (!size_class.retained_blocks.empty()) {
    block = size_class.retained_blocks.back();
    size_class.retained_blocks.pop_back();
    size_class.unused_block_count = std::min(size_class.unused_block_count, size_class.retained_blocks.size());
    retained_bytes_ -= block_bytes;
  } else if (!size_class.released_blocks.empty()) {
    block = size_class.released_blocks.back();
    commit_block(block, block_bytes);
    size_class.released_blocks.pop_back();
  } else if (block_bytes <= unallocated_bytes_.size()) {
    block = unallocated_bytes_.data();
    commit_block(block, block_bytes);
    unallocated_bytes_ = unallocated_bytes_.subspan(block_bytes);
  }
  return block;
}

void SharedArena::commit_block(const std::byte* block, size_t block_bytes) {
  while (backing_ == Backing::kDisk && ::fallocate(file_.get_number(), 0, block - mapping_.get_bytes().data(),
                                                   static_cast<off_t>(block_bytes)) != 0) {
    check_system_call(errno == EINTR ? 0 : -1, "fallocate");
  }
  committed_bytes_ += block_bytes;
}

void SharedArena::free_block(std::byte* block, size_t block_bytes) {
  if (const std::scoped_lock lock(mutex_); retained_bytes_ + block_bytes <= kMaxRetainedBytes) {
    size_classes_[block_bytes].retained_blocks.push_back(block);
    retained_bytes_ += block_bytes;
    return;
  }
  release_block(block, block_bytes);
}

void SharedArena::release_block(std::byte* block, size_t block_bytes) {
  ::madvise(block, block_bytes, MADV_REMOVE);  // Slow, so outside the lock. On failure the block keeps its pages.
  const std::scoped_lock lock(mutex_);
  size_classes_[block_bytes].released_blocks.push_back(block);
  committed_bytes_ -= block_bytes;
}

void SharedArena::release_unused_memory() {
  std::vector<std::span<std::byte>> unused_blocks;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [block_bytes, size_class] : size_classes_) {
      auto& blocks = size_class.retained_blocks;
      for (std::byte* block : std::span(blocks).first(size_class.unused_block_count)) {
        unused_blocks.emplace_back(block, block_bytes);
        retained_bytes_ -= block_bytes;
      }
      blocks.erase(blocks.begin(), blocks.begin() + size_class.unused_block_count);
      size_class.unused_block_count = blocks.size();
    }
  }
  for (const auto block : unused_blocks) {
    release_block(block.data(), block.size());
  }
}

void SharedArena::unmap_pages() { ::madvise(mapping_.get_bytes().data(), mapping_.get_bytes().size(), MADV_DONTNEED); }

size_t SharedArena::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  return committed_bytes_ - retained_bytes_;
}

size_t SharedArena::get_retained_bytes() const {
  const std::scoped_lock lock(mutex_);
  return retained_bytes_;
}

void set_process_arena(SharedArena& arena) { process_arena.store(&arena); }
SharedArena* get_process_arena() { return process_arena.load(); }

}  // namespace neap
