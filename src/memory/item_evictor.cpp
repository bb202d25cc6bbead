#include "memory/item_evictor.h"

#include "base/spill_allocator.h"

namespace neap {
namespace {

/// Keeps the scans of a large table to a few percent of the site's time.
constexpr Duration kEvictionIntervalPerEntry = std::chrono::microseconds(10);
constexpr size_t kOffloadBatchBytes = size_t{16} << 20U;

}  // namespace

void ItemEvictor::schedule_input_scan() {
  if (!input_timer_.is_pending()) {
    input_timer_.start(context_.services.platform.limits->input_eviction_interval, [this] { evict_input_bodies(); });
  }
}

void ItemEvictor::evict_input_bodies() {
  const Platform& platform = context_.services.platform;
  const bool is_spilling = platform.is_under_memory_pressure() || platform.get_memory_usage().spilled_bytes > 0;
  std::erase_if(input_uses_, [this](const auto& entry) { return entries_.find_item(entry.first) == nullptr; });
  for (auto& [id, use] : input_uses_) {
    Item& item = *entries_.find_item(id);
    use.idle_scan_count = std::exchange(item.is_recently_used, false) ? 0 : use.idle_scan_count + 1;
    if (is_spilling && use.idle_scan_count >= use.max_idle_scan_count && !item.state.is_owned && item.waits.empty() &&
        item.body.size() > kMaxSmallBodyBytes) {
      use.max_idle_scan_count *= 2;
      item.body = {};
      item.body_handle.reset();
      platform.reach_fault_point("copy.input_evicted");
    }
  }
  if (!input_uses_.empty()) {
    schedule_input_scan();
  }
}

void ItemEvictor::track_copy(const Item& item) {
  if (item.id.kind == ItemKind::kInput && !item.state.is_owned && item.state.value.size > kMaxSmallBodyBytes) {
    input_uses_.try_emplace(item.id);
    schedule_input_scan();
  }
}

void ItemEvictor::scan_cold_items() {
  const Platform& platform = context_.services.platform;
  if (platform.loop.get_time() < next_eviction_time_) {
    return;
  }
  next_eviction_time_ = platform.loop.get_time() + platform.limits->copy_eviction_interval +
                        kEvictionIntervalPerEntry * std::ssize(entries_);
  if (!platform.is_under_memory_pressure()) {
    return;
  }
  cold_ids_.clear();
  for (const ItemId& id : entries_.list_ids()) {
    Item& item = *entries_.find_item(id);
    // The copies of an input are never revoked.
    if (id.kind == ItemKind::kInput || std::exchange(item.is_recently_used, false) || !item.waits.empty() ||
        item.observer_count > 0) {
      continue;
    }
    if (!item.state.is_owned && item.state.shared_permission == Permission::kRead) {
      sharing_.evict_copy(item);
      platform.reach_fault_point("copy.evicted");
    } else if (item.state.is_owned && !is_shared_item(id) && !item.has_remote_holders() &&
               item.body.size() >= kMinSpilledBufferBytes && !context_.host.has_frames(id)) {
      cold_ids_.push_back(id);
    }
  }
}

bool ItemEvictor::find_cold_items() {
  if (cold_ids_.empty()) {
    scan_cold_items();
  }
  return !cold_ids_.empty();
}

size_t ItemEvictor::offload_cold_items(ShardId receiver, size_t max_bytes) {
  size_t byte_count = 0;
  for (; !cold_ids_.empty() && byte_count < kOffloadBatchBytes; cold_ids_.pop_back()) {
    Item* item = entries_.find_item(cold_ids_.back());
    if (item == nullptr || item->is_recently_used || !item->state.is_owned || item->has_remote_holders() ||
        context_.host.has_frames(item->id) || byte_count + item->body.size() > max_bytes) {
      continue;
    }
    byte_count += item->body.size();
    ownership_.offer_ownership(item->id, receiver);
    context_.services.platform.reach_fault_point("ownership.offloaded");
  }
  return byte_count;
}

}  // namespace neap
