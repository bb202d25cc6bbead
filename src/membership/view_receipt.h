#pragma once

#include <cstdint>

namespace neap {

/// When an admitted process last received a view. For `neap recover`, it dates the copies that the process held.
struct ViewReceipt {
  uint64_t incarnation = 0;
  int64_t unix_ms = 0;
};

}  // namespace neap
