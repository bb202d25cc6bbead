#pragma once

#include <sched.h>

#include <cstdint>

#include "base/assert.h"

namespace neap {

/// Counts the cores on which this process may run, which std::thread::hardware_concurrency() overstates.
inline uint32_t count_available_cores() {
  cpu_set_t cores;
  const int status = ::sched_getaffinity(0, sizeof cores, &cores);
  NEAP_ASSERT(status == 0);
  return CPU_COUNT(&cores);
}

}  // namespace neap
