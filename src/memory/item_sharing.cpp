// How a shared permission is granted, relayed, revoked and released.
#include "base/assert.h"
#include "base/injected_defect.h"
#include "memory/item_space.h"

namespace neap {
namespace {

/// The readers of a large body fetch it from each other, and no other shard should have to relay it.
bool is_large_copy(const ItemState& state, Permission permission) {
  return permission == Permission::kRead && state.value.size > kMaxRelayedBodyBytes;
}

/// Returns the shards from which the holder at `index` fetches the body.
BodySources list_body_sources(const Membership& membership, const ItemState& state, size_t index, ShardId grantor,
                              bool is_relay) {
  const std::vector<ShardId>& holders = state.holders;
  if (state.value.size > kMaxRelayedBodyBytes) {
    // Downloads skip a holder on the owner's site, and its substitute would have to serve twice as many.
    std::vector<ShardId> remote_holders;
    const auto& shards = membership.get_view().shards;
    std::ranges::copy_if(std::span(holders).first(index), std::back_inserter(remote_holders), [&](ShardId holder) {
      const auto config = shards.find(holder);
      return config == shards.end() || config->second.primary != membership.get_local_process();
    });
    return choose_body_sources(remote_holders);
  }
  BodySources sources{static_cast<uint32_t>(index), {grantor}};
  if (!is_relay && index >= 2 && index < holders.size()) {
    // With the nearest id, the same few connections serve every round.
    const auto compute_distance = [&](ShardId holder) { return holder ^ holders[index]; };
    sources.shards = {std::ranges::min(std::span(holders).first(index), {}, compute_distance)};
  }
  return sources;
}

}  // namespace

void ItemSpace::request_permission(Item& item, Permission permission) {
  const ItemState& state = item.state;
  const bool is_held = !state.is_owned && state.shared_permission == permission;
  if (is_held || item.is_freed || (item.requested_permissions & get_permission_bit(permission)) != 0) {
    return;
  }
  item.requested_permissions |= get_permission_bit(permission);
  if (is_delta(permission)) {
    tree_.record_delta_request(item.id);
  }
  const bool is_hot = !state.is_owned && permission != Permission::kWrite && !is_shared_item(item.id) &&
                      (!state.queue.empty() || tree_.is_predicted_hot(item.id));
  if (!is_hot || !send_to_relay(item.id, {shard_id_, permission})) {
    send_routed({.item = item.id, .origin = shard_id_, .content = permission});
  }
  services_.platform.reach_fault_point(permission == Permission::kWrite ? "ownership.requested"
                                                                        : "permission.requested");
}

bool ItemSpace::send_to_relay(const ItemId& id, const PermissionRequest& request) {
  const ShardId relay = tree_.find_parent(id, request.requester);
  if (relay == kNoShard || relay == shard_id_) {
    return false;
  }
  host_.send_item_message(relay, RelayRequest{id, request});
  return true;
}

bool ItemSpace::redirect_request(const Item& item, const PermissionRequest& request) {
  const ItemState& state = item.state;
  // A shared item outlives the loss of a holder, which must not take the releases of others with it.
  if (is_shared_item(item.id) || request.requester == shard_id_ || request.permission == Permission::kWrite ||
      is_large_copy(state, request.permission)) {
    return false;
  }
  const size_t holder_count = (state.shared_permission == request.permission ? state.holders.size() : 0) +
                              std::ranges::count(state.queue, request.permission, &PermissionRequest::permission);
  if (holder_count == 0 || holder_count < tree_.get_direct_holder_limit() || !send_to_relay(item.id, request)) {
    return false;
  }
  services_.platform.reach_fault_point("permission.redirected");
  return true;
}

void ItemSpace::queue_request(Item& item, const PermissionRequest& request) {
  services_.platform.reach_fault_point(request.permission == Permission::kWrite ? "ownership.queued"
                                                                                : "permission.queued");
  if (request.permission != Permission::kRead || std::ranges::count(item.state.queue, request) == 0) {
    item.state.queue.push_back(request);
  }
  table_.mark_changed(item, ItemTable::kState);
  schedule_item(item);
}

void ItemSpace::receive(ShardId /*sender*/, RelayRequest& relayed) {
  if (Item& item = get_item(relayed.item); item.is_freed) {
    reject_message({.item = item.id, .origin = relayed.request.requester, .content = relayed.request.permission});
  } else {
    queue_request(item, relayed.request);
  }
}

void ItemSpace::relay_permission(Item& item, Permission permission) {
  const size_t grant_count = std::erase_if(item.state.queue, [&](const PermissionRequest& request) {
    if (request.permission == permission) {
      grant_permission(item, request);
    }
    return request.permission == permission;
  });
  if (grant_count > 0) {
    mark_used(item);
    table_.mark_changed(item, ItemTable::kState);
    services_.platform.reach_fault_point("permission.relayed");
  }
}

void ItemSpace::grant_permission(Item& item, const PermissionRequest& request) {
  if (services_.membership.get_view().is_shard_lost(request.requester)) {
    return;
  }
  ItemState& state = item.state;
  // An input never changes, so its copies are dropped without notice and may be requested again.
  const bool is_input = item.id.kind == ItemKind::kInput;
  const size_t index =
      is_input ? std::ranges::find(state.holders, request.requester) - state.holders.begin() : state.holders.size();
  if (index == state.holders.size() && (!is_input || state.value.exists)) {
    state.holders.push_back(request.requester);
  }
  offer_body(item);
  PermissionGrant grant{item.id, request.permission, state.value, state.marks.select_conflicting(request.permission)};
  if (request.permission == Permission::kRead && state.value.size <= kMaxSmallBodyBytes) {
    grant.small_body = item.body;
  }
  const bool is_large = is_large_copy(state, request.permission);
  const bool is_relay = !state.is_owned || tree_.is_hot_root(item.id, shard_id_);
  grant.owner = state.is_owned ? shard_id_ : state.owner;
  if (request.permission == Permission::kRead && state.value.size > kMaxSmallBodyBytes) {
    grant.body_sources = list_body_sources(services_.membership, state, index, shard_id_, is_relay);
  }
  grant.is_relay_shared = is_relay && !is_large && (item.is_relay_shared || index + state.queue.size() > 1);
  host_.send_item_message(request.requester, std::move(grant));
  services_.platform.reach_fault_point("permission.granted");
}

void ItemSpace::mark_used(Item& item) {
  item.idle_count_at_use = idle_count_;
  item.is_recently_used = true;
  if (std::exchange(item.is_unused_push, false)) {
    round_predictor_.record_pushed_copy(item.id, true);
  }
}

void ItemSpace::offer_body(Item& item) {
  if (item.state.shared_permission == Permission::kRead && item.body.size() > kMaxSmallBodyBytes && !item.body_handle) {
    item.body_handle =
        services_.body_exchange.offer_body(item.state.value.version, item.body, make_damage_reporter(item.id));
  }
}

void ItemSpace::receive(ShardId sender, PermissionGrant& grant) {
  const Item* existing = find_item(grant.item);
  if (grant.item.kind == ItemKind::kInput && (existing == nullptr || existing->state.shared_permission)) {
    return;
  }
  Item& item = table_.insert_item(grant.item);
  ItemState& state = item.state;
  const bool was_requested = (item.requested_permissions & get_permission_bit(grant.permission)) != 0;
  item.requested_permissions &= ~get_permission_bit(grant.permission);
  schedule_item(item);
  if (state.is_owned || state.shared_permission) {
    NEAP_ASSERT(state.shared_permission == grant.permission);
    host_.send_item_message(sender, PermissionRelease{item.id});
    services_.platform.reach_fault_point("permission.declined");
    return;
  }
  state.shared_permission = grant.permission;
  state.grantor = sender;
  state.owner = grant.owner;
  state.value = grant.value;
  state.marks = std::move(grant.marks);
  item.body = std::move(grant.small_body);
  item.is_relay_shared = grant.is_relay_shared;
  if (grant.permission == Permission::kRead) {
    ++services_.counters.copied_item_count;
    if (!is_large_copy(state, grant.permission) || state.queue.empty() || !item.waits.empty()) {
      load_copy_body(item, grant.body_sources);
    }
    item.is_recently_used = true;
    item.is_unused_push = !was_requested;
    round_predictor_.record_read_grant(item.id, was_requested);
    push_copies(item);
    scan_cold_items();
  } else {
    round_predictor_.record_delta_grant(item.id, grant.value.version);
    if (round_predictor_.should_release(item.id)) {
      releasable_ids_.insert(item.id);
    }
  }
  set_hint(item.id, grant.owner);
  tree_.record_grant(item.id, grant.is_relay_shared);
  table_.mark_changed(item, ItemTable::kState | ItemTable::kBody);
  services_.platform.reach_fault_point("permission.received");
}

void ItemSpace::revoke_holders(Item& item) {
  for (const ShardId holder : std::exchange(item.state.holders, {})) {
    item.state.awaited_releases.push_back(holder);
    host_.send_item_message(holder, Revocation{item.id});
    services_.platform.reach_fault_point("revocation.sent");
  }
  table_.mark_changed(item, ItemTable::kState);
}

void ItemSpace::receive(ShardId sender, Revocation& revocation) {
  Item* item = find_item(revocation.item);
  if (item == nullptr || item->state.is_owned || !item->state.shared_permission || item->state.grantor != sender) {
    return;  // The release is already on its way.
  }
  services_.platform.reach_fault_point(item->state.holders.empty() ? "revocation.received" : "revocation.relayed");
  start_release(*item);
}

void ItemSpace::start_release(Item& item) {
  item.state.is_revoked = true;
  revoke_holders(item);
  schedule_item(item);
}

void ItemSpace::serve_holder(Item& item) {
  ItemState& state = item.state;
  if (!state.shared_permission) {
    return;
  }
  const Permission permission = *state.shared_permission;
  if (!state.is_revoked) {
    relay_permission(item, permission);
  }
  // A copy serves the readers that wait for its body before it is released, or frequent writes could starve them.
  const bool is_loading = permission == Permission::kRead &&
                          std::ranges::count(item.waits, permission, &Item::Wait::permission) > 0 &&
                          !load_copy_body(item);
  // New pins must not prolong a revocation that already waits for pins.
  if (!state.is_revoked || item.delta_pin_count == 0) {
    wake_waiters(item, permission);
  }
  const bool is_unused = is_idle_ && releasable_ids_.contains(item.id);
  if ((!state.is_revoked && !is_unused) || item.has_remote_holders() || item.delta_pin_count > 0 || is_loading) {
    return;
  }
  if (permission != Permission::kRead) {
    round_predictor_.record_delta_release(item.id, state.value.version,
                                          is_idle_ || item.idle_count_at_use != idle_count_);
  }
  if (!state.is_revoked) {
    services_.platform.reach_fault_point("permission.released_early");
  }
  releasable_ids_.erase(item.id);
  PermissionRelease release{item.id, {}, std::exchange(item.deltas, {})};
  release.marks.merge_mode(state.marks, permission);
  release.subscribes = permission != Permission::kRead && !is_large_copy(state, Permission::kRead) &&
                       round_predictor_.should_subscribe(item.id);
  if (std::exchange(item.is_unused_push, false)) {
    round_predictor_.record_pushed_copy(item.id, false);
  }
  host_.send_item_message(state.grantor, std::move(release));
  state.is_revoked = false;
  clear_value(item);
  ++services_.counters.invalidation_count;
  services_.platform.reach_fault_point("permission.released");
}

void ItemSpace::receive(ShardId sender, PermissionRelease& release) {
  Item* item = find_item(release.item);
  if (NEAP_HAS_DEFECT("skipped_named_invalidation") &&
      (item == nullptr ||
       std::ranges::count(item->state.holders, sender) + std::ranges::count(item->state.awaited_releases, sender) ==
           0)) {
    return;
  }
  NEAP_ASSERT(item != nullptr);
  ItemState& state = item->state;
  auto& grants = std::ranges::count(state.awaited_releases, sender) > 0 ? state.awaited_releases : state.holders;
  const auto grant = std::ranges::find(grants, sender);
  NEAP_ASSERT(grant != grants.end());
  grants.erase(grant);
  if (release.subscribes) {
    round_predictor_.add_subscriber(item->id, sender);
  }
  const Permission permission = state.shared_permission.value_or(Permission::kRead);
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
