#include "memory/item_entries.h"

namespace neap {

Item& ItemEntries::get_item(const ItemId& id) {
  if (Item* existing = find_item(id)) {
    return *existing;
  }
  Item& item = insert_item(id);
  if (context_.is_directory(id)) {
    item.is_freed = id.kind == ItemKind::kSingle;
    item.state.is_owned = !item.is_freed;
    item.state.value.is_lost = is_lost_by_default(id);
    if (const std::optional<AbsentElement> element = context_.host.restore_element(id)) {
      item.state.move_count = element->move_count;
      item.state.marks = DepthMarks(element->mark);
      mark_changed(item, kState);
    }
  }
  schedule_item(item);  // Erases the entry again unless the caller gives it some state.
  return item;
}

bool ItemEntries::is_owned(const ItemId& id) {
  const Item* item = find_item(id);
  return item != nullptr ? item->state.is_owned : context_.is_directory(id) && id.kind != ItemKind::kSingle;
}

Item& ItemEntries::create_item(const ItemId& id) {
  Item& item = insert_item(id);
  item.is_freed = false;
  item.state.is_owned = true;
  mark_changed(item, kState);
  return item;
}

bool ItemEntries::is_lost_by_default(const ItemId& id) const {
  return id.kind == ItemKind::kNamed &&
         context_.services.membership.get_view().recovery.emptied_catalog_shards.contains(context_.shard_id);
}

bool ItemEntries::is_redundant(const Item& item) const {
  const ItemState& state = item.state;
  if (!item.waits.empty() || item.is_write_pinned || item.shared_pin_count > 0 || item.observer_count > 0) {
    return false;
  }
  if (item.is_freed) {
    return true;
  }
  if (context_.is_directory(item.id)) {
    return item.id.kind != ItemKind::kSingle && state.move_count == 0 && !state.value.exists &&
           state.value.is_lost == is_lost_by_default(item.id) && !state.value.is_sealed && state.marks.empty() &&
           state.queue.empty() && !item.has_remote_holders();
  }
  return !state.is_owned && !state.shared_permission && state.queue.empty() && item.requested_permissions == 0;
}

void ItemEntries::clear_value(Item& item) {
  item.state.shared_permission.reset();
  item.state.value = {};
  item.state.marks = {};
  item.body = {};
  item.identity.reset();
  item.digest_computation.reset();
  item.body_handle.reset();
  item.partial_copy.reset();
  mark_changed(item, kAllParts);
  schedule_item(item);
}

void ItemEntries::queue_request(Item& item, const PermissionRequest& request) {
  context_.services.platform.reach_fault_point(request.permission == Permission::kWrite ? "ownership.queued"
                                                                                        : "permission.queued");
  if (request.permission != Permission::kRead || std::ranges::count(item.state.queue, request) == 0) {
    item.state.queue.push_back(request);
  }
  mark_changed(item, kState);
  schedule_item(item);
}

void ItemEntries::schedule_item(Item& item) {
  if (std::exchange(item.is_scheduled, true)) {
    return;
  }
  scheduled_ids_.push_back(item.id);
  schedule_service();
}

void ItemEntries::schedule_service() {
  if (!service_timer_.is_pending()) {
    service_timer_.start({}, [this] { on_service_due_(); });
  }
}

}  // namespace neap
