#include "memory/item_space.h"

namespace neap {
namespace {

/// Passes `content` to the first part that handles its type.
void dispatch_message(ShardId sender, auto& content, auto& part, auto&... other_parts) {
  if constexpr (requires { part.handle_message(sender, content); }) {
    part.handle_message(sender, content);
  } else {
    dispatch_message(sender, content, other_parts...);
  }
}

}  // namespace

ItemSpace::ItemSpace(MemoryServices& services, Shard& shard, ItemSpaceHost& host, std::string key_prefix,
                     const RecordMap& records)
    : context_{services, shard, shard.get_id(), host},
      tree_(services.membership, shard.get_kind(), services.platform.limits->permission_fan_out),
      entries_(context_, std::move(key_prefix), records, [this] { serve_scheduled_items(); }),
      router_(context_, entries_, tree_),
      rounds_(context_, entries_, tree_),
      access_(context_, entries_, router_, rounds_),
      sharing_(context_, entries_, tree_, router_, rounds_, access_,
               [this](const Item& copy) {
                 evictor_.track_copy(copy);
                 evictor_.scan_cold_items();
               }),
      ownership_(context_, entries_, router_, rounds_, access_, sharing_),
      evictor_(context_, entries_, sharing_, ownership_),
      reclaimer_(context_, entries_, sharing_, ownership_),
      salvager_(context_, entries_, router_, access_) {
  for (const ItemId& id : entries_.list_ids()) {
    Item& item = entries_.insert_item(id);
    if (item.state.is_owned && item.has_remote_holders()) {
      access_.offer_body(item);
    }
    evictor_.track_copy(item);
    entries_.schedule_item(item);
  }
}

void ItemSpace::handle_message(ShardId sender, ItemMessage message) {
  std::visit([&](auto& content) { dispatch_message(sender, content, router_, sharing_, ownership_, salvager_); },
             message);
  serve_scheduled_items();
}

void ItemSpace::serve_scheduled_items() {
  rounds_.schedule_idle_releases();
  entries_.drain_scheduled_items([this](Item& item) { serve_item(item); });
  context_.host.handle_service_end();
}

void ItemSpace::offer_copy(const ItemId& id, ShardId receiver) {
  // Beyond this many, the PermissionTree is faster.
  constexpr size_t kMaxHolderCount = 128;
  constexpr size_t kMaxLargeHolderCount = 4;
  Item* item = entries_.find_item(id);
  if (item == nullptr || !item->state.is_owned || !item->state.value.exists || item->is_write_pinned ||
      !item->waits.empty() || item->state.shared_permission.value_or(Permission::kRead) != Permission::kRead) {
    return;
  }
  const ItemState& state = item->state;
  if (state.holders.size() + state.queue.size() <
          (state.value.size <= kMaxSmallBodyBytes ? kMaxHolderCount : kMaxLargeHolderCount) &&
      std::ranges::count(state.holders, receiver) == 0) {
    entries_.queue_request(*item, {receiver, Permission::kRead});
  }
}

void ItemSpace::serve_item(Item& item) {
  if (item.state.is_owned) {
    rounds_.merge_early(item);
    ownership_.serve_queue(item);
  } else {
    sharing_.serve_holder(item);
  }
  reclaimer_.release_if_unused(item);
  while (item.is_freed && !item.waits.empty()) {
    ItemWaiter* waiter = item.waits.front().waiter;
    item.waits.pop_front();
    waiter->handle_permission(nullptr);
  }
  const Mobility mobility = router_.refer_waiters(item);
  for (const Item::Wait& wait : item.waits) {
    if (!wait.is_upgrade && (!wait.needs_existence || !item.state.is_owned || item.state.value.exists)) {
      router_.request_permission(item, wait.permission, mobility);
    }
  }
  for (size_t index = 0; !item.state.is_owned && index < item.state.queue.size(); ++index) {
    router_.request_permission(item, item.state.queue[index].permission);
  }
  if (entries_.is_redundant(item)) {
    entries_.erase_item(item);
  } else if (ItemReclaimer::is_releasable_element(item)) {
    context_.host.handle_absent_element(item.id);
  }
}

}  // namespace neap
