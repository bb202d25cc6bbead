#pragma once

#include <memory>
#include <span>

#include "model/row_kernels.h"

namespace flood {

/// The scratch space of advance_patch, which calls can share to avoid page faults. A round's buffers fill most of the
/// L2 cache. In a huge page they spread evenly over its sets, which small pages at random addresses do not.
class RowRing {
 public:
  RowRing();

  /// Their values are left from earlier rounds, or are 0.
  [[nodiscard]] std::span<RowBuffer> get_buffers(int step_count) const;

 private:
  std::unique_ptr<void, void (*)(void*)> mapping_;
};

}  // namespace flood
