#include "memory/item_ownership.h"

#include "base/assert.h"
#include "base/injected_defect.h"
#include "neap/detail/array_signature.h"

namespace neap {
namespace {

/// Returns whether the owner answers a request for a delta permission with the item. A catalog shard keeps no deltas,
/// and only a shard with the body can refuse a delta to an array with a header.
bool is_delta_unshareable(const Item& item, const Shard& owner) {
  return item.id.kind == ItemKind::kNamed &&
         (owner.get_kind() == ShardKind::kCatalog || item.body.as_string_view().starts_with(internal::kArraySignature));
}

}  // namespace

void ItemOwnership::serve_queue(Item& item) {
  while (serve_next_request(item)) {
  }
  serve_directory_read(item);
}

bool ItemOwnership::serve_next_request(Item& item) {
  ItemState& state = item.state;
  if (!state.awaited_releases.empty() || item.is_write_pinned) {
    return false;
  }
  if (item.has_upgrade_wait()) {
    if (!try_revocation(item)) {
      return false;
    }
    access_.switch_permission(item, Permission::kWrite);
    ItemWaiter* waiter = item.waits.front().waiter;
    item.waits.pop_front();
    waiter->handle_permission(&item);
    return true;
  }
  if (state.queue.empty()) {
    return false;
  }
  PermissionRequest request = state.queue.front();
  if (is_delta(request.permission) && request.requester != context_.shard_id &&
      is_delta_unshareable(item, context_.shard)) {
    request.permission = Permission::kWrite;
  } else if (rounds_.should_move_to_root(item, request)) {
    request.permission = Permission::kWrite;
    context_.services.platform.reach_fault_point("ownership.moved_to_root");
  } else if (rounds_.should_move_to_sole_user(item, request)) {
    request.permission = Permission::kWrite;
    context_.services.platform.reach_fault_point("ownership.moved_to_sole_user");
  }
  if (state.shared_permission != request.permission) {
    if (!try_revocation(item)) {
      return false;
    }
    access_.switch_permission(item, request.permission);
    if (request.permission == Permission::kRead) {
      rounds_.push_copies(item);
    } else if (is_delta(request.permission)) {
      rounds_.record_delta_phase(item.id);
      router_.get_contention().record_change(item.id);
    }
  }
  state.queue.erase(state.queue.begin());
  rounds_.record_request(item.id, request);
  entries_.mark_changed(item, ItemTable::kState);
  if (request.requester == context_.shard_id) {
    item.requested_permissions &= ~get_permission_bit(request.permission);
    access_.wake_waiters(item, request.permission);
    // The item may have come for a delta, and would otherwise leave again unused.
    if (request.permission == Permission::kWrite && item.id.kind == ItemKind::kNamed && !item.waits.empty() &&
        is_delta(item.waits.front().permission)) {
      access_.wake_waiters(item, item.waits.front().permission);
    }
  } else if (request.permission == Permission::kWrite) {
    transfer_ownership(item, request.requester);
  } else {
    sharing_.grant_permission(item, request);
  }
  return true;
}

bool ItemOwnership::try_revocation(Item& item) {
  ItemState& state = item.state;
  if (state.shared_permission == Permission::kRead &&
      NEAP_HAS_DEFECT(is_shared_item(item.id) ? "skipped_named_invalidation" : "skipped_invalidation")) {
    state.holders.clear();
  }
  if (state.shared_permission && !state.holders.empty()) {
    sharing_.revoke_holders(item);
  }
  return !item.has_remote_holders() && item.shared_pin_count == 0;
}

void ItemOwnership::serve_directory_read(Item& item) {
  ItemState& state = item.state;
  const PermissionRequest request{item.id.directory_shard, Permission::kRead};
  // A directory pins no copy, and gets none while its release is awaited. So it delays a writer by one revocation.
  if (item.id.kind == ItemKind::kNamed && state.shared_permission == Permission::kRead &&
      request.requester != context_.shard_id && std::ranges::count(state.awaited_releases, request.requester) == 0 &&
      std::erase(state.queue, request) > 0) {
    entries_.mark_changed(item, ItemTable::kState);
    sharing_.grant_permission(item, request);
  }
}

void ItemOwnership::offer_ownership(const ItemId& id, ShardId receiver) {
  Item& item = entries_.get_item(id);
  if (item.waits.empty() && access_.try_pinnable_permission(item, Permission::kWrite)) {
    transfer_ownership(item, receiver);
  } else if (item.state.is_owned &&
             std::ranges::count(item.state.queue, receiver, &PermissionRequest::requester) == 0) {
    router_.accept_message(item, {.item = id, .origin = receiver, .content = Permission::kWrite});
  }
}

void ItemOwnership::transfer_ownership(Item& item, ShardId receiver) {
  ItemState& state = item.state;
  NEAP_ASSERT(state.is_owned && !state.shared_permission && item.deltas.empty());
  std::vector<Message> payloads;
  context_.host.send_item_message(
      receiver, OwnershipTransfer{item.id, state.value, std::move(state.marks), item.body, state.move_count + 1,
                                  std::exchange(state.queue, {}), context_.host.export_attachment(item.id, payloads)});
  entries_.clear_value(item);
  // The channel is FIFO, so whatever this shard sends to `receiver` from now on arrives after the item.
  router_.record_owner(item, receiver, state.move_count + 1);
  if (NEAP_HAS_DEFECT("retained_ownership")) {
    state.is_owned = true;
  }
  for (Message& payload : payloads) {
    router_.send_to_owner(item.id, std::move(payload));
  }
  context_.services.platform.reach_fault_point("ownership.sent");
}

void ItemOwnership::handle_message(ShardId sender, OwnershipTransfer& transfer) {
  Item& item = entries_.insert_item(transfer.item);
  ItemState& state = item.state;
  if (NEAP_HAS_DEFECT("skipped_named_invalidation")) {
    state.shared_permission.reset();  // The assertion would end the run before its history is checked.
  }
  NEAP_ASSERT(!state.is_owned && !state.shared_permission);
  state.value = transfer.value;
  context_.erase_ended_marks(transfer.marks);
  state.marks = std::move(transfer.marks);
  item.body = std::move(transfer.body);
  NEAP_DEFECT_FALSIFIES("wrong_moved_item", item.body);
  router_.get_contention().record_arrival(item.id, transfer.move_count, transfer.queue.size());
  // The local writer goes first, or the item could leave again unused.
  state.queue.insert(state.queue.begin(), transfer.queue.begin(), transfer.queue.end());
  state.queue.insert(state.queue.begin(), {context_.shard_id, Permission::kWrite});
  item.requested_permissions = 0;
  entries_.mark_changed(item, ItemTable::kAllParts);
  entries_.schedule_item(item);
  context_.host.import_attachment(item.id, transfer.attachment);
  router_.record_owner(item, context_.shard_id, transfer.move_count);
  if (!context_.is_directory(item.id) && sender != context_.host.find_directory(item.id)) {
    context_.host.send_item_message(context_.host.find_directory(item.id), OwnerNotice{item.id, transfer.move_count});
  }
  ++context_.services.counters.migrated_item_count;
  context_.services.platform.reach_fault_point("ownership.received");
}

}  // namespace neap
