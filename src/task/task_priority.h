#pragma once

#include <cstdint>

namespace neap {

/// A task with at most this Task::priority is backfill: its parallel loops stop altogether for those of other tasks.
inline constexpr uint8_t kMaxBackfillPriority = 127;

}  // namespace neap
