#pragma once

#include <algorithm>
#include <cstdint>

namespace neap {

/// The daemon's code, its connections and one disk transaction need about half of this.
inline constexpr uint64_t kMinMemoryCapBytes = uint64_t{128} << 20U;

/// Leaves most of `limit_bytes`, the memory of the machine or cgroup, to the workers and to the machine's user.
constexpr uint64_t get_default_memory_cap(uint64_t limit_bytes) {
  return std::max(limit_bytes / 4, kMinMemoryCapBytes);
}

/// Leaves a quarter of `limit_bytes` to the machine's user, even if the daemon uses all of its cap.
constexpr uint64_t get_default_worker_memory_cap(uint64_t limit_bytes) {
  return std::max(limit_bytes / 2, kMinMemoryCapBytes);
}

}  // namespace neap
