#pragma once

#include <absl/container/node_hash_map.h>

#include <string>
#include <vector>

#include "memory/item.h"
#include "replication/shard.h"

namespace neap {

/// The item entries under one key prefix of a shard, and their records. The state, the body and the deltas of an entry
/// are separate records, so a batch carries only the parts that changed. So is each parked message, since their
/// total size has no bound.
class ItemTable {
 public:
  enum Part : uint8_t { kState = 1, kBody = 2, kDeltas = 4, kParked = 8, kAllParts = 15 };

  ItemTable(Shard& shard, std::string key_prefix, const RecordMap& records);

  Item* find_item(const ItemId& id);
  /// The reference stays valid until erase_item().
  Item& insert_item(const ItemId& id);
  void erase_item(Item& item);
  /// Returns all ids in ascending order.
  std::vector<ItemId> list_ids() const;
  /// Unlike list_ids(), it copies and sorts nothing.
  bool has_item(const std::predicate<const Item&> auto& predicate) const {
    return std::ranges::any_of(items_, [&predicate](const auto& entry) { return predicate(entry.second); });
  }
  size_t size() const { return items_.size(); }

  void mark_changed(Item& item, uint8_t parts);
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  Shard& shard_;
  std::string key_prefix_;
  absl::node_hash_map<ItemId, Item> items_;
  std::vector<ItemId> changed_ids_;
  std::vector<ItemId> erased_ids_;
};

}  // namespace neap
