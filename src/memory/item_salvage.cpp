// How shared items return to their directories after a shard reset, which has dropped every message under way.
#include "memory/item_space.h"

namespace neap {

bool ItemSpace::is_lost_by_default(const ItemId& id) const {
  return id.kind == ItemKind::kNamed &&
         services_.membership.get_view().recovery.emptied_catalog_shards.contains(shard_id_);
}

void ItemSpace::reset_coherence() {
  for (const ItemId& id : table_.list_ids()) {
    Item& item = table_.insert_item(id);
    const bool lacks_deltas = item.has_remote_holders() && item.state.shared_permission != Permission::kRead;
    const ItemState previous = std::exchange(item.state, {.is_owned = item.state.is_owned});
    item.state.move_count = previous.move_count;
    item.body_handle.reset();
    item.parked_messages.clear();
    table_.mark_changed(item, ItemTable::kState | ItemTable::kParked);
    if (!previous.is_owned) {
      clear_value(item);
      continue;
    }
    item.state.value = previous.value;
    item.state.shared_permission = previous.shared_permission;
    switch_permission(item, Permission::kWrite);
    if (lacks_deltas) {
      mark_lost(item);
    }
    if (!is_directory(id)) {
      host_.send_item_message(id.directory_shard, SalvagedItem{id, item.state.value, item.body});
      item.state.is_owned = false;
      clear_value(item);
    }
  }
}

void ItemSpace::mark_lost(Item& item) {
  set_value(item, std::nullopt);
  item.state.value.is_lost = true;
}

void ItemSpace::receive(ShardId /*sender*/, SalvagedItem& salvaged) {
  // An emptied directory has no entry, and may already have acknowledged a newer write.
  if (Item* item = find_item(salvaged.item); item != nullptr && item->awaits_salvage()) {
    item->state.value = salvaged.value;
    item->body = std::move(salvaged.body);
    table_.mark_changed(*item, ItemTable::kBody);
    record_owner(*item, shard_id_, item->state.move_count + 1);
    schedule_item(*item);
  }
}

void ItemSpace::receive(ShardId /*sender*/, SalvageEnd& /*end*/) {
  for (const ItemId& id : table_.list_ids()) {
    if (Item& item = table_.insert_item(id); item.awaits_salvage()) {
      record_owner(item, shard_id_, item.state.move_count + 1);
      mark_lost(item);
    }
  }
}

}  // namespace neap
