// What an ItemSpace does ahead of any request, where the RoundPredictor recognizes rounds.
#include "memory/item_space.h"

namespace neap {

void ItemSpace::set_idle(bool is_idle) {
  is_idle_ = is_idle;
  idle_count_ += is_idle ? 1 : 0;
  if (is_idle && !releasable_ids_.empty()) {
    has_become_idle_ = true;
    schedule_service();
  }
}

void ItemSpace::schedule_idle_releases() {
  if (std::exchange(has_become_idle_, false) && is_idle_) {
    for (const ItemId& id : releasable_ids_) {
      schedule_item(get_item(id));
    }
  }
}

bool ItemSpace::should_move_to_root(const Item& item, const PermissionRequest& request) {
  if (!is_delta(request.permission) || request.requester == shard_id_ || item.has_remote_holders() ||
      item.delta_pin_count > 0 || item.body.size() > kMaxRelayedBodyBytes || host_.has_frames(item.id)) {
    return false;
  }
  tree_.record_delta_request(item.id);
  return tree_.is_hot_root(item.id, request.requester);
}

void ItemSpace::merge_early(Item& item) {
  const bool has_all_deltas = !item.deltas.empty() && !item.has_remote_holders() && item.state.queue.empty() &&
                              round_predictor_.should_merge(item.id) && tree_.is_hot_root(item.id, shard_id_);
  if (has_all_deltas && !is_idle_) {
    releasable_ids_.insert(item.id);
    return;
  }
  releasable_ids_.erase(item.id);
  if (has_all_deltas) {
    push_copies(item);
    round_predictor_.record_early_merge(item.id);
    services_.platform.reach_fault_point("deltas.merged_early");
  }
}

void ItemSpace::prefetch_next_element(const ItemId& created) {
  if (created.kind != ItemKind::kElement || created.directory_shard != shard_id_) {
    return;
  }
  created_run_length_ = std::exchange(next_created_id_, created) == created ? created_run_length_ + 1 : 1;
  ++next_created_id_.index;
  const size_t block_size = services_.platform.limits->directory_block_size;
  ItemId id = next_created_id_;
  id.index += block_size / 2;
  if (created_run_length_ >= 2 * block_size && !is_directory(id) && !is_owned(id)) {
    request_permission(get_item(id), Permission::kWrite);
    services_.platform.reach_fault_point("element.prefetched");
  }
}

void ItemSpace::push_copies(Item& item) {
  std::vector<ShardId> subscribers = round_predictor_.take_subscribers(item.id);
  // The relays of other groups go first.
  std::ranges::stable_sort(subscribers, std::greater(),
                           [this](ShardId subscriber) { return std::abs(int64_t{subscriber} - shard_id_); });
  for (const ShardId subscriber : subscribers) {
    queue_request(item, {subscriber, Permission::kRead});
    services_.platform.reach_fault_point("copy.pushed");
  }
}

}  // namespace neap
