#pragma once

#include <absl/container/flat_hash_map.h>

#include "task/task.h"

namespace neap {

/// Lets the inputs of a task hold each body once, however many of its accesses use it.
///
/// A snapshot may omit its body if the task's latest snapshot with a body, for the same item and `body_offset`, has the
/// same one. One instance handles the snapshots of one task in order: Task::items, and then the answers to its
/// requests.
class SnapshotBodies {
 public:
  void omit_repeated_body(ItemSnapshot& snapshot);
  /// Does not change a snapshot that omits nothing.
  void restore_body(ItemSnapshot& snapshot);

 private:
  absl::flat_hash_map<std::pair<ItemId, uint32_t>, Buffer> bodies_;
};

}  // namespace neap
