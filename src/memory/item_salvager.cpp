#include "memory/item_salvager.h"

namespace neap {

std::vector<ItemFragment> ItemSalvager::reset_coherence() {
  std::vector<ItemFragment> fragments;
  for (const ItemId& id : entries_.list_ids()) {
    Item& item = entries_.insert_item(id);
    const bool lacks_deltas = item.has_remote_holders() && item.state.shared_permission != Permission::kRead;
    const ItemState previous = std::exchange(item.state, {.is_owned = item.state.is_owned});
    item.state.move_count = previous.move_count;
    item.body_handle.reset();
    item.parked_messages.clear();
    entries_.mark_changed(item, ItemTable::kState | ItemTable::kParked);
    if (previous.is_owned && lacks_deltas) {
      FragmentValue value{previous.value, item.body, previous.shared_permission.value_or(Permission::kWrite),
                          previous.holders};
      std::ranges::copy(previous.awaited_releases, std::back_inserter(value.delta_holders));
      fragments.push_back({id, std::move(value)});
    }
    if (!previous.is_owned && context_.is_directory(id) && previous.shared_permission == Permission::kRead &&
        item.body.size() == previous.value.size) {
      fragments.push_back({id, FragmentValue{previous.value, item.body, Permission::kRead}});
    }
    if (!previous.is_owned || lacks_deltas) {
      if (!item.deltas.empty()) {
        fragments.push_back({id, std::exchange(item.deltas, {})});
      }
      item.state.is_owned = false;
      entries_.clear_value(item);
      continue;
    }
    item.state.value = previous.value;
    item.state.shared_permission = previous.shared_permission;
    access_.switch_permission(item, Permission::kWrite);
    if (!context_.is_directory(id)) {
      context_.host.send_item_message(id.directory_shard, SalvagedItem{id, item.state.value, item.body});
      item.state.is_owned = false;
      entries_.clear_value(item);
    }
  }
  return fragments;
}

void ItemSalvager::mark_lost(Item& item) {
  access_.set_value(item, std::nullopt);
  item.state.value.is_lost = true;
}

void ItemSalvager::handle_message(ShardId /*sender*/, SalvagedItem& salvaged) {
  restore_item(salvaged.item, {salvaged.value, salvaged.body}, {});
}

void ItemSalvager::restore_item(const ItemId& id, const FragmentValue& value, const DeltaSet& deltas) {
  // An emptied directory has no entry, and may already have acknowledged a newer write.
  if (Item* item = entries_.find_item(id); item != nullptr && item->awaits_salvage()) {
    item->state.value = value.header;
    item->body = value.body;
    if (!deltas.empty()) {
      item->state.is_owned = true;
      access_.set_value(*item, deltas.apply_to(value.body, value.delta_mode));
    }
    entries_.mark_changed(*item, ItemTable::kBody);
    router_.record_owner(*item, context_.shard_id, item->state.move_count + 1);
    entries_.schedule_item(*item);
  }
}

void ItemSalvager::handle_message(ShardId /*sender*/, SalvageEnd& /*end*/) {
  for (const ItemId& id : entries_.list_ids()) {
    if (Item& item = entries_.insert_item(id); item.awaits_salvage()) {
      router_.record_owner(item, context_.shard_id, item.state.move_count + 1);
      mark_lost(item);
    }
  }
}

}  // namespace neap
