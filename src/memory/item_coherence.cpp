// How permissions and ownership are granted, revoked and moved.
#include "base/assert.h"
#include "base/injected_defect.h"
#include "memory/item_space.h"

namespace neap {
namespace {

/// The number of releases that one shard merges. It bounds the delta bytes that arrive over any one link.
constexpr size_t kRevocationFanOut = 8;
/// Sending a body of this size takes about as long as opening a connection.
constexpr uint32_t kMaxQuickBodyBytes = 256U << 10U;

/// Returns the holder from which the one at `index` fetches the body. For a large body they form a binary tree. For a
/// small one it is the earlier holder with the nearest id, so that the same few connections serve every round.
ShardId choose_body_source(const ItemState& state, size_t index, ShardId requester) {
  if (state.value.size > kMaxQuickBodyBytes) {
    return state.holders[index / 2 - 1];
  }
  return std::ranges::min(std::span(state.holders).first(index), {},
                          [requester](ShardId holder) { return holder ^ requester; });
}

}  // namespace

void ItemSpace::handle_message(ShardId sender, ItemMessage message) {
  std::visit([this, sender](auto& content) { this->receive(sender, content); }, message);
  serve_scheduled_items();
}

void ItemSpace::serve_scheduled_items() {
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
    serve_queue(item);
  } else {
    serve_holder(item);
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
  return !state.is_owned && !state.shared_permission && state.revoker == kNoShard && item.requested_permissions == 0;
}

void ItemSpace::serve_queue(Item& item) {
  ItemState& state = item.state;
  while (!state.queue.empty() && state.awaited_releases.empty() && !item.is_write_pinned) {
    const PermissionRequest request = state.queue.front();
    if (state.shared_permission != request.permission) {
      if (state.shared_permission == Permission::kRead &&
          NEAP_HAS_DEFECT(is_shared_item(item.id) ? "skipped_named_invalidation" : "skipped_invalidation")) {
        state.holders.clear();
      }
      if (state.shared_permission && !state.holders.empty()) {
        std::ranges::sort(state.holders);  // The same tree in every round needs no new connections.
        revoke_holders(item, *state.shared_permission, std::exchange(state.holders, {}));
      }
      if (item.has_remote_holders() || item.delta_pin_count > 0) {
        return;
      }
      switch_permission(item, request.permission);
    }
    state.queue.erase(state.queue.begin());
    table_.mark_changed(item, ItemTable::kState);
    if (request.requester == shard_id_) {
      item.requested_permissions &= ~get_permission_bit(request.permission);
      wake_waiters(item, request.permission);
    } else if (request.permission == Permission::kWrite) {
      transfer_ownership(item, request.requester);
    } else if (!services_.membership.get_view().is_shard_lost(request.requester)) {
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

void ItemSpace::grant_permission(Item& item, const PermissionRequest& request) {
  ItemState& state = item.state;
  // An input never changes, so its copies are dropped without notice and may be requested again.
  const bool is_input = item.id.kind == ItemKind::kInput;
  const size_t index = std::ranges::find(state.holders, request.requester) - state.holders.begin();
  if (index < state.holders.size() && !is_input) {
    return;  // The requester failed over and repeated a request whose grant it will still receive.
  }
  if (index == state.holders.size() && (!is_input || state.value.exists)) {
    state.holders.push_back(request.requester);
  }
  offer_body(item);
  const bool has_small_body = request.permission == Permission::kRead && state.value.size <= kMaxSmallBodyBytes;
  host_.send_item_message(
      request.requester,
      PermissionGrant{item.id, request.permission, state.value, state.marks.select_conflicting(request.permission),
                      has_small_body ? item.body : Buffer(),
                      index < 2 ? shard_id_ : choose_body_source(state, index, request.requester)});
  services_.platform.reach_fault_point("permission.granted");
}

void ItemSpace::offer_body(Item& item) {
  if (item.state.shared_permission == Permission::kRead && item.body.size() > kMaxSmallBodyBytes && !item.body_handle) {
    item.body_handle = services_.body_exchange.offer_body(item.state.value.version, item.body);
  }
}

void ItemSpace::receive(ShardId sender, PermissionGrant& grant) {
  const Item* existing = find_item(grant.item);
  if (grant.item.kind == ItemKind::kInput && (existing == nullptr || existing->state.shared_permission)) {
    return;
  }
  Item& item = table_.insert_item(grant.item);
  NEAP_ASSERT(!item.state.is_owned && !item.state.shared_permission);
  item.requested_permissions &= ~get_permission_bit(grant.permission);
  item.state.shared_permission = grant.permission;
  item.state.grantor = sender;
  item.state.value = grant.value;
  grant.marks.merge_mode(item.state.marks, grant.permission);  // Subordinates may have been released already.
  item.state.marks = std::move(grant.marks);
  item.body = std::move(grant.small_body);
  if (grant.permission == Permission::kRead) {
    ++services_.counters.copied_item_count;
    load_copy_body(item, grant.body_source);
    item.is_recently_used = true;
    evict_cold_copies();
  }
  set_hint(item.id, sender);
  table_.mark_changed(item, ItemTable::kState | ItemTable::kBody);
  schedule_item(item);
  services_.platform.reach_fault_point("permission.received");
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
  NEAP_ASSERT(!state.is_owned && !state.shared_permission && state.revoker == kNoShard);
  state.value = transfer.value;
  erase_ended_marks(transfer.marks);
  state.marks = std::move(transfer.marks);
  item.body = std::move(transfer.body);
  // The local writer goes first, or the item could leave again unused.
  state.queue = std::move(transfer.queue);
  state.queue.insert(state.queue.begin(), {shard_id_, Permission::kWrite});
  item.requested_permissions = 0;
  table_.mark_changed(item, ItemTable::kAllParts);
  schedule_item(item);
  host_.import_attachment(item.id, transfer.attachment);
  record_owner(item, shard_id_, transfer.move_count);
  if (!is_directory(item.id) && sender != item.id.directory_shard) {
    host_.send_item_message(item.id.directory_shard, OwnerNotice{item.id, transfer.move_count});
  }
  ++services_.counters.migrated_item_count;
  services_.platform.reach_fault_point("ownership.received");
}

void ItemSpace::revoke_holders(Item& item, Permission permission, std::span<const ShardId> holders) {
  // A shared item outlives the loss of a holder, which must not take the releases of others with it.
  const size_t fan_out = is_shared_item(item.id) ? holders.size() : std::min(holders.size(), kRevocationFanOut);
  for (size_t child = 0; child < fan_out; ++child) {
    const size_t begin = holders.size() * child / fan_out;
    const auto group = holders.subspan(begin, holders.size() * (child + 1) / fan_out - begin);
    item.state.awaited_releases.push_back(group.front());
    host_.send_item_message(group.front(), Revocation{item.id, permission, {group.begin() + 1, group.end()}});
    services_.platform.reach_fault_point("revocation.sent");
  }
  table_.mark_changed(item, ItemTable::kState);
}

void ItemSpace::receive(ShardId sender, Revocation& revocation) {
  // It can overtake the grant, which comes straight from the owner. The release then waits for the grant.
  Item& item = table_.insert_item(revocation.item);
  item.state.revoker = sender;
  item.state.revoked_permission = revocation.permission;
  revoke_holders(item, revocation.permission, revocation.subordinates);
  schedule_item(item);
  services_.platform.reach_fault_point(revocation.subordinates.empty() ? "revocation.received" : "revocation.relayed");
}

void ItemSpace::serve_holder(Item& item) {
  ItemState& state = item.state;
  if (!state.shared_permission) {
    return;
  }
  const Permission permission = *state.shared_permission;
  // A copy serves the readers that wait for its body before it is released, or frequent writes could starve them.
  const bool is_loading = permission == Permission::kRead &&
                          std::ranges::count(item.waits, permission, &Item::Wait::permission) > 0 &&
                          !load_copy_body(item, state.grantor);
  // New pins must not prolong a revocation that already waits for pins.
  if (state.revoker == kNoShard || item.delta_pin_count == 0) {
    wake_waiters(item, permission);
  }
  if (state.revoker == kNoShard || !state.awaited_releases.empty() || item.delta_pin_count > 0 || is_loading) {
    return;
  }
  PermissionRelease release{item.id, {}, std::exchange(item.deltas, {})};
  release.marks.merge_mode(state.marks, permission);
  host_.send_item_message(std::exchange(state.revoker, kNoShard), std::move(release));
  clear_value(item);
  ++services_.counters.invalidation_count;
  services_.platform.reach_fault_point("permission.released");
}

void ItemSpace::receive(ShardId sender, PermissionRelease& release) {
  Item* item = find_item(release.item);
  NEAP_ASSERT(item != nullptr);
  ItemState& state = item->state;
  std::erase(state.awaited_releases, sender);
  const Permission permission = state.shared_permission.value_or(state.revoked_permission);
  erase_ended_marks(release.marks);
  state.marks.merge_mode(release.marks, permission);
  bool is_value_undefined = false;
  if (const auto race = item->deltas.merge_set(release.deltas, permission)) {
    host_.handle_race(item->id, *race);
    is_value_undefined = true;
  } else if (item->deltas.get_range_count() > DeltaSet::kMaxRangeCount) {
    host_.handle_delta_overflow(item->id);
    is_value_undefined = true;
  }
  if (is_value_undefined) {
    // Other shards run on until they learn of the failure. A release that never comes keeps the value from them.
    item->deltas = {};
    state.awaited_releases.push_back(kNoShard);
  }
  table_.mark_changed(*item, ItemTable::kState | ItemTable::kDeltas);
  schedule_item(*item);
  services_.platform.reach_fault_point("revocation.answered");
}

}  // namespace neap
