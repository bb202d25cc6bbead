#pragma once

#include <memory>
#include <span>

#include "model/row_kernels.h"

namespace flood {

/// The scratch space of advance_patch. It comes from the heap, whose freed memory a worker keeps, so a task's ring
/// causes no page faults. A round's buffers fill most of the L2 cache. In a huge page they spread evenly over its sets,
/// which small pages at random addresses do not.
class RowRing {
 public:
  RowRing();

  /// Their values are left from earlier rounds, or are 0. The kernels multiply some such values by 0, so none may be
  /// NaN.
  [[nodiscard]] std::span<RowBuffer> get_buffers(int step_count);

 private:
  std::unique_ptr<void, void (*)(void*)> storage_;
  size_t initialized_count_ = 0;
};

}  // namespace flood
