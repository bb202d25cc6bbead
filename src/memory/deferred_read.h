#pragma once

#include <vector>

#include "memory/item_space.h"
#include "task/task.h"

namespace neap {

/// A read that a task made after it had seen a concurrent value. Another run of the frame may read another item, so
/// only the commit records its depth mark. Until then nothing stops a write, so the commit also validates the value.
struct DeferredRead {
  ItemSnapshot snapshot;
  Uid version;

  /// Returns whether the read has the same result if it takes place now. `item` has a usable read permission.
  /// Writes of other programs and of clients are input, and do not count.
  bool is_repeatable(Item& item, uint64_t program_tag) const;
};

}  // namespace neap
