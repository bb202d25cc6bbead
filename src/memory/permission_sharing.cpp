#include "memory/permission_sharing.h"

#include "base/assert.h"
#include "base/injected_defect.h"
#include "membership/large_pool.h"
#include "memory/input_reference.h"
#include "memory/release_messages.h"

namespace neap {
namespace {

/// A handshake takes more CPU time than the transfer of a body of this size.
constexpr size_t kHandshakeBodyBytes = size_t{2} << 20U;

/// Returns the last of `earlier_holders` on a ring neighbour of the site of `holder`, or kNoShard.
ShardId find_neighbouring_holder(const View& view, std::span<const ShardId> earlier_holders, ShardId holder) {
  const auto find_site = [&view](ShardId shard) {
    const auto config = view.shards.find(shard);
    return config == view.shards.end() ? kNoSite : config->second.primary.site;
  };
  const auto candidates = earlier_holders | std::views::reverse;
  const auto found =
      std::ranges::find_first_of(candidates, list_ring_neighbours(view, find_site(holder)), {}, find_site);
  return found == candidates.end() ? kNoShard : *found;
}

/// Returns the shards from which the holder at `index` fetches the body. `grantor` has it, in `grantor_process`.
BodySources list_body_sources(const MemoryServices& services, const std::vector<ShardId>& holders, uint32_t size,
                              size_t index, ShardId grantor, const ProcessId& grantor_process, bool is_relay) {
  const Membership& membership = services.membership;
  if (size > kMaxRelayedBodyBytes) {
    // Downloads skip a holder on the owner's site, and its substitute would have to serve twice as many.
    std::vector<ShardId> remote_holders;
    const auto& shards = membership.get_view().shards;
    std::ranges::copy_if(std::span(holders).first(index), std::back_inserter(remote_holders), [&](ShardId holder) {
      const auto config = shards.find(holder);
      return config == shards.end() || config->second.primary != grantor_process;
    });
    BodySources sources = choose_body_sources(remote_holders);
    // This unbalances the tree, which pays only if cores are scarcer than links.
    if (size <= kHandshakeBodyBytes && services.platform.time_dilation > 1 && index < holders.size()) {
      if (const ShardId neighbour = find_neighbouring_holder(membership.get_view(), remote_holders, holders[index]);
          neighbour != kNoShard) {
        std::erase(sources.shards, neighbour);
        sources.shards.insert(sources.shards.begin(), neighbour);
      }
    }
    return sources;
  }
  BodySources sources{static_cast<uint32_t>(index), {grantor}};
  if (!is_relay && index >= 2 && index < holders.size()) {
    // With the nearest id, the same few connections serve every round.
    const auto compute_distance = [&](ShardId holder) { return holder ^ holders[index]; };
    sources.shards = {std::ranges::min(std::span(holders).first(index), {}, compute_distance)};
  }
  return sources;
}

/// Returns the grant of the body that `reference` names, for the holder at `index` of `input`.
CacheableGrant make_referenced_grant(const ItemSpaceContext& context, const Item& input,
                                     const InputReference& reference, size_t index) {
  const View& view = context.services.membership.get_view();
  const ShardId source = make_body_item_id(reference.digest).directory_shard;
  PermissionGrant grant{.item = input.id, .value = input.state.value, .owner = context.shard_id};
  grant.value.version = make_body_version(reference.digest);
  grant.value.size = reference.byte_count;
  grant.value.is_manifest = reference.byte_count == 0;
  // A download of a body that no shard has would never end. An archived one replaces its reference after a recovery.
  if (!reference.is_archived && reference.recovery_count < count_lossy_recoveries(view.recovery)) {
    grant.value = {.is_lost = true};
  }
  grant.body_sources = list_body_sources(context.services, input.state.holders, grant.value.size, index, source,
                                         view.shards.at(source).primary, /*is_relay=*/false);
  return {std::move(grant), {reference.digest, source}};
}

}  // namespace

void PermissionSharing::grant_permission(Item& item, const PermissionRequest& request) {
  if (context_.services.membership.get_view().is_shard_lost(request.requester)) {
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
  if (const std::optional<InputReference> reference = parse_input_reference(item.id, item.body)) {
    context_.host.send_item_message(request.requester, make_referenced_grant(context_, item, *reference, index));
    return context_.services.platform.reach_fault_point("permission.granted_by_reference");
  }
  access_.offer_body(item);
  PermissionGrant grant{item.id, request.permission, state.value, state.marks.select_conflicting(request.permission)};
  if (request.permission == Permission::kRead && state.value.size <= kMaxSmallBodyBytes) {
    grant.small_body = item.body;
    NEAP_DEFECT_FALSIFIES(is_input ? "wrong_input" : "wrong_copy", grant.small_body);
  }
  const bool is_large = is_large_copy(state, request.permission);
  const bool is_relay = !state.is_owned || tree_.is_hot_root(item.id, context_.shard_id);
  grant.owner = state.is_owned ? context_.shard_id : state.owner;
  if (request.permission == Permission::kRead && state.value.size > kMaxSmallBodyBytes) {
    grant.body_sources = list_body_sources(context_.services, state.holders, state.value.size, index, context_.shard_id,
                                           context_.services.membership.get_local_process(), is_relay);
  }
  grant.is_relay_shared = is_relay && !is_large && (item.is_relay_shared || index + state.queue.size() > 1);
  if (item.identity && request.permission == Permission::kRead) {
    context_.host.send_item_message(request.requester, CacheableGrant{std::move(grant), *item.identity});
  } else {
    context_.host.send_item_message(request.requester, std::move(grant));
  }
  context_.services.platform.reach_fault_point("permission.granted");
}

void PermissionSharing::relay_permission(Item& item, Permission permission) {
  const size_t grant_count = std::erase_if(item.state.queue, [&](const PermissionRequest& request) {
    if (request.permission == permission) {
      grant_permission(item, request);
    }
    return request.permission == permission;
  });
  if (grant_count > 0) {
    rounds_.mark_used(item);
    entries_.mark_changed(item, ItemTable::kState);
    context_.services.platform.reach_fault_point("permission.relayed");
  }
}

void PermissionSharing::accept_grant(ShardId sender, PermissionGrant& grant, const BodyIdentity* identity) {
  const Item* existing = entries_.find_item(grant.item);
  if (grant.item.kind == ItemKind::kInput && (existing == nullptr || existing->state.shared_permission)) {
    return;
  }
  Item& item = entries_.insert_item(grant.item);
  ItemState& state = item.state;
  const bool was_requested = (item.requested_permissions & get_permission_bit(grant.permission)) != 0;
  item.requested_permissions &= ~get_permission_bit(grant.permission);
  entries_.schedule_item(item);
  if (state.is_owned || state.shared_permission) {
    NEAP_ASSERT(state.shared_permission == grant.permission);
    context_.host.send_item_message(sender, PermissionRelease{item.id});
    context_.services.platform.reach_fault_point("permission.declined");
    return;
  }
  state.shared_permission = grant.permission;
  state.grantor = sender;
  state.owner = grant.owner;
  state.value = grant.value;
  state.marks = std::move(grant.marks);
  item.body = std::move(grant.small_body);
  item.identity = identity == nullptr ? nullptr : std::make_unique<BodyIdentity>(*identity);
  item.is_relay_shared = grant.is_relay_shared;
  if (grant.permission == Permission::kRead) {
    ++context_.services.counters.copied_item_count;
    if (!is_large_copy(state, grant.permission) || state.queue.empty() || !item.waits.empty()) {
      access_.prefetch_copy(item, grant.body_sources);
    }
    item.is_recently_used = true;
    rounds_.record_read_grant(item, was_requested);
    on_copy_received_(item);
  } else {
    rounds_.record_delta_grant(item);
  }
  router_.set_hint(item.id, grant.owner);
  tree_.record_grant(item.id, grant.is_relay_shared);
  entries_.mark_changed(item, ItemTable::kState | ItemTable::kBody | ItemTable::kIdentity);
  context_.services.platform.reach_fault_point("permission.received");
}

void PermissionSharing::revoke_holders(Item& item) {
  for (const ShardId holder : std::exchange(item.state.holders, {})) {
    item.state.awaited_releases.push_back(holder);
    context_.host.send_item_message(holder, Revocation{item.id});
    context_.services.platform.reach_fault_point("revocation.sent");
  }
  entries_.mark_changed(item, ItemTable::kState);
}

void PermissionSharing::handle_message(ShardId sender, Revocation& revocation) {
  Item* item = entries_.find_item(revocation.item);
  if (item == nullptr || item->state.is_owned || !item->state.shared_permission || item->state.grantor != sender) {
    return;  // The release is already on its way.
  }
  context_.services.platform.reach_fault_point(item->state.holders.empty() ? "revocation.received"
                                                                           : "revocation.relayed");
  start_release(*item);
}

void PermissionSharing::start_release(Item& item) {
  item.state.is_revoked = true;
  revoke_holders(item);
  entries_.schedule_item(item);
}

void PermissionSharing::evict_copy(Item& item) {
  if (item.id.kind == ItemKind::kNamed && item.body_handle && !item.state.is_revoked) {
    item.body_handle->cache_body();
  }
  start_release(item);
}

void PermissionSharing::serve_holder(Item& item) {
  ItemState& state = item.state;
  if (!state.shared_permission) {
    return;
  }
  const Permission permission = *state.shared_permission;
  if (!state.is_revoked) {
    relay_permission(item, permission);
  }
  // A copy serves the readers that wait for its body before it is released, or frequent writes could starve them.
  const auto is_wait_loading = [&](const Item::Wait& wait) {
    return wait.permission == permission && !wait.needs_next_copy && !access_.load_copy_range(item, wait.range);
  };
  const bool is_loading = permission == Permission::kRead && std::ranges::count_if(item.waits, is_wait_loading) > 0;
  // New pins must not prolong a revocation that already waits for pins. For reads, see Item::Wait::needs_next_copy.
  if (!state.is_revoked || item.shared_pin_count == 0 || permission == Permission::kRead) {
    access_.wake_waiters(item, permission);
  }
  const bool is_unused = rounds_.should_release_early(item);
  if ((!state.is_revoked && !is_unused) || item.has_remote_holders() || item.shared_pin_count > 0 || is_loading) {
    return;
  }
  rounds_.record_release(item, permission);
  if (!state.is_revoked) {
    context_.services.platform.reach_fault_point("permission.released_early");
  }
  PermissionRelease release{item.id, {}, std::exchange(item.deltas, {})};
  release.marks.merge_mode(state.marks, permission);
  release.subscribes =
      permission != Permission::kRead && !is_large_copy(state, Permission::kRead) && rounds_.should_subscribe(item.id);
  rounds_.record_dropped_copy(item);
  for (ItemMessage& message : split_release(std::move(release))) {
    context_.host.send_item_message(state.grantor, std::move(message));
  }
  state.is_revoked = false;
  for (Item::Wait& wait : item.waits) {
    wait.needs_next_copy = false;
  }
  entries_.clear_value(item);
  ++context_.services.counters.invalidation_count;
  context_.services.platform.reach_fault_point("permission.released");
}

void PermissionSharing::merge_marks(Item& item, DepthMarks& released_marks) {
  context_.erase_ended_marks(released_marks);
  item.state.marks.merge_mode(released_marks, item.state.shared_permission.value_or(Permission::kRead));
  entries_.mark_changed(item, ItemTable::kState);
}

void PermissionSharing::handle_message(ShardId /*sender*/, ReleasedMarks& released) {
  Item* item = entries_.find_item(released.item);
  NEAP_ASSERT(item != nullptr);
  merge_marks(*item, released.marks);
  context_.services.platform.reach_fault_point("release.marks_received");
}

void PermissionSharing::handle_message(ShardId sender, PermissionRelease& release) {
  Item* item = entries_.find_item(release.item);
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
  if (&grants == &state.holders && state.shared_permission == Permission::kRead) {
    access_.identify_body(*item);  // The value has outlasted a copy, whose site has cached it.
  }
  if (release.subscribes) {
    rounds_.add_subscriber(item->id, sender);
  }
  const Permission permission = state.shared_permission.value_or(Permission::kRead);
  merge_marks(*item, release.marks);
  bool is_value_undefined = false;
  if (!release.deltas.empty() && NEAP_HAS_DEFECT(is_shared_item(item->id) ? "lost_named_deltas" : "lost_operands")) {
    release.deltas = {};
  }
  if (const auto race = item->deltas.merge_set(release.deltas, permission)) {
    context_.host.handle_race(item->id, *race);
    is_value_undefined = true;
  } else if (item->deltas.get_range_count() > DeltaSet::kMaxRangeCount) {
    context_.host.handle_delta_overflow(item->id);
    is_value_undefined = true;
  }
  if (is_value_undefined) {
    // Other shards run on until they learn of the failure. A release that never comes keeps the value from them.
    item->deltas = {};
    state.awaited_releases.push_back(kNoShard);
  }
  entries_.mark_changed(*item, ItemTable::kState | ItemTable::kDeltas);
  entries_.schedule_item(*item);
  context_.services.platform.reach_fault_point("revocation.answered");
}

}  // namespace neap
