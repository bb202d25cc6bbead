#include "catalog/checkpoints/successor_assignment.h"

#include "replication/shard_health.h"

namespace neap {

size_t assign_successors(const View& view, const Checkpoint& checkpoint, RunCheckpointState& state) {
  // Each lost shard, with the holders of its part if it has one.
  std::map<ShardId, std::vector<SiteId>> lost_shards;
  std::vector<ShardId> referenced_shards = state.directory_shards;
  referenced_shards.insert(referenced_shards.end(), state.used_shards.begin(), state.used_shards.end());
  for (const ShardId original : referenced_shards) {
    if (const ShardId shard = state.successors.resolve_shard(original); view.is_shard_lost(shard)) {
      lost_shards.try_emplace(shard);
    }
  }
  std::map<SiteId, size_t> part_counts;
  for (const auto& [original, part] : checkpoint.parts) {
    if (const ShardId shard = state.successors.resolve_shard(original); view.is_shard_lost(shard)) {
      lost_shards[shard] = part.holders;
    } else if (view.shards.contains(shard)) {
      ++part_counts[view.shards.at(shard).target_primary];
    }
  }
  std::vector<ShardId> candidates;
  for (const auto& [shard, config] : view.shards) {
    if (config.kind == ShardKind::kRecomputable && !state.used_shards.contains(shard) &&
        !get_shard_health(view, config).is_unavailable) {
      candidates.push_back(shard);
    }
  }
  if (candidates.size() < lost_shards.size()) {
    return lost_shards.size() - candidates.size();
  }
  std::vector<std::pair<ShardId, std::vector<SiteId>>> ordered_shards(lost_shards.begin(), lost_shards.end());
  std::ranges::stable_partition(ordered_shards, [](const auto& entry) { return !entry.second.empty(); });
  for (const auto& entry : ordered_shards) {
    const std::vector<SiteId>& holders = entry.second;
    const ShardId successor = std::ranges::min(candidates, {}, [&](ShardId shard) {
      const SiteId site = view.shards.at(shard).target_primary;
      return std::tuple(!is_working_site(view, site), part_counts[site], std::ranges::count(holders, site) == 0);
    });
    std::erase(candidates, successor);
    ++part_counts[view.shards.at(successor).target_primary];
    state.used_shards.erase(entry.first);
    state.used_shards.insert(successor);
    state.successors.by_lost_shard[entry.first] = successor;
  }
  for (auto& [lost_shard, successor] : state.successors.by_lost_shard) {
    successor = state.successors.resolve_shard(successor);
  }
  return 0;
}

}  // namespace neap
