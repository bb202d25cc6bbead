#pragma once

#include <cstdint>

namespace neap {

/// The memory of a site's daemon, relative to its cap. All fields are 0 where no cap is enforced.
struct MemoryUsage {
  uint64_t cap_bytes = 0;
  uint64_t resident_bytes = 0;
  uint64_t spilled_bytes = 0;    ///< Live buffers in the spill file.
  uint64_t evicted_bytes = 0;    ///< Total of the spill file's pages that were removed from resident memory.
  uint64_t available_bytes = 0;  ///< How much more the site can hold without spilling.
  /// Neither memory nor the disk has space for another replica.
  bool is_full = false;
};

}  // namespace neap
