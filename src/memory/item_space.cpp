#include "memory/item_space.h"

#include "base/assert.h"

namespace neap {

ItemSpace::ItemSpace(MemoryServices& services, Shard& shard, ItemSpaceHost& host, std::string key_prefix,
                     const RecordMap& records)
    : services_(services),
      shard_(shard),
      shard_id_(shard.get_id()),
      host_(host),
      table_(shard, std::move(key_prefix), records),
      tree_(services.membership, shard.get_kind(), services.platform.limits->permission_fan_out),
      service_timer_(services.platform.loop) {
  for (const ItemId& id : table_.list_ids()) {
    Item& item = table_.insert_item(id);
    if (item.state.is_owned && item.has_remote_holders()) {
      offer_body(item);
    }
    schedule_item(item);
  }
}

Item& ItemSpace::get_item(const ItemId& id) {
  if (Item* existing = table_.find_item(id)) {
    return *existing;
  }
  Item& item = table_.insert_item(id);
  if (is_directory(id)) {
    item.is_freed = id.kind == ItemKind::kSingle;
    item.state.is_owned = !item.is_freed;
    item.state.value.is_lost = is_lost_by_default(id);
    if (const std::optional<AbsentElement> element = host_.restore_element(id)) {
      item.state.move_count = element->move_count;
      item.state.marks = DepthMarks(element->mark);
      table_.mark_changed(item, ItemTable::kState);
    }
  }
  schedule_item(item);  // Erases the entry again unless the caller gives it some state.
  return item;
}

bool ItemSpace::is_owned(const ItemId& id) {
  const Item* item = table_.find_item(id);
  return item != nullptr ? item->state.is_owned : is_directory(id) && id.kind != ItemKind::kSingle;
}

Item& ItemSpace::create_item(const ItemId& id) {
  Item& item = table_.insert_item(id);
  item.is_freed = false;
  item.state.is_owned = true;
  table_.mark_changed(item, ItemTable::kState);
  return item;
}

void ItemSpace::schedule_item(Item& item) {
  if (std::exchange(item.is_scheduled, true)) {
    return;
  }
  scheduled_ids_.push_back(item.id);
  schedule_service();
}

void ItemSpace::schedule_service() {
  if (!service_timer_.is_pending()) {
    service_timer_.start({}, [this] { serve_scheduled_items(); });
  }
}

bool ItemSpace::try_permission(Item& item, Permission permission) {
  const ItemState& state = item.state;
  if (item.is_write_pinned) {
    return false;
  }
  item.is_recently_used = true;
  if (state.shared_permission == permission) {
    mark_used(item);
    return state.is_owned || permission != Permission::kRead || load_copy_body(item);
  }
  if (!state.is_owned || item.has_remote_holders() || item.delta_pin_count > 0) {
    return false;
  }
  if (state.shared_permission && permission == Permission::kRead) {
    push_copies(item);
  }
  // An owner with no holders reads under its write permission.
  switch_permission(item, permission == Permission::kRead ? Permission::kWrite : permission);
  return true;
}

bool ItemSpace::try_pinnable_permission(Item& item, Permission permission) {
  return (item.state.is_owned ? item.state.queue.empty() : !item.state.is_revoked) && try_permission(item, permission);
}

void ItemSpace::switch_permission(Item& item, Permission permission) {
  NEAP_ASSERT(item.state.is_owned && !item.has_remote_holders() && item.delta_pin_count == 0);
  const auto shared = permission == Permission::kWrite ? std::nullopt : std::optional(permission);
  const auto previous = std::exchange(item.state.shared_permission, shared);
  if (previous == shared) {
    return;
  }
  item.body_handle.reset();
  table_.mark_changed(item, ItemTable::kState);
  if (previous && !item.deltas.empty()) {
    set_value(item, std::exchange(item.deltas, {}).apply_to(item.body, *previous));
    table_.mark_changed(item, ItemTable::kDeltas);
  }
}

bool ItemSpace::load_copy_body(Item& item, const BodySources& sources) {
  const ValueHeader& value = item.state.value;
  if (item.body.size() == value.size) {
    return true;
  }
  if (!item.body_handle) {
    item.body_handle = services_.body_exchange.fetch_body(
        value.version, value.size, sources, item.state.owner, [this, &item] { schedule_item(item); },
        make_damage_reporter(item.id));
  }
  const Buffer* body = item.body_handle->get_body();
  if (body != nullptr) {
    item.body = *body;
  }
  return body != nullptr;
}

Callback ItemSpace::make_damage_reporter(const ItemId& id) {
  return [this, id] { shard_.report_damage(describe_item(id)); };
}

void ItemSpace::add_waiter(Item& item, const Item::Wait& wait) {
  item.waits.push_back(wait);
  schedule_item(item);
}

void ItemSpace::remove_waiter(Item& item, const ItemWaiter& waiter) {
  item.waits.erase(std::ranges::find(item.waits, &waiter, &Item::Wait::waiter));
  schedule_item(item);
}

void ItemSpace::pin_item(Item& item, Permission permission) {
  NEAP_ASSERT(!item.is_write_pinned);
  if (permission == Permission::kWrite) {
    item.is_write_pinned = true;
  } else {
    ++item.delta_pin_count;
  }
}

void ItemSpace::unpin_item(Item& item, Permission permission) {
  if (permission == Permission::kWrite) {
    item.is_write_pinned = false;
  } else {
    --item.delta_pin_count;
  }
  if (!item.state.queue.empty() || !item.waits.empty() || item.state.is_revoked || !item.state.value.exists) {
    schedule_item(item);
  }
}

void ItemSpace::set_value(Item& item, std::optional<Buffer> body, bool is_manifest) {
  NEAP_ASSERT(item.state.is_owned && !item.has_remote_holders());
  EventLoop& loop = services_.platform.loop;
  const bool exists = body.has_value();
  if (exists && !item.state.value.exists) {
    prefetch_next_element(item.id);
  }
  item.body = std::move(body).value_or(Buffer());
  item.state.value = {
      {loop.generate_random(), loop.generate_random()}, static_cast<uint32_t>(item.body.size()), exists};
  item.state.value.is_manifest = is_manifest;
  table_.mark_changed(item, ItemTable::kState | ItemTable::kBody);
  if (!exists && item.id.kind == ItemKind::kSingle) {
    if (!is_directory(item.id)) {
      host_.send_item_message(find_directory(item.id), FreeNotice{item.id});
    }
    mark_freed(item);
  } else if (!exists || !item.waits.empty()) {
    schedule_item(item);
  }
}

void ItemSpace::seal_item(Item& item) {
  item.state.value.is_sealed = true;
  table_.mark_changed(item, ItemTable::kState);
}

void ItemSpace::add_delta(Item& item, const ItemDelta& delta, const Accessor& accessor) {
  const bool is_permitted = try_permission(item, delta.mode);
  NEAP_ASSERT(is_permitted);
  item.deltas.add_delta(delta, accessor);
  table_.mark_changed(item, ItemTable::kDeltas);
}

void ItemSpace::record_access(Item& item, uint64_t program_tag, const abi::Access& access, const Accessor& accessor) {
  if (item.state.marks.record_access(program_tag, access, accessor)) {
    table_.mark_changed(item, ItemTable::kState);
  }
}

}  // namespace neap
