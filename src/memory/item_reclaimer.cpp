#include "memory/item_reclaimer.h"

namespace neap {

bool ItemReclaimer::owns_absent_element(const ItemId& id) {
  if (id.kind != ItemKind::kElement) {
    return false;
  }
  const Item* item = entries_.find_item(id);
  return item == nullptr ? context_.is_directory(id) : item->state.is_owned && !item->state.value.exists;
}

bool ItemReclaimer::is_releasable_element(const Item& item) {
  const ItemState& state = item.state;
  return item.id.kind == ItemKind::kElement && state.is_owned && !state.value.exists && !state.value.is_sealed &&
         !state.shared_permission && !item.has_remote_holders() && state.queue.empty() && item.waits.empty() &&
         !item.is_write_pinned && item.shared_pin_count == 0 && item.observer_count == 0 &&
         state.marks.get_sole_write().has_value();
}

std::optional<AbsentElement> ItemReclaimer::release_element(const ItemId& id) {
  if (!entries_.is_owned(id)) {
    return std::nullopt;
  }
  Item& item = entries_.get_item(id);
  if (!is_releasable_element(item)) {
    return std::nullopt;
  }
  if (!context_.is_directory(id)) {
    ownership_.transfer_ownership(item, context_.host.find_directory(id));
    context_.services.platform.reach_fault_point("element.returned");
    return std::nullopt;
  }
  const AbsentElement element{*item.state.marks.get_sole_write(), item.state.move_count};
  entries_.erase_item(item);
  return element;
}

void ItemReclaimer::forget_lost_shards() {
  const View& view = context_.services.membership.get_view();
  const auto is_lost = [&view](ShardId shard) { return view.is_shard_lost(shard); };
  for (const ItemId& id : entries_.list_ids()) {
    Item& item = entries_.insert_item(id);
    // A holder of deltas is durable, so only a recovery loses it. The salvage then reports the item as lost.
    if (is_delta(item.state.shared_permission.value_or(Permission::kRead))) {
      continue;
    }
    if (std::erase_if(item.state.holders, is_lost) + std::erase_if(item.state.awaited_releases, is_lost) > 0) {
      entries_.mark_changed(item, ItemTable::kState);
      entries_.schedule_item(item);
    }
  }
}

void ItemReclaimer::forget_program(const ProgramUid& program) {
  const std::set<ItemId>& input_ids = entries_.get_input_ids();
  for (auto next = input_ids.lower_bound({program.high, program.low});
       next != input_ids.end() && Uid{next->high, next->low} == program;) {
    if (Item& item = *entries_.find_item(*next++); item.waits.empty()) {
      entries_.erase_item(item);
    }
  }
  for (const ItemId& id : entries_.list_marked_named_ids()) {
    Item& item = *entries_.find_item(id);
    if (item.state.marks.erase_programs(
            [&program](uint64_t tag) { return strip_attempt_bits(tag) == strip_attempt_bits(program.low); })) {
      entries_.mark_changed(item, ItemTable::kState);
      entries_.schedule_item(item);
    }
  }
}

std::set<ProgramUid> ItemReclaimer::list_input_programs() {
  std::set<ProgramUid> programs;
  for (const ItemId& id : entries_.get_input_ids()) {
    programs.insert({id.high, id.low});
  }
  return programs;
}

void ItemReclaimer::set_has_programs(bool has_programs) {
  has_programs_ = has_programs;
  if (!has_programs) {
    for (const ItemId& id : entries_.list_ids()) {
      entries_.schedule_item(*entries_.find_item(id));
    }
  }
}

void ItemReclaimer::release_if_unused(Item& item) {
  if (!has_programs_) {
    evict_unused_copy(item);
    return_unused_item(item);
  }
}

bool ItemReclaimer::is_blocked_by(ShardId holder) {
  return entries_.has_item(
      [holder](const Item& item) { return std::ranges::count(item.state.awaited_releases, holder) > 0; });
}

void ItemReclaimer::evict_unused_copy(Item& item) {
  const ItemState& state = item.state;
  if (item.id.kind == ItemKind::kNamed && !state.is_owned && state.shared_permission && !state.is_revoked &&
      item.waits.empty() && item.observer_count == 0) {
    sharing_.evict_copy(item);
  }
}

void ItemReclaimer::return_unused_item(Item& item) {
  const ItemState& state = item.state;
  const ShardId directory = item.id.directory_shard;
  if (state.is_owned && state.queue.empty() && state.awaited_releases.empty() &&
      std::ranges::count(state.holders, directory) == std::ssize(state.holders)) {
    ownership_.offer_ownership(item.id, directory);
    context_.services.platform.reach_fault_point("ownership.returned");
  }
}

std::set<ShardId> ItemReclaimer::list_registered_owners() {
  std::set<ShardId> owners;
  for (const ItemId& id : entries_.list_remote_named_ids()) {
    if (const ItemState& state = entries_.find_item(id)->state; context_.is_directory(id) && !state.is_owned) {
      owners.insert(state.registered_owner);
    }
  }
  return owners;
}

}  // namespace neap
