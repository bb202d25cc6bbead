// How the entries of shared items and absent elements are reclaimed. The others go with their program attempt.
#include "base/spill_allocator.h"
#include "memory/item_space.h"

namespace neap {
namespace {

/// Keeps the scans of a large table to a few percent of the site's time.
constexpr Duration kEvictionIntervalPerEntry = std::chrono::microseconds(10);
constexpr size_t kOffloadBatchBytes = size_t{16} << 20U;

}  // namespace

bool ItemSpace::owns_absent_element(const ItemId& id) {
  if (id.kind != ItemKind::kElement) {
    return false;
  }
  const Item* item = find_item(id);
  return item == nullptr ? is_directory(id) : item->state.is_owned && !item->state.value.exists;
}

bool ItemSpace::is_releasable_element(const Item& item) {
  const ItemState& state = item.state;
  return item.id.kind == ItemKind::kElement && state.is_owned && !state.value.exists && !state.value.is_sealed &&
         !state.shared_permission && !item.has_remote_holders() && state.queue.empty() && item.waits.empty() &&
         !item.is_write_pinned && item.delta_pin_count == 0 && state.marks.get_sole_write().has_value();
}

std::optional<AbsentElement> ItemSpace::release_element(const ItemId& id) {
  if (!is_owned(id)) {
    return std::nullopt;
  }
  Item& item = get_item(id);
  if (!is_releasable_element(item)) {
    return std::nullopt;
  }
  if (!is_directory(id)) {
    transfer_ownership(item, find_directory(id));
    services_.platform.reach_fault_point("element.returned");
    return std::nullopt;
  }
  const AbsentElement element{*item.state.marks.get_sole_write(), item.state.move_count};
  table_.erase_item(item);
  return element;
}

void ItemSpace::forget_lost_shards() {
  const View& view = services_.membership.get_view();
  const auto is_lost = [&view](ShardId shard) { return view.is_shard_lost(shard); };
  for (const ItemId& id : table_.list_ids()) {
    Item& item = table_.insert_item(id);
    if (std::erase_if(item.state.holders, is_lost) + std::erase_if(item.state.awaited_releases, is_lost) > 0) {
      table_.mark_changed(item, ItemTable::kState);
      schedule_item(item);
    }
  }
}

void ItemSpace::forget_program(const ProgramUid& program) {
  for (const ItemId& id : table_.list_ids()) {
    Item& item = table_.insert_item(id);
    if (id.kind == ItemKind::kInput) {
      if (Uid{id.high, id.low} == program && item.waits.empty()) {
        table_.erase_item(item);
      }
      continue;
    }
    if (item.state.marks.erase_programs([&program](uint64_t tag) { return tag == program.low; })) {
      table_.mark_changed(item, ItemTable::kState);
      schedule_item(item);
    }
    evict_unused_copy(item);
  }
}

void ItemSpace::set_has_programs(bool has_programs) {
  has_programs_ = has_programs;
  if (!has_programs) {
    for (const ItemId& id : table_.list_ids()) {
      schedule_item(*find_item(id));
    }
  }
}

bool ItemSpace::is_blocked_by(ShardId holder) {
  return table_.has_item(
      [holder](const Item& item) { return std::ranges::count(item.state.awaited_releases, holder) > 0; });
}

void ItemSpace::evict_unused_copy(Item& item) {
  const ItemState& state = item.state;
  if (item.id.kind == ItemKind::kNamed && !state.is_owned && state.shared_permission && !state.is_revoked &&
      item.waits.empty()) {
    start_release(item);
  }
}

void ItemSpace::return_unused_item(Item& item) {
  const ItemState& state = item.state;
  const ShardId directory = item.id.directory_shard;
  if (state.is_owned && state.queue.empty() && state.awaited_releases.empty() &&
      std::ranges::count(state.holders, directory) == std::ssize(state.holders)) {
    offer_ownership(item.id, directory);
    services_.platform.reach_fault_point("ownership.returned");
  }
}

void ItemSpace::scan_cold_items() {
  const Platform& platform = services_.platform;
  if (platform.loop.get_time() < next_eviction_time_) {
    return;
  }
  next_eviction_time_ = platform.loop.get_time() + platform.limits->copy_eviction_interval +
                        kEvictionIntervalPerEntry * std::ssize(table_);
  if (!platform.is_under_memory_pressure()) {
    return;
  }
  cold_ids_.clear();
  for (const ItemId& id : table_.list_ids()) {
    Item& item = *find_item(id);
    // The copies of an input are never revoked.
    if (std::exchange(item.is_recently_used, false) || id.kind == ItemKind::kInput || !item.waits.empty()) {
      continue;
    }
    if (!item.state.is_owned && item.state.shared_permission == Permission::kRead) {
      start_release(item);
      platform.reach_fault_point("copy.evicted");
    } else if (item.state.is_owned && !is_shared_item(id) && !item.has_remote_holders() &&
               item.body.size() >= kMinSpilledBufferBytes && !host_.has_frames(id)) {
      cold_ids_.push_back(id);
    }
  }
}

bool ItemSpace::find_cold_items() {
  if (cold_ids_.empty()) {
    scan_cold_items();
  }
  return !cold_ids_.empty();
}

size_t ItemSpace::offload_cold_items(ShardId receiver, size_t max_bytes) {
  size_t byte_count = 0;
  for (; !cold_ids_.empty() && byte_count < kOffloadBatchBytes; cold_ids_.pop_back()) {
    Item* item = find_item(cold_ids_.back());
    if (item == nullptr || item->is_recently_used || !item->state.is_owned || item->has_remote_holders() ||
        host_.has_frames(item->id) || byte_count + item->body.size() > max_bytes) {
      continue;
    }
    byte_count += item->body.size();
    offer_ownership(item->id, receiver);
    services_.platform.reach_fault_point("ownership.offloaded");
  }
  return byte_count;
}

std::set<ShardId> ItemSpace::list_registered_owners() {
  std::set<ShardId> owners;
  for (const ItemId& id : table_.list_ids()) {
    if (const ItemState& state = find_item(id)->state; is_directory(id) && !state.is_owned) {
      owners.insert(state.registered_owner);
    }
  }
  return owners;
}

void ItemSpace::erase_ended_marks(DepthMarks& marks) const {
  marks.erase_programs([this](uint64_t tag) { return host_.has_program_ended(tag); });
}

}  // namespace neap
