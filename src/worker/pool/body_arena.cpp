#include "worker/pool/body_arena.h"

#include <sys/mman.h>

#include "base/spill_allocator.h"
#include "worker/ring/worker_protocol.h"

namespace neap {
namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kBlockBytes = kBodyBlockStrideBytes;

size_t round_to_pages(size_t size) { return (size + kPageBytes - 1) / kPageBytes * kPageBytes; }

}  // namespace

BodyArena::BodyArena()
    : file_(create_memory_file("neap-body-arena", kBodyArenaBytes)),
      mapping_(kBodyArenaBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get_number()),
      may_have_excess_pages_(kBodyBlockCount) {}

std::optional<Buffer> BodyArena::allocate_block(size_t expected_size) {
  if (!can_allocate_in_memory(expected_size)) {
    release_unused_memory(0);
    return std::nullopt;
  }
  const std::optional<size_t> index = take_block(expected_size);
  if (!index) {
    return std::nullopt;
  }
  const auto deleter = [arena = shared_from_this(), freed = *index](std::byte*) { arena->free_block(freed); };
  return Buffer({&mapping_.get_bytes()[*index * kBlockBytes], deleter}, abi::kMaxItemBytes);
}

std::optional<size_t> BodyArena::take_block(size_t expected_size) {
  const std::scoped_lock lock(mutex_);
  const auto find_block = [&](size_t min_size) {
    return std::find_if(retained_blocks_.rbegin(), retained_blocks_.rend(), [&](const FreeBlock& block) {
      return min_size <= resident_sizes_[block.index] && resident_sizes_[block.index] <= expected_size * 3 / 2;
    });
  };
  auto retained = find_block(expected_size);
  if (retained == retained_blocks_.rend()) {
    retained = find_block(expected_size * 3 / 4);
  }
  size_t index = resident_sizes_.size();
  if (retained != retained_blocks_.rend()) {
    index = retained->index;
    retained_bytes_ -= resident_sizes_[index];
    retained_blocks_.erase(std::prev(retained.base()));
  } else if (!released_blocks_.empty()) {
    index = released_blocks_.back();
    released_blocks_.pop_back();
  } else if (index < kBodyBlockCount) {
    resident_sizes_.push_back(0);
  } else {
    return std::nullopt;
  }
  grow_block(index, expected_size);
  may_have_excess_pages_[index] = true;
  return index;
}

Buffer BodyArena::truncate_block(const Buffer& block, size_t size) {
  const size_t index = (block.data() - get_bytes().data()) / kBlockBytes;
  const std::scoped_lock lock(mutex_);
  grow_block(index, size);
  if (resident_sizes_[index] > 2 * size) {
    shrink_block(index, size);
  }
  release_excess_pages(index);
  return block.get_slice(0, size);
}

void BodyArena::free_block(size_t index) {
  const std::scoped_lock lock(mutex_);
  release_excess_pages(index);
  retained_bytes_ += resident_sizes_[index];
  if (retained_bytes_ <= SharedArena::kMaxRetainedBytes) {
    retained_blocks_.push_back({index});
  } else {
    release_block(index);
  }
}

void BodyArena::release_unused_memory(uint32_t max_age) {
  const std::scoped_lock lock(mutex_);
  for (FreeBlock& block : retained_blocks_) {
    if (++block.age > max_age) {
      release_block(block.index);
    }
  }
  std::erase_if(retained_blocks_, [max_age](const FreeBlock& block) { return block.age > max_age; });
}

void BodyArena::grow_block(size_t index, size_t size) {
  // The site takes these page faults, so that the worker does not, and so that the memory cap counts the pages.
  const volatile std::byte* block = &get_bytes()[index * kBlockBytes];
  for (size_t& offset = resident_sizes_[index]; offset < size; offset += kPageBytes) {
    [[maybe_unused]] const std::byte value = block[offset];
  }
}

void BodyArena::shrink_block(size_t index, size_t size) {
  const size_t offset = resident_sizes_[index] = round_to_pages(size);
  ::madvise(mapping_.get_bytes().data() + index * kBlockBytes + offset, kBlockBytes - offset, MADV_REMOVE);
}

void BodyArena::release_excess_pages(size_t index) {
  const auto offset = static_cast<off_t>(index * kBlockBytes + resident_sizes_[index]);
  if (may_have_excess_pages_[index] &&
      static_cast<size_t>(::lseek(file_.get_number(), offset, SEEK_DATA)) < (index + 1) * kBlockBytes) {
    shrink_block(index, resident_sizes_[index]);
  }
  may_have_excess_pages_[index] = false;
}

void BodyArena::release_block(size_t index) {
  retained_bytes_ -= resident_sizes_[index];
  shrink_block(index, 0);
  released_blocks_.push_back(index);
}

}  // namespace neap
