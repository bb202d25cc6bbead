#pragma once

#include "memory/item_ownership.h"

namespace neap {

/// Relieves memory pressure: evicts cold copies, and moves cold items to other shards.
class ItemEvictor {
 public:
  ItemEvictor(const ItemSpaceContext& context, ItemEntries& entries, PermissionSharing& sharing,
              ItemOwnership& ownership)
      : context_(context), entries_(entries), sharing_(sharing), ownership_(ownership) {}

  /// Under memory pressure, finds the items that have not been used since the previous scan, and evicts the copies.
  void scan_cold_items();
  /// Returns whether there are owned items that are worth moving away. It may evict copies.
  bool find_cold_items();
  /// Moves a batch of those items to `receiver`, and returns its size, which is at most `max_bytes`.
  size_t offload_cold_items(ShardId receiver, size_t max_bytes);

 private:
  const ItemSpaceContext& context_;
  ItemEntries& entries_;
  PermissionSharing& sharing_;
  ItemOwnership& ownership_;
  std::vector<ItemId> cold_ids_;
  TimePoint next_eviction_time_ = TimePoint::min();
};

}  // namespace neap
