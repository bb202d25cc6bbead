#pragma once

#include <chrono>
#include <cstdint>

namespace neap {

/// A task with at most this Task::priority is backfill. Any other task may start beside it although no worker is free,
/// and its parallel loop then pauses.
inline constexpr uint8_t kMaxBackfillPriority = 127;
/// A task pauses for at most this long in all, since other tasks may never leave it a core.
inline constexpr std::chrono::milliseconds kMaxBackfillPause{500};

}  // namespace neap
