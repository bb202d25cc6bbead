#pragma once

#include <absl/container/btree_map.h>

#include "platform/event_loop.h"
#include "task/item_id.h"

namespace neap {

/// Returns whether a race-free program can see the item of `access` change while a task runs.
constexpr bool is_concurrent_access(const abi::Access& access) {
  return access.item.kind == ItemKind::kNamed || access.mode == AccessMode::kCommutativeWrite;
}

/// What the stale runs of a frame pass on to its next Transaction. It is soft state.
struct ConflictHistory {
  /// Ignores `access` unless it is concurrent. Any change of an item supersedes a read of it.
  void add_access(const abi::Access& access) {
    if (!is_concurrent_access(access)) {
      return;
    }
    if (is_write(access.mode) || is_delta(access.mode)) {
      accesses[access.item] = {access.item, AccessMode::kWrite};
    } else {
      accesses.try_emplace(access.item, abi::Access{access.item, AccessMode::kRead, access.begin, access.end});
    }
  }

  absl::btree_map<ItemId, abi::Access> accesses;  ///< To pin before the task starts. Each is kRead or kWrite.
  uint32_t stale_count = 0;
  uint32_t timeout_count = 0;  ///< Of waits during which contended items were pinned.
  Duration max_run_time{};     ///< From the start of a task until it was found stale.
};

}  // namespace neap
