#pragma once

#include "base/buffer.h"
#include "base/shared_arena.h"

namespace neap {

/// Returns `value` aligned for any type, in memory through which a module cannot change it for another call. A worker
/// maps large values read-only.
inline Buffer isolate_input(const Buffer& value) {
  const bool is_aligned = reinterpret_cast<uintptr_t>(value.data()) % alignof(std::max_align_t) == 0;
  return is_aligned && value.size() >= kMinArenaBufferBytes ? value : Buffer::copy_from(value.as_span());
}

}  // namespace neap
