#include "memory/item_evictor.h"

#include "base/spill_allocator.h"

namespace neap {
namespace {

/// Keeps the scans of a large table to a few percent of the site's time.
constexpr Duration kEvictionIntervalPerEntry = std::chrono::microseconds(10);
constexpr size_t kOffloadBatchBytes = size_t{16} << 20U;

}  // namespace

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
    if (std::exchange(item.is_recently_used, false) || id.kind == ItemKind::kInput || !item.waits.empty()) {
      continue;
    }
    if (!item.state.is_owned && item.state.shared_permission == Permission::kRead) {
      sharing_.start_release(item);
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
