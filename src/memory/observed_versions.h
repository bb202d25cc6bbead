#pragma once

#include "memory/conflict_history.h"
#include "memory/item_space.h"

namespace neap {

/// The entry of an absent item may be erased and recreated, so absence has one version.
inline Uid get_version(const Item& item) { return item.state.value.exists ? item.state.value.version : Uid{}; }

/// The versions that one task has seen through concurrent accesses. The copies of their items are not evicted.
class ObservedVersions {
 public:
  ObservedVersions() = default;
  ObservedVersions(const ObservedVersions&) = delete;
  ObservedVersions& operator=(const ObservedVersions&) = delete;
  ~ObservedVersions() { clear(); }

  /// Keeps the first version of each item.
  void add_item(ItemSpace& space, Item& item, const abi::Access& access);
  void clear();
  bool empty() const { return entries_.empty(); }
  bool contains(const ItemId& id) const { return entries_.contains(id); }
  /// Returns whether this shard can prove, without a message, that all versions are the latest ones right now.
  bool are_current() const;
  void add_to_history(ConflictHistory& history) const;

 private:
  struct Entry {
    ItemSpace* space = nullptr;
    Item* item = nullptr;
    abi::Access access;
    Uid version;
  };

  absl::btree_map<ItemId, Entry> entries_;
};

}  // namespace neap
