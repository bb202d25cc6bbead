#pragma once

#include <deque>

#include "memory/item_space_context.h"
#include "memory/item_table.h"

namespace neap {

/// Returns the bit of `permission` in Item::requested_permissions.
constexpr uint32_t get_permission_bit(Permission permission) { return 1U << static_cast<uint32_t>(permission); }

/// The readers of a large body fetch it from each other, and no other shard should have to relay it.
inline bool is_large_copy(const ItemState& state, Permission permission) {
  return permission == Permission::kRead && state.value.size > kMaxRelayedBodyBytes;
}

/// An ItemTable that knows what a missing entry stands for, and which entries are scheduled to be served.
class ItemEntries : public ItemTable {
 public:
  /// The event loop calls `on_service_due` after schedule_item() or schedule_service().
  ItemEntries(const ItemSpaceContext& context, std::string key_prefix, const RecordMap& records,
              Callback on_service_due)
      : ItemTable(context.shard, std::move(key_prefix), records),
        context_(context),
        on_service_due_(std::move(on_service_due)),
        service_timer_(context.services.platform.loop) {}

  /// Returns the entry for `id`, creating one if needed.
  Item& get_item(const ItemId& id);
  bool is_owned(const ItemId& id);
  /// Adds a kSingle item, absent and owned by this shard.
  Item& create_item(const ItemId& id);
  /// Returns whether get_item() would recreate an equivalent entry.
  bool is_redundant(const Item& item) const;

  /// This and queue_request() schedule the item.
  void clear_value(Item& item);
  void queue_request(Item& item, const PermissionRequest& request);

  void schedule_item(Item& item);
  void schedule_service();
  /// Calls `serve` for each scheduled item, including those that it schedules.
  void drain_scheduled_items(const std::invocable<Item&> auto& serve) {
    for (; !scheduled_ids_.empty(); scheduled_ids_.pop_front()) {
      if (Item* item = find_item(scheduled_ids_.front())) {
        item->is_scheduled = false;
        serve(*item);
      }
    }
  }

 private:
  /// At the directory: returns ValueHeader::is_lost for an item with no entry.
  bool is_lost_by_default(const ItemId& id) const;

  const ItemSpaceContext& context_;
  Callback on_service_due_;
  std::deque<ItemId> scheduled_ids_;
  Timer service_timer_;
};

}  // namespace neap
