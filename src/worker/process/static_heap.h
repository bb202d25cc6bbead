#pragma once

#include "base/system_call.h"
#include "worker/process/tracked_memory.h"

namespace neap {

/// The heap of a module's static initializers. It is a region of a TrackedMemory, and holds its own free lists, so
/// undoing the changes to that memory also undoes allocations.
class StaticHeap {
 public:
  explicit StaticHeap(TrackedMemory& memory);

  std::span<std::byte> get_bytes() const { return mapping_.get_bytes(); }
  /// Returns zeroed memory, or null if the heap is full. `alignment` is a power of two.
  void* allocate_block(size_t size, size_t alignment);
  /// Returns whole pages of zeros that are never freed and use no memory until they are written, or null.
  void* allocate_pages(size_t size);
  void free_block(void* block);
  static size_t get_capacity(const void* block);

 private:
  struct State;

  State& get_state() const;

  TrackedMemory& memory_;
  MemoryMapping mapping_;
};

}  // namespace neap
