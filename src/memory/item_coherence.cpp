// How an owner serves its queue of requests, and how ownership moves.
#include "base/assert.h"
#include "base/injected_defect.h"
#include "memory/item_space.h"

namespace neap {

void ItemSpace::handle_message(ShardId sender, ItemMessage message) {
  std::visit([this, sender](auto& content) { this->receive(sender, content); }, message);
  serve_scheduled_items();
}

void ItemSpace::serve_scheduled_items() {
  schedule_idle_releases();
  for (; !scheduled_ids_.empty(); scheduled_ids_.pop_front()) {
    if (Item* item = find_item(scheduled_ids_.front())) {
      item->is_scheduled = false;
      serve_item(*item);
    }
  }
  host_.handle_service_end();
}

void ItemSpace::serve_item(Item& item) {
  if (item.state.is_owned) {
    merge_early(item);
    serve_queue(item);
  } else {
    serve_holder(item);
  }
  if (!has_programs_) {
    evict_unused_copy(item);
    return_unused_item(item);
  }
  while (item.is_freed && !item.waits.empty()) {
    ItemWaiter* waiter = item.waits.front().waiter;
    item.waits.pop_front();
    waiter->handle_permission(nullptr);
  }
  for (const Item::Wait& wait : item.waits) {
    if (!wait.needs_existence || !item.state.is_owned || item.state.value.exists) {
      request_permission(item, wait.permission);
    }
  }
  for (size_t index = 0; !item.state.is_owned && index < item.state.queue.size(); ++index) {
    request_permission(item, item.state.queue[index].permission);
  }
  if (is_redundant(item)) {
    table_.erase_item(item);
  } else if (is_releasable_element(item)) {
    host_.handle_absent_element(item.id);
  }
}

/// Returns whether get_item() would recreate an equivalent entry.
bool ItemSpace::is_redundant(const Item& item) const {
  const ItemState& state = item.state;
  if (!item.waits.empty() || item.is_write_pinned || item.delta_pin_count > 0) {
    return false;
  }
  if (item.is_freed) {
    return true;
  }
  if (is_directory(item.id)) {
    return item.id.kind != ItemKind::kSingle && state.move_count == 0 && !state.value.exists &&
           state.value.is_lost == is_lost_by_default(item.id) && !state.value.is_sealed && state.marks.empty() &&
           state.queue.empty() && !item.has_remote_holders();
  }
  return !state.is_owned && !state.shared_permission && state.queue.empty() && item.requested_permissions == 0;
}

void ItemSpace::serve_queue(Item& item) {
  ItemState& state = item.state;
  while (!state.queue.empty() && state.awaited_releases.empty() && !item.is_write_pinned) {
    PermissionRequest request = state.queue.front();
    if (should_move_to_root(item, request)) {
      request.permission = Permission::kWrite;
      services_.platform.reach_fault_point("ownership.moved_to_root");
    }
    if (state.shared_permission != request.permission) {
      if (state.shared_permission == Permission::kRead &&
          NEAP_HAS_DEFECT(is_shared_item(item.id) ? "skipped_named_invalidation" : "skipped_invalidation")) {
        state.holders.clear();
      }
      if (state.shared_permission && !state.holders.empty()) {
        revoke_holders(item);
      }
      if (item.has_remote_holders() || item.delta_pin_count > 0) {
        return;
      }
      switch_permission(item, request.permission);
      if (request.permission == Permission::kRead) {
        push_copies(item);
      } else if (is_delta(request.permission)) {
        round_predictor_.record_delta_phase(item.id);
      }
    }
    state.queue.erase(state.queue.begin());
    table_.mark_changed(item, ItemTable::kState);
    if (request.requester == shard_id_) {
      item.requested_permissions &= ~get_permission_bit(request.permission);
      wake_waiters(item, request.permission);
    } else if (request.permission == Permission::kWrite) {
      transfer_ownership(item, request.requester);
    } else {
      grant_permission(item, request);
    }
  }
}

void ItemSpace::wake_waiters(Item& item, Permission permission) {
  // A waiter may add or remove waits, so no iterator survives a call; the count keeps later arrivals for a later turn.
  for (size_t remaining = item.waits.size(); remaining > 0; --remaining) {
    const auto wait = std::ranges::find_if(item.waits, [&](const Item::Wait& candidate) {
      return candidate.permission == permission && (!candidate.needs_existence || item.state.value.exists);
    });
    if (wait == item.waits.end() || !try_permission(item, permission)) {
      return;
    }
    ItemWaiter* waiter = wait->waiter;
    item.waits.erase(wait);
    waiter->handle_permission(&item);
  }
}

void ItemSpace::offer_ownership(const ItemId& id, ShardId receiver) {
  Item& item = get_item(id);
  if (item.waits.empty() && try_pinnable_permission(item, Permission::kWrite)) {
    transfer_ownership(item, receiver);
  } else if (item.state.is_owned &&
             std::ranges::count(item.state.queue, receiver, &PermissionRequest::requester) == 0) {
    accept_message(item, {.item = id, .origin = receiver, .content = Permission::kWrite});
  }
}

void ItemSpace::transfer_ownership(Item& item, ShardId receiver) {
  ItemState& state = item.state;
  NEAP_ASSERT(state.is_owned && !state.shared_permission && item.deltas.empty());
  std::vector<Message> payloads;
  host_.send_item_message(
      receiver, OwnershipTransfer{item.id, state.value, std::move(state.marks), item.body, state.move_count + 1,
                                  std::exchange(state.queue, {}), host_.export_attachment(item.id, payloads)});
  clear_value(item);
  // The channel is FIFO, so whatever this shard sends to `receiver` from now on arrives after the item.
  record_owner(item, receiver, state.move_count + 1);
  if (NEAP_HAS_DEFECT("retained_ownership")) {
    state.is_owned = true;
  }
  for (Message& payload : payloads) {
    send_to_owner(item.id, std::move(payload));
  }
  services_.platform.reach_fault_point("ownership.sent");
}

void ItemSpace::clear_value(Item& item) {
  item.state.shared_permission.reset();
  item.state.value = {};
  item.state.marks = {};
  item.body = {};
  item.body_handle.reset();
  table_.mark_changed(item, ItemTable::kAllParts);
  schedule_item(item);
}

void ItemSpace::receive(ShardId sender, OwnershipTransfer& transfer) {
  Item& item = table_.insert_item(transfer.item);
  ItemState& state = item.state;
  if (NEAP_HAS_DEFECT("skipped_named_invalidation")) {
    state.shared_permission.reset();  // The assertion would end the run before its history is checked.
  }
  NEAP_ASSERT(!state.is_owned && !state.shared_permission);
  state.value = transfer.value;
  erase_ended_marks(transfer.marks);
  state.marks = std::move(transfer.marks);
  item.body = std::move(transfer.body);
  // The local writer goes first, or the item could leave again unused.
  state.queue.insert(state.queue.begin(), transfer.queue.begin(), transfer.queue.end());
  state.queue.insert(state.queue.begin(), {shard_id_, Permission::kWrite});
  item.requested_permissions = 0;
  table_.mark_changed(item, ItemTable::kAllParts);
  schedule_item(item);
  host_.import_attachment(item.id, transfer.attachment);
  record_owner(item, shard_id_, transfer.move_count);
  if (!is_directory(item.id) && sender != find_directory(item.id)) {
    host_.send_item_message(find_directory(item.id), OwnerNotice{item.id, transfer.move_count});
  }
  ++services_.counters.migrated_item_count;
  services_.platform.reach_fault_point("ownership.received");
}

}  // namespace neap
