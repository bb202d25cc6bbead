#include "memory/item_router.h"

namespace neap {
namespace {

constexpr size_t kMaxHintCount = 65536;

bool needs_request(const Item& item, Permission permission) {
  const bool is_held = !item.state.is_owned && item.state.shared_permission == permission;
  return !is_held && !item.is_freed && (item.requested_permissions & get_permission_bit(permission)) == 0;
}

/// Returns whether a frame in `requester` follows a referral to `home`.
bool accepts_referral(const ItemId& id, bool is_owner, Mobility mobility, ShardId requester, ShardId home) {
  if (home <= kCatalogShardCount || home == requester || mobility == Mobility::kNone) {
    return false;
  }
  // Of two shards that take turns with the item, exactly one gives way. The order differs between items, so their
  // homes do.
  const auto compute_rank = [&id](ShardId shard) { return derive_uid({id.low, id.index}, shard).low; };
  return mobility == Mobility::kLowerShard ? home < requester
                                           : !is_owner || compute_rank(home) < compute_rank(requester);
}

}  // namespace

void ItemRouter::send_to_owner(const ItemId& id, Message payload) {
  send_routed({.item = id, .origin = context_.shard_id, .content = std::move(payload)});
}

void ItemRouter::request_permission(Item& item, Permission permission, Mobility mobility) {
  const ItemState& state = item.state;
  if (!needs_request(item, permission)) {
    return;
  }
  item.requested_permissions |= get_permission_bit(permission);
  if (is_delta(permission)) {
    tree_.record_delta_request(item.id);
  }
  const bool is_hot = !state.is_owned && permission != Permission::kWrite && !is_shared_item(item.id) &&
                      (!state.queue.empty() || tree_.is_predicted_hot(item.id));
  if (mobility != Mobility::kNone) {
    send_routed({.item = item.id, .origin = context_.shard_id, .content = MobileRequest{permission, mobility}});
  } else if (!is_hot || !send_to_relay(item.id, {context_.shard_id, permission})) {
    send_routed({.item = item.id, .origin = context_.shard_id, .content = permission});
  }
  context_.services.platform.reach_fault_point(permission == Permission::kWrite ? "ownership.requested"
                                                                                : "permission.requested");
}

Mobility ItemRouter::refer_waiters(Item& item) {
  Mobility mobility = item.waits.empty() ? Mobility::kNone : Mobility::kAnyShard;
  for (auto wait = item.waits.begin(); wait != item.waits.end() && mobility != Mobility::kNone; ++wait) {
    mobility = std::min(mobility, wait->mobility);
  }
  const ShardId home = mobility == Mobility::kNone ? kNoShard : contention_.find_home(item.id);
  while (accepts_referral(item.id, item.state.is_owned, mobility, context_.shard_id, home)) {
    // A waiter may remove other waits, so no iterator survives a call.
    const auto wait = std::ranges::find_if(item.waits, [&](const Item::Wait& candidate) {
      return candidate.mobility >= mobility && needs_request(item, candidate.permission);
    });
    if (wait == item.waits.end()) {
      break;
    }
    ItemWaiter* waiter = wait->waiter;
    item.waits.erase(wait);
    waiter->handle_referral(home);
  }
  return mobility;
}

bool ItemRouter::refer_request(const Item& item, ShardId requester, const MobileRequest& request) {
  const auto requests = item.state.queue | std::views::reverse;
  const auto last_write = std::ranges::find(requests, Permission::kWrite, &PermissionRequest::permission);
  ItemReferral referral{item.id, request.permission,
                        last_write == requests.end() ? context_.shard_id : last_write->requester};
  if (!accepts_referral(item.id, requester == context_.shard_id, request.mobility, requester, referral.home) ||
      !contention_.is_contended(item.id, item.state.queue.size())) {
    return false;
  }
  contention_.record_sent_referral();
  if (requester == context_.shard_id) {
    handle_message(requester, referral);
  } else {
    context_.host.send_item_message(requester, referral);
  }
  context_.services.platform.reach_fault_point("referral.sent");
  return true;
}

void ItemRouter::handle_message(ShardId sender, ItemReferral& referral) {
  Item* item = entries_.find_item(referral.item);
  if (item == nullptr) {
    return;
  }
  item->requested_permissions &= ~get_permission_bit(referral.permission);
  // The item may have overtaken the referral of a former owner.
  if (!item->state.is_owned || sender == context_.shard_id) {
    contention_.set_home(item->id, referral.home);
  }
  entries_.schedule_item(*item);
  context_.services.platform.reach_fault_point("referral.received");
}

void ItemRouter::count_request(const ItemId& id, std::string_view name) {
  context_.services.counters.hot_items.record_request(id, context_.services.platform.loop.get_time(), name);
}

ShardId ItemRouter::get_probable_owner(const ItemId& id) {
  if (entries_.is_owned(id)) {
    return context_.shard_id;
  }
  if (const Item* item = context_.is_directory(id) ? entries_.find_item(id) : nullptr) {
    return item->state.registered_owner;
  }
  const auto hint = owner_hints_.find(id);
  return hint == owner_hints_.end() ? context_.host.find_directory(id) : hint->second;
}

void ItemRouter::send_routed(OwnerMessage message) {
  if (const auto hint = owner_hints_.find(message.item); hint != owner_hints_.end()) {
    context_.host.send_item_message(hint->second, std::move(message));
  } else {
    route_message(std::move(message));
  }
}

bool ItemRouter::send_to_relay(const ItemId& id, const PermissionRequest& request) {
  const ShardId relay = tree_.find_parent(id, request.requester);
  if (relay == kNoShard || relay == context_.shard_id) {
    return false;
  }
  context_.host.send_item_message(relay, RelayRequest{id, request});
  return true;
}

void ItemRouter::handle_message(ShardId sender, OwnerMessage& message) {
  message.is_forwarded = sender != message.origin;
  if (const auto hint = owner_hints_.find(message.item);
      hint != owner_hints_.end() && !message.is_forwarded && std::holds_alternative<Message>(message.content) &&
      !is_shared_item(message.item) && !entries_.is_owned(message.item)) {
    context_.services.platform.reach_fault_point("directory.bypassed");
    context_.host.send_item_message(hint->second, std::move(message));
    return;
  }
  route_message(std::move(message));
}

void ItemRouter::route_message(OwnerMessage message) {
  const ItemId id = message.item;
  Item* item = context_.is_directory(id) ? &entries_.get_item(id) : entries_.find_item(id);
  if (item != nullptr && item->state.is_owned) {
    accept_message(*item, message);
  } else if (item == nullptr || !context_.is_directory(id)) {
    context_.services.platform.reach_fault_point("directory.consulted");
    context_.host.send_item_message(context_.host.find_directory(id), std::move(message));
  } else if (item->is_freed) {
    reject_message(message);
  } else if (message.min_move_count > item->state.move_count || item->awaits_salvage()) {
    context_.services.platform.reach_fault_point("directory.parked");
    item->parked_messages.push_back(std::move(message));
    entries_.mark_changed(*item, ItemTable::kParked);
  } else {
    context_.services.platform.reach_fault_point("directory.forwarded");
    message.min_move_count = item->state.move_count + 1;
    context_.host.send_item_message(item->state.registered_owner, std::move(message));
  }
}

void ItemRouter::accept_message(Item& item, const OwnerMessage& message) {
  if (message.origin != context_.shard_id) {
    count_request(item.id);
  }
  const auto* mobile = std::get_if<MobileRequest>(&message.content);
  if (mobile != nullptr && refer_request(item, message.origin, *mobile)) {
    return;
  }
  if (const Permission* permission =
          mobile != nullptr ? &mobile->permission : std::get_if<Permission>(&message.content)) {
    if (const PermissionRequest request{message.origin, *permission}; !redirect_request(item, request)) {
      entries_.queue_request(item, request);
    }
    return;
  }
  if (message.is_forwarded && message.origin != context_.shard_id) {
    context_.host.send_item_message(message.origin, OwnerNotice{item.id, item.state.move_count});
  }
  context_.host.handle_payload(item.id, std::get<Message>(message.content));
}

bool ItemRouter::redirect_request(const Item& item, const PermissionRequest& request) {
  const ItemState& state = item.state;
  // A shared item outlives the loss of a holder, which must not take the releases of others with it.
  if (is_shared_item(item.id) || request.requester == context_.shard_id || request.permission == Permission::kWrite ||
      is_large_copy(state, request.permission)) {
    return false;
  }
  const size_t holder_count = (state.shared_permission == request.permission ? state.holders.size() : 0) +
                              std::ranges::count(state.queue, request.permission, &PermissionRequest::permission);
  if (holder_count == 0 || holder_count < tree_.get_direct_holder_limit() || !send_to_relay(item.id, request)) {
    return false;
  }
  context_.services.platform.reach_fault_point("permission.redirected");
  return true;
}

void ItemRouter::reject_message(const OwnerMessage& message) {
  if (const auto* payload = std::get_if<Message>(&message.content)) {
    context_.host.handle_undeliverable_payload(message.item, *payload);
  } else if (message.origin != context_.shard_id) {
    // Not an error yet: the request may be a prefetch, or a duplicate from before a failover.
    context_.host.send_item_message(message.origin, FreeNotice{message.item});
  }
}

void ItemRouter::handle_message(ShardId /*sender*/, RelayRequest& relayed) {
  if (Item& item = entries_.get_item(relayed.item); item.is_freed) {
    reject_message({.item = item.id, .origin = relayed.request.requester, .content = relayed.request.permission});
  } else {
    entries_.queue_request(item, relayed.request);
  }
}

void ItemRouter::handle_message(ShardId sender, OwnerNotice& notice) {
  Item* item = entries_.find_item(notice.item);
  if (!context_.is_directory(notice.item)) {
    if (item == nullptr || !item->state.is_owned) {
      set_hint(notice.item, sender);
    }
  } else if (item != nullptr && !item->is_freed && notice.move_count > item->state.move_count) {
    context_.services.platform.reach_fault_point("directory.registered");
    record_owner(*item, sender, notice.move_count);
  }
}

void ItemRouter::record_owner(Item& item, ShardId owner, uint64_t move_count) {
  item.state.is_owned = owner == context_.shard_id;
  item.state.move_count = move_count;
  entries_.mark_changed(item, ItemTable::kState);
  if (!context_.is_directory(item.id)) {
    set_hint(item.id, owner);
    return;
  }
  item.state.registered_owner = owner;
  entries_.mark_changed(item, ItemTable::kParked);
  for (OwnerMessage& message : std::exchange(item.parked_messages, {})) {
    route_message(std::move(message));
  }
}

void ItemRouter::set_hint(const ItemId& id, ShardId owner) {
  if (owner == context_.shard_id || owner == context_.host.find_directory(id) || context_.is_directory(id)) {
    owner_hints_.erase(id);
    return;
  }
  if (owner_hints_.size() >= kMaxHintCount) {
    owner_hints_.clear();
  }
  owner_hints_[id] = owner;
}

void ItemRouter::handle_message(ShardId /*sender*/, FreeNotice& notice) {
  if (Item* item = entries_.find_item(notice.item)) {
    mark_freed(*item);
  }
}

void ItemRouter::mark_freed(Item& item) {
  const ItemState state = std::exchange(item.state, {});
  item.is_freed = true;
  context_.services.platform.reach_fault_point("item.freed");
  owner_hints_.erase(item.id);
  entries_.mark_changed(item, ItemTable::kAllParts);
  entries_.schedule_item(item);
  std::vector<Message> payloads;
  context_.host.export_attachment(item.id, payloads);
  for (const Message& payload : payloads) {
    context_.host.handle_undeliverable_payload(item.id, payload);
  }
  for (const OwnerMessage& message : std::exchange(item.parked_messages, {})) {
    reject_message(message);
  }
  for (const PermissionRequest& request : state.queue) {
    reject_message({.item = item.id, .origin = request.requester, .content = request.permission});
  }
}

}  // namespace neap
