#include "membership/recovery_order.h"

#include "membership/view_history.h"

namespace neap {
namespace {

constexpr uint64_t kForcedViewIncrement = uint64_t{1} << 32U;

void reset_shards(View& draft, const RecoveryOrder& order) {
  // No program survives a reset, so a work shard is kept only for the named items that it may own.
  std::erase_if(draft.shards, [&](const auto& entry) {
    const auto& [shard, config] = entry;
    return config.kind == ShardKind::kRecomputable ||
           (config.kind == ShardKind::kDurable && (config.epoch == 0 || order.lost_shards.contains(shard)));
  });
  draft.recovery.reset_view_number = draft.number;
  for (auto& [shard, config] : draft.shards) {
    if (config.epoch > 0) {
      config.reset_epoch = ++config.epoch;
    }
    if (order.lost_shards.contains(shard)) {
      draft.recovery.emptied_catalog_shards.insert(shard);
      if (config.backup.site == order.successor) {
        config.backup = config.primary;
      }
      config.primary = {order.successor, kEmptyCopyIncarnation};
    }
  }
}

/// Epochs and shard ids on the remaining disks must not be used again.
void adopt_newer_copy(View& draft, ShardId shard, const NewerCopy& copy) {
  draft.next_shard_id = std::max<ShardId>(draft.next_shard_id, shard + 1);
  const auto entry = draft.shards.find(shard);
  if (entry == draft.shards.end() || entry->second.epoch == 0) {
    return;  // The order lists it as lost.
  }
  ShardConfig& config = entry->second;
  config.epoch = copy.epoch + 1;
  if (!config.has_holder(copy.site)) {
    config.primary.site = copy.site;
  }
  config.primary.incarnation = config.backup.incarnation = kStaleCopyIncarnation;
}

}  // namespace

void apply_recovery_order(View& draft, const RecoveryOrder& order) {
  for (const SiteId site : order.excluded_sites) {
    draft.recovery.excluded_sites.insert(site);
    SiteInfo& info = draft.sites.at(site);
    info.state = SiteState::kSuspect;
    info.state_view_number = draft.number;
    info.is_replaced = true;
  }
  for (const ShardId shard : order.stale_shards) {
    ShardConfig& config = draft.shards.at(shard);
    ++config.epoch;
    config.primary.incarnation = config.backup.incarnation = kStaleCopyIncarnation;
  }
  for (const auto& [shard, copy] : order.newer_copies) {
    adopt_newer_copy(draft, shard, copy);
  }
  if (!order.lost_shards.empty() || order.has_old_copy) {
    reset_shards(draft, order);
  }
}

View force_recovery_order(View view, const RecoveryOrder& order) {
  begin_branch(view, view.number + kForcedViewIncrement, view.number + 1);
  view.number += kForcedViewIncrement;
  view.term += kForcedViewIncrement;
  view.recovery.earlier_history_ids.push_back(view.history_id);
  view.history_id = 0;
  view.voters = {order.successor};
  view.leader = order.successor;
  apply_recovery_order(view, order);
  return view;
}

}  // namespace neap
