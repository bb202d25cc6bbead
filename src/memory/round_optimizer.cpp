#include "memory/round_optimizer.h"

namespace neap {

void RoundOptimizer::set_idle(bool is_idle) {
  is_idle_ = is_idle;
  idle_count_ += is_idle ? 1 : 0;
  if (is_idle && !releasable_ids_.empty()) {
    has_become_idle_ = true;
    entries_.schedule_service();
  }
}

void RoundOptimizer::schedule_idle_releases() {
  if (std::exchange(has_become_idle_, false) && is_idle_) {
    for (const ItemId& id : releasable_ids_) {
      entries_.schedule_item(entries_.get_item(id));
    }
  }
}

bool RoundOptimizer::can_move_item(const Item& item, const PermissionRequest& request) const {
  return is_delta(request.permission) && request.requester != context_.shard_id && !item.has_remote_holders() &&
         item.shared_pin_count == 0 && item.body.size() <= kMaxRelayedBodyBytes && !context_.host.has_frames(item.id);
}

bool RoundOptimizer::should_move_to_sole_user(const Item& item, const PermissionRequest& request) const {
  return !is_shared_item(item.id) && can_move_item(item, request) &&
         round_predictor_.is_sole_user(item.id, request.requester);
}

void RoundOptimizer::record_request(const ItemId& id, const PermissionRequest& request) {
  // A write takes the item away, so the count starts again if it returns.
  round_predictor_.record_request(id, request.permission == Permission::kWrite ? kNoShard : request.requester,
                                  is_delta(request.permission));
}

bool RoundOptimizer::should_move_to_root(const Item& item, const PermissionRequest& request) {
  if (!can_move_item(item, request)) {
    return false;
  }
  tree_.record_delta_request(item.id);
  return tree_.is_hot_root(item.id, request.requester);
}

void RoundOptimizer::merge_early(Item& item) {
  const bool has_all_deltas = !item.deltas.empty() && !item.has_remote_holders() && item.state.queue.empty() &&
                              round_predictor_.should_merge(item.id) && tree_.is_hot_root(item.id, context_.shard_id);
  if (has_all_deltas && !is_idle_) {
    releasable_ids_.insert(item.id);
    return;
  }
  releasable_ids_.erase(item.id);
  if (has_all_deltas) {
    push_copies(item);
    round_predictor_.record_early_merge(item.id);
    context_.services.platform.reach_fault_point("deltas.merged_early");
  }
}

void RoundOptimizer::push_copies(Item& item) {
  std::vector<ShardId> subscribers = round_predictor_.take_subscribers(item.id);
  // The relays of other groups go first.
  std::ranges::stable_sort(subscribers, std::greater(),
                           [this](ShardId subscriber) { return std::abs(int64_t{subscriber} - context_.shard_id); });
  for (const ShardId subscriber : subscribers) {
    entries_.queue_request(item, {subscriber, Permission::kRead});
    context_.services.platform.reach_fault_point("copy.pushed");
  }
}

void RoundOptimizer::mark_used(Item& item) {
  item.idle_count_at_use = idle_count_;
  item.is_recently_used = true;
  if (std::exchange(item.is_unused_push, false)) {
    round_predictor_.record_pushed_copy(item.id, true);
  }
}

void RoundOptimizer::record_read_grant(Item& item, bool was_requested) {
  item.is_unused_push = !was_requested;
  round_predictor_.record_read_grant(item.id, was_requested);
  push_copies(item);
}

void RoundOptimizer::record_delta_grant(const Item& item) {
  round_predictor_.record_delta_grant(item.id, item.state.value.version);
  if (round_predictor_.should_release(item.id)) {
    releasable_ids_.insert(item.id);
  }
}

void RoundOptimizer::record_release(const Item& item, Permission permission) {
  // The space of shared items serves all programs, so it has no rounds.
  if (permission != Permission::kRead && !is_shared_item(item.id)) {
    round_predictor_.record_delta_release(item.id, item.state.value.version,
                                          is_idle_ || item.idle_count_at_use != idle_count_);
  }
  releasable_ids_.erase(item.id);
}

void RoundOptimizer::record_dropped_copy(Item& item) {
  if (std::exchange(item.is_unused_push, false)) {
    round_predictor_.record_pushed_copy(item.id, false);
  }
}

}  // namespace neap
