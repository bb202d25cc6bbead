// Which sites and shards of a view can run tasks.
#pragma once

#include <optional>
#include <ranges>
#include <vector>

#include "base/hash.h"
#include "membership/quarantine.h"

namespace neap {

/// The sites to which one attempt of a program is confined. By default, that is all.
struct SiteFilter {
  /// An inclusive range of ids. It wraps around if `min_site` is the greater.
  SiteId min_site = 0;
  SiteId max_site = UINT64_MAX;
  std::set<SiteId> exceptions;  ///< One inside the range is barred, and one outside it is admitted.

  bool is_in_range(SiteId site) const { return site - min_site <= max_site - min_site; }
  bool admits_site(SiteId site) const { return is_in_range(site) != exceptions.contains(site); }
  void set_admission(SiteId site, bool is_admitted) {
    if (is_admitted == is_in_range(site)) {
      exceptions.erase(site);
    } else {
      exceptions.insert(site);
    }
  }
  bool excludes_sites() const { return max_site - min_site != UINT64_MAX || !exceptions.empty(); }
  uint64_t compute_hash() const {
    Uid hash{min_site, max_site};
    for (const SiteId site : exceptions) {
      hash = derive_uid(hash, site);
    }
    return derive_uid(hash, 0).low;
  }
};

inline std::optional<Suspension> find_suspension(const View& view, SiteId site) {
  const auto found = view.suspensions->find(site);
  return found == view.suspensions->end() ? std::nullopt : std::optional(found->second);
}

/// The one rule for keeping tasks off a site. The scheduler consults it before it starts a task, and, through the
/// functions below, before it sends work anywhere. A site passes on the frames that it may not run.
inline bool may_run_tasks(const View& view, SiteId site, const SiteFilter& filter = {}) {
  return !is_quarantined(view, site) && !view.suspensions->contains(site) && filter.admits_site(site);
}

inline bool is_working_site(const View& view, SiteId id, const SiteFilter& filter = {}) {
  const SiteInfo* site = view.find_site(id);
  return site != nullptr && site->state == SiteState::kActive && !site->is_evacuating && site->worker_count > 0 &&
         may_run_tasks(view, id, filter);
}

inline bool is_working_shard(const View& view, const ShardConfig& config, const SiteFilter& filter = {}) {
  return view.has_process(config.primary) && is_working_site(view, config.primary.site, filter) &&
         config.lenders.awaited_sites.empty();
}

/// Returns the ids in ascending order.
inline std::vector<SiteId> list_working_sites(const View& view, const SiteFilter& filter = {}) {
  std::vector<SiteId> sites;
  std::ranges::copy_if(std::views::keys(view.sites), std::back_inserter(sites),
                       [&](SiteId site) { return is_working_site(view, site, filter); });
  return sites;
}

/// Slowness is relative. If all machines are busy or most are old, the fastest must not suspend all the others. So it
/// suspends a site only while under a third are suspended.
inline bool may_suspend_for_slowness(const View& view) {
  const size_t suspended_count = std::ranges::count_if(std::views::keys(*view.suspensions),
                                                       [&view](SiteId site) { return view.is_site_live(site); });
  return 2 * suspended_count < list_working_sites(view).size();
}

inline std::vector<ShardId> list_working_shards(const View& view, ShardKind kind, const SiteFilter& filter = {}) {
  std::vector<ShardId> shards;
  for (const auto& [id, config] : view.shards) {
    if (config.kind == kind && is_working_shard(view, config, filter)) {
      shards.push_back(id);
    }
  }
  return shards;
}

/// Returns a random shard of `kind` that can run frames, or kNoShard.
inline ShardId choose_working_shard(const View& view, ShardKind kind, uint64_t random, const SiteFilter& filter = {}) {
  const std::vector<ShardId> candidates = list_working_shards(view, kind, filter);
  return candidates.empty() ? kNoShard : candidates[random % candidates.size()];
}

}  // namespace neap
