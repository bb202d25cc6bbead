// Which sites and shards of a view can run tasks.
#pragma once

#include <vector>

#include "membership/view.h"

namespace neap {

inline bool is_working_site(const SiteInfo& site) { return site.state == SiteState::kActive && site.worker_count > 0; }

inline bool is_working_site(const View& view, SiteId id) {
  const SiteInfo* site = view.find_site(id);
  return site != nullptr && is_working_site(*site);
}

inline bool is_working_shard(const View& view, const ShardConfig& config) {
  const SiteInfo* site = view.find_site(config.primary.site);
  return site != nullptr && site->process == config.primary && is_working_site(*site);
}

inline std::vector<ShardId> list_working_shards(const View& view, ShardKind kind) {
  std::vector<ShardId> shards;
  for (const auto& [id, config] : view.shards) {
    if (config.kind == kind && is_working_shard(view, config)) {
      shards.push_back(id);
    }
  }
  return shards;
}

/// Returns a random shard of `kind` that can run frames, or kNoShard.
inline ShardId choose_working_shard(const View& view, ShardKind kind, uint64_t random) {
  const std::vector<ShardId> candidates = list_working_shards(view, kind);
  return candidates.empty() ? kNoShard : candidates[random % candidates.size()];
}

}  // namespace neap
