// Memory for large Buffers that another process can map, so that a buffer crosses processes as an offset.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/buffer.h"
#include "base/extent_set.h"
#include "base/system_call.h"

namespace neap {

/// Smaller buffers come from the heap: rounding them to pages would waste over a quarter, and copying them is cheap.
inline constexpr size_t kMinArenaBufferBytes = 16U << 10U;

/// A thread-safe allocator of page-aligned blocks in one sparse file. Freed pages are retained for blocks of any size,
/// because faulting a page in and giving it back costs 25 times as much as filling it.
class SharedArena {
 public:
  /// With kDisk, a block's disk space is reserved when it is allocated, so a full disk makes allocate_buffer() throw
  /// std::system_error instead of raising SIGBUS on a later write.
  enum class Backing : uint8_t { kMemory, kDisk };

  /// `file` is an untouched file of `capacity_bytes`, or with kDisk an empty one. The arena must outlive its buffers.
  SharedArena(FileDescriptor file, size_t capacity_bytes, Backing backing = Backing::kMemory);

  /// Returns `size` uninitialized bytes, or nothing if the arena is full. `size` is not 0.
  std::optional<Buffer> allocate_buffer(size_t size);
  /// Returns the offset of `buffer` in the file, or nothing if it is not in this arena.
  std::optional<uint64_t> find_offset(const Buffer& buffer) const;
  /// Gives back as many pages as have been retained at all times since the previous call.
  void release_unused_memory();
  /// Gives back the retained pages beyond `max_retained_bytes`.
  void limit_retained_memory(size_t max_retained_bytes);
  /// Removes all pages from this process's resident memory. Their contents stay in the file.
  void unmap_pages();

  /// Returns the size of the free blocks that still have their pages.
  size_t get_retained_bytes() const;
  /// Returns the size of the blocks of live buffers.
  size_t get_used_bytes() const;
  /// Returns the sum of used and retained bytes, without locking.
  size_t get_committed_bytes() const { return committed_bytes_; }
  size_t get_capacity_bytes() const { return mapping_.get_bytes().size(); }
  const FileDescriptor& get_file() const { return file_; }

 private:
  std::optional<size_t> allocate_block(size_t block_bytes);
  void free_block(Extent block);
  /// Gives back up to `byte_count` retained bytes, a multiple of the page size.
  void release_pages(size_t byte_count);

  FileDescriptor file_;
  Backing backing_;
  MemoryMapping mapping_;
  mutable std::mutex mutex_;
  ExtentSet retained_extents_;
  /// The rest of the free space, which has no pages.
  ExtentSet released_extents_;
  /// The minimum of the retained bytes since the last release_unused_memory().
  size_t unused_bytes_ = 0;
  std::atomic<size_t> committed_bytes_ = 0;
};

/// Makes Buffer::allocate() take large buffers from `arena`, which must never be destroyed. A child of fork() shares
/// the arena's memory with its parent, so it must exec before it allocates a Buffer.
void set_process_arena(SharedArena& arena);
/// Returns null until set_process_arena() is called.
SharedArena* get_process_arena();

}  // namespace neap
