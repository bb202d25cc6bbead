#pragma once

#include <absl/container/btree_map.h>

#include "memory/item_space.h"

namespace neap {

/// The pins of one transaction, at most one for each item.
class PinSet {
 public:
  struct Pin {
    ItemSpace* space = nullptr;
    Item* item = nullptr;
    Permission permission = Permission::kRead;
    /// A read pin that was taken under the write permission. It excludes other writers, but not readers.
    bool is_reservation = false;
  };

  PinSet() = default;
  PinSet(const PinSet&) = delete;
  PinSet& operator=(const PinSet&) = delete;
  ~PinSet() { release_pins(); }

  /// The permission of `pin` is usable now.
  void add_pin(const Pin& pin);
  /// The pointer is valid until the set changes.
  const Pin* find_pin(const ItemId& id) const;
  void release_pin(const ItemId& id);
  /// Keeps the reservations.
  void release_read_pins();
  void release_pins();

  bool empty() const { return pins_.empty(); }
  bool has_named_pin() const { return named_pin_count_ > 0; }
  /// Returns whether `id` is above all pinned ids. Waits for which that holds cannot form a cycle.
  bool is_wait_ordered(const ItemId& id) const { return pins_.empty() || pins_.rbegin()->first < id; }
  /// Returns whether a pin delays a request.
  bool is_contended() const;

 private:
  void unpin_item(const Pin& pin);

  absl::btree_map<ItemId, Pin> pins_;
  size_t named_pin_count_ = 0;
};

}  // namespace neap
