#include "memory/local_access.h"

#include "base/assert.h"
#include "base/injected_defect.h"
#include "memory/input_packing.h"
#include "memory/value_checksum.h"

namespace neap {
namespace {

/// Fewer elements than SiteLimits::absent_element_batch_size, or they would be reclaimed before their use.
constexpr uint64_t kMaxPrefetchedBlockCount = 8;

PartialCopy& get_partial_copy(Item& item) {
  if (!item.partial_copy) {
    item.partial_copy = std::make_unique<PartialCopy>();
  }
  return *item.partial_copy;
}

/// The body of an unpacked input is larger than its stored value.
bool has_whole_body(const Item& item) { return item.body.size() >= item.state.value.size; }

ShardId get_body_source(const Item& copy) {
  return copy.identity && copy.identity->source != kNoShard ? copy.identity->source : copy.state.owner;
}

}  // namespace

bool LocalAccess::try_permission(Item& item, Permission permission, ByteRange range) {
  const ItemState& state = item.state;
  if (item.is_write_pinned) {
    return false;
  }
  item.is_recently_used = true;
  if (state.shared_permission == permission) {
    rounds_.mark_used(item);
    return state.is_owned || permission != Permission::kRead || load_copy_range(item, range);
  }
  if (!state.is_owned && permission == Permission::kRead && (item.partial_copy || range != ByteRange{})) {
    get_partial_copy(item).add_pending_range(range);
  }
  if (!state.is_owned || item.has_remote_holders() || item.shared_pin_count > 0) {
    return false;
  }
  if (state.shared_permission && permission == Permission::kRead) {
    rounds_.push_copies(item);
  }
  // An owner with no holders reads under its write permission.
  switch_permission(item, permission == Permission::kRead ? Permission::kWrite : permission);
  return true;
}

bool LocalAccess::try_pinnable_permission(Item& item, Permission permission, ByteRange range) {
  return !item.has_waiting_request() && try_permission(item, permission, range);
}

void LocalAccess::switch_permission(Item& item, Permission permission) {
  NEAP_ASSERT(item.state.is_owned && !item.has_remote_holders() && item.shared_pin_count == 0);
  const auto shared = permission == Permission::kWrite ? std::nullopt : std::optional(permission);
  const auto previous = std::exchange(item.state.shared_permission, shared);
  if (previous == shared) {
    return;
  }
  item.body_handle.reset();
  entries_.mark_changed(item, ItemTable::kState);
  if (previous && !item.deltas.empty()) {
    Buffer merged_body = std::exchange(item.deltas, {}).apply_to(item.body, *previous);
    context_.host.handle_merge(item, merged_body, *previous);
    set_value(item, std::move(merged_body));
    entries_.mark_changed(item, ItemTable::kDeltas);
  }
}

void LocalAccess::prefetch_copy(Item& item, const BodySources& sources) {
  if (!item.partial_copy) {
    load_copy_body(item, sources);
    return;
  }
  item.partial_copy->sources = sources;
  for (const ByteRange range : item.partial_copy->take_pending_ranges()) {
    load_copy_range(item, range);
  }
}

bool LocalAccess::load_copy_range(Item& item, ByteRange range) {
  if (has_whole_body(item) || (range == ByteRange{} && !item.partial_copy)) {
    return load_copy_body(item, {});
  }
  const PartialCopy& copy = get_partial_copy(item);
  if ((item.body_handle || copy.should_fetch_whole(item.state.value.size, 0)) && load_copy_body(item, copy.sources)) {
    return true;
  }
  std::optional<const Buffer*> slice = load_slice(item, range);
  if (slice && item.id.kind == ItemKind::kInput) {
    // Only its start tells whether an input is packed.
    const std::optional<const Buffer*> start = load_slice(item, {0, 1});
    if (!start || *start == nullptr) {
      slice = start;
    } else if (is_packed_input(item.id, **start)) {
      slice.reset();
    }
  }
  return slice ? *slice != nullptr : load_copy_body(item, copy.sources);
}

std::optional<const Buffer*> LocalAccess::load_slice(Item& item, ByteRange range) {
  const ValueHeader& value = item.state.value;
  PartialCopy& copy = *item.partial_copy;
  range = PartialCopy::align_range(range, value.size);
  if (const PartialCopy::Slice* known = copy.find_slice(range)) {
    return known->handle->get_body();
  }
  BodyExchange& exchange = context_.services.body_exchange;
  const BodySlice slice{value.version, range.begin, range.end - range.begin};
  const bool is_cached = item.identity && context_.services.body_store.has_body(item.identity->digest);
  if (is_cached || exchange.has_body(value.version) || copy.should_fetch_whole(value.size, slice.size)) {
    return std::nullopt;
  }
  auto handle = exchange.fetch_body(
      slice.get_version(), slice.size, copy.sources, get_body_source(item),
      [this, &item] { entries_.schedule_item(item); }, make_damage_reporter(item.id), slice);
  return copy.add_slice({range, std::move(handle)}).handle->get_body();
}

ItemSnapshot LocalAccess::make_snapshot(Item& item, const abi::Access& access) {
  const ValueHeader& value = item.state.value;
  if (item.state.is_owned || has_whole_body(item)) {
    return {access, value.exists, item.body};
  }
  const PartialCopy::Slice* slice =
      get_partial_copy(item).find_slice(PartialCopy::align_range({access.begin, access.end}, value.size));
  NEAP_ASSERT(slice != nullptr && slice->handle->get_body() != nullptr);
  item.partial_copy->count_read();
  return {access, true, *slice->handle->get_body(), slice->range.begin, value.size - slice->range.end};
}

bool LocalAccess::load_copy_body(Item& item, const BodySources& sources) {
  const ValueHeader& value = item.state.value;
  if (has_whole_body(item)) {
    return true;
  }
  if (!item.body_handle) {
    BodyExchange& exchange = context_.services.body_exchange;
    // Programs share the grants of a named item, but each has its own for a referenced body.
    const ShardId reader = item.identity && item.identity->source != kNoShard ? context_.shard_id : kNoShard;
    const auto on_complete = [this, &item] { entries_.schedule_item(item); };
    item.body_handle = item.identity ? exchange.fetch_cacheable_body(value.version, value.size, item.identity->digest,
                                                                     sources, get_body_source(item), reader,
                                                                     on_complete, make_damage_reporter(item.id))
                                     : exchange.fetch_body(value.version, value.size, sources, item.state.owner,
                                                           on_complete, make_damage_reporter(item.id));
  }
  const Buffer* body = item.body_handle->get_body();
  if (body == nullptr) {
    return false;
  }
  std::optional<Buffer> usable_body = is_packed_input(item.id, *body) ? unpack_input(*body) : *body;
  if (!usable_body) {
    if (!body->is_intact() && context_.shard.report_damage(describe_item(item.id))) {
      return false;
    }
    usable_body = unpack_input(*body);  // The fault may have been in the memory of the result.
  }
  item.has_unpacking_failed = !usable_body;
  item.body = usable_body.value_or(*body);
  item.partial_copy.reset();
  return true;
}

void LocalAccess::offer_body(Item& item) {
  if (item.state.shared_permission == Permission::kRead && item.body.size() > kMaxSmallBodyBytes && !item.body_handle) {
    item.body_handle =
        context_.services.body_exchange.offer_body(item.state.value.version, item.body, make_damage_reporter(item.id));
  }
}

Callback LocalAccess::make_damage_reporter(const ItemId& id) {
  return [this, id] { context_.shard.report_damage(describe_item(id)); };
}

void LocalAccess::add_waiter(Item& item, const Item::Wait& wait) {
  item.waits.insert(wait.is_upgrade ? item.waits.begin() : item.waits.end(), wait);
  entries_.schedule_item(item);
}

void LocalAccess::remove_waiter(Item& item, const ItemWaiter& waiter) {
  item.waits.erase(std::ranges::find(item.waits, &waiter, &Item::Wait::waiter));
  entries_.schedule_item(item);
}

void LocalAccess::wake_waiters(Item& item, Permission permission) {
  // A waiter may add or remove waits, so no iterator survives a call; the count keeps later arrivals for a later turn.
  for (size_t remaining = item.waits.size(); remaining > 0; --remaining) {
    const auto wait = std::ranges::find_if(item.waits, [&](const Item::Wait& candidate) {
      return candidate.permission == permission && !candidate.needs_next_copy &&
             (!candidate.needs_existence || item.state.value.exists);
    });
    if (wait == item.waits.end() || !try_permission(item, permission, wait->range)) {
      return;
    }
    ItemWaiter* waiter = wait->waiter;
    item.waits.erase(wait);
    waiter->handle_permission(&item);
  }
}

void LocalAccess::pin_item(Item& item, Permission permission) {
  NEAP_ASSERT(!item.is_write_pinned);
  if (permission == Permission::kWrite) {
    item.is_write_pinned = true;
    return;
  }
  if (item.state.shared_permission != permission) {
    switch_permission(item, permission);  // An owner with no holders has read under its write permission.
  }
  ++item.shared_pin_count;
}

void LocalAccess::unpin_item(Item& item, Permission permission) {
  if (permission == Permission::kWrite) {
    item.is_write_pinned = false;
  } else {
    --item.shared_pin_count;
  }
  if (!item.state.queue.empty() || !item.waits.empty() || item.state.is_revoked || !item.state.value.exists) {
    entries_.schedule_item(item);
  }
}

void LocalAccess::remove_observer(Item& item) {
  --item.observer_count;
  if (entries_.is_redundant(item) || !item.state.value.exists) {
    entries_.schedule_item(item);
  }
}

void LocalAccess::set_value(Item& item, std::optional<Buffer> body, bool is_manifest) {
  NEAP_ASSERT(item.state.is_owned && !item.has_remote_holders());
  EventLoop& loop = context_.services.platform.loop;
  const bool exists = body.has_value();
  if (exists && !item.state.value.exists) {
    prefetch_next_elements(item.id);
  }
  const auto previous_body = item.state.value.exists ? std::optional(std::move(item.body)) : std::nullopt;
  item.body = std::move(body).value_or(Buffer());
  item.state.value = {
      {loop.generate_random(), loop.generate_random()}, static_cast<uint32_t>(item.body.size()), exists};
  item.state.value.is_manifest = is_manifest;
  if (item.id.kind == ItemKind::kInput && item.body.size() <= kMaxSmallBodyBytes) {
    item.state.value.version.low = compute_item_checksum(item.id, item.body);  // See Transaction::observe_item().
  }
  context_.host.handle_value_change(item, previous_body);
  item.digest_computation.reset();
  if (!NEAP_HAS_DEFECT("stale_body_identity") || !exists) {
    item.identity.reset();
  }
  entries_.mark_changed(item, ItemTable::kState | ItemTable::kBody | ItemTable::kIdentity);
  if (!exists && item.id.kind == ItemKind::kSingle) {
    if (!context_.is_directory(item.id)) {
      context_.host.send_item_message(context_.host.find_directory(item.id), FreeNotice{item.id});
    }
    router_.mark_freed(item);
  } else if (!exists || !item.waits.empty()) {
    entries_.schedule_item(item);
  }
}

void LocalAccess::prefetch_next_elements(const ItemId& created) {
  if (created.kind != ItemKind::kElement || created.directory_shard != context_.shard_id) {
    return;
  }
  created_run_length_ = std::exchange(next_created_id_, created) == created ? created_run_length_ + 1 : 1;
  ++next_created_id_.index;
  const uint64_t block_size = context_.services.platform.limits->directory_block_size;
  if (created_run_length_ < 2 * block_size) {
    prefetch_end_index_ = next_created_id_.index;
    return;
  }
  // The window grows with the run, so it hides a round trip at any rate of creation and wastes a bounded fraction. It
  // is refilled by half at a time, so that the requests share their batches.
  const uint64_t window = std::min(created_run_length_ / 2, kMaxPrefetchedBlockCount * block_size);
  ItemId id = next_created_id_;
  if (id.index > UINT64_MAX - window || prefetch_end_index_ > id.index + window / 2) {
    return;
  }
  const uint64_t end_index = id.index + window;
  for (id.index = std::max(id.index, std::exchange(prefetch_end_index_, end_index)); id.index < end_index; ++id.index) {
    if (!context_.is_directory(id) && !entries_.is_owned(id)) {
      router_.request_permission(entries_.get_item(id), Permission::kWrite);
      context_.services.platform.reach_fault_point("element.prefetched");
    }
  }
}

void LocalAccess::seal_item(Item& item) {
  item.state.value.is_sealed = true;
  entries_.mark_changed(item, ItemTable::kState);
  identify_body(item);
}

void LocalAccess::identify_body(Item& item) {
  if (!is_shared_item(item.id) || !item.state.is_owned || item.body.size() <= kMaxSmallBodyBytes ||
      item.state.value.is_manifest || item.identity || item.digest_computation) {
    return;
  }
  const auto set_digest = [this, &item](std::optional<Sha256Digest> digest) {
    item.digest_computation.reset();
    if (digest) {
      item.identity = std::make_unique<BodyIdentity>(BodyIdentity{*digest});
      entries_.mark_changed(item, ItemTable::kIdentity);
      context_.services.platform.reach_fault_point("body.identified");
    }
  };
  if (item.body.size() > DigestCalculator::kStepBytes) {
    item.digest_computation =
        context_.services.body_store.get_digest_calculator().compute_digest(item.body, set_digest);
    return;
  }
  // The identity then shares the batch of the write.
  const Sha256Digest digest = compute_sha256(item.body.as_span());
  set_digest(item.body.is_intact() ? std::optional(digest) : std::nullopt);
}

void LocalAccess::add_delta(Item& item, const ItemDelta& delta, const Accessor& accessor) {
  const bool is_permitted = try_permission(item, delta.mode);
  NEAP_ASSERT(is_permitted);
  item.deltas.add_delta(delta, accessor);
  entries_.mark_changed(item, ItemTable::kDeltas);
}

void LocalAccess::record_access(Item& item, uint64_t program_tag, const abi::Access& access, const Accessor& accessor) {
  if (item.state.marks.record_access(program_tag, access, accessor)) {
    entries_.mark_changed(item, ItemTable::kState);
  }
}

}  // namespace neap
