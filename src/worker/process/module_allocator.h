// The worker's replacements of malloc and its relatives. They forward to glibc's, and apply an AllocationPolicy while
// RunningCall::is_in_module is set. A worker that is built with a sanitizer has that sanitizer's allocator instead.
#pragma once

#include <optional>

#include "worker/process/static_heap.h"

namespace neap {

struct AllocationPolicy {
  /// Whether new blocks come from the static heap. Otherwise, freeing one of its blocks does nothing.
  bool uses_static_heap = false;
  /// The value of the uninitialized bytes of a new block.
  std::optional<uint8_t> fill_byte;
  /// If not 0, the state of a generator that varies the order of the addresses of new blocks.
  uint32_t shuffle_state = 0;
  /// The bytes allocated less the bytes freed, outside the static heap.
  int64_t allocated_bytes = 0;
};

inline thread_local constinit AllocationPolicy allocation_policy;

/// `heap` is never destroyed.
void set_static_heap(StaticHeap& heap);

}  // namespace neap
