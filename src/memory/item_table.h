#pragma once

#include <absl/container/node_hash_map.h>

#include <set>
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
  enum Part : uint8_t { kState = 1, kBody = 2, kDeltas = 4, kParked = 8, kIdentity = 16, kAllParts = 31 };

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
  void visit_items(const std::invocable<const Item&> auto& visitor) const {
    for (const auto& [id, item] : items_) {
      visitor(item);
    }
  }
  /// These three take no time for the other named items, of which a catalog shard may have very many.
  const std::set<ItemId>& get_input_ids() const { return input_ids_; }
  /// Returns the named items that have depth marks, and perhaps a few others.
  std::vector<ItemId> list_marked_named_ids() const { return add_changed_named_ids(marked_named_ids_); }
  /// Returns the named items that another shard owns, and perhaps a few others.
  std::vector<ItemId> list_remote_named_ids() const { return add_changed_named_ids(remote_named_ids_); }
  size_t size() const { return items_.size(); }

  void mark_changed(Item& item, uint8_t parts);
  void collect_changes(std::vector<Mutation>& mutations);

 private:
  void index_named_item(const Item& item);
  std::vector<ItemId> add_changed_named_ids(const std::set<ItemId>& ids) const;

  Shard& shard_;
  std::string key_prefix_;
  absl::node_hash_map<ItemId, Item> items_;
  std::vector<ItemId> changed_ids_;
  std::vector<ItemId> erased_ids_;
  std::set<ItemId> input_ids_;
  // These two are as of the last batch.
  std::set<ItemId> marked_named_ids_;
  std::set<ItemId> remote_named_ids_;
};

}  // namespace neap
