#include "checkpoint/holder_selection.h"

#include <bit>
#include <ranges>

#include "membership/site_profile.h"

namespace neap::checkpoint {
namespace {

constexpr size_t kZoneCount = 2;
/// A copy that the next checkpoint replaces chooses among so many sites. If all such copies went to the few sites that
/// stay, their links could not keep the loss bound.
constexpr size_t kShortLivedCandidateCount = 4;
constexpr Duration kShortLivedStay = std::chrono::minutes(2);
constexpr Duration kLastingStay = std::chrono::minutes(16);
constexpr Duration kStayResolution = std::chrono::seconds(15);

struct FailureDomains {
  size_t site_count = 0;
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
};

FailureDomains list_domains(const View& view, const auto& sites, bool counts_evacuating = false) {
  FailureDomains domains;
  for (const SiteId site : sites) {
    if (const SiteInfo* info = view.find_site(site);
        info != nullptr && info->state == SiteState::kActive && (counts_evacuating || !info->is_evacuating)) {
      ++domains.site_count;
      domains.hosts.insert(info->get_host());
      domains.zones.insert(info->zone);
    }
  }
  return domains;
}

/// Returns the active site with the least rank, or null.
const SiteInfo* find_best_site(const View& view, const auto& is_excluded, const auto& rank_site) {
  const SiteInfo* best = nullptr;
  for (const auto& [site, info] : view.sites) {
    if (is_site_active(view, site) && !is_excluded(site) && (best == nullptr || rank_site(info) < rank_site(*best))) {
      best = &info;
    }
  }
  return best;
}

/// Returns a smaller rank for each doubling of the stay, up to `max_stay`. Finer ranks would send all copies to one
/// site.
int rank_stay(const View& view, SiteId site, int64_t now_unix_ms, Duration max_stay) {
  const Duration stay = std::min(estimate_remaining_stay(view, site, now_unix_ms), max_stay);
  return -static_cast<int>(std::bit_width(static_cast<uint64_t>(stay / kStayResolution)));
}

/// Returns the site that stays longest among the first few of the best active sites, or kNoSite. `rank_site` returns a
/// pair of the site's suitability and its position among equally suitable ones.
SiteId select_staying_site(const View& view, const auto& is_excluded, const auto& rank_site, int64_t now_unix_ms) {
  std::vector<std::pair<decltype(rank_site(SiteInfo())), SiteId>> candidates;
  for (const auto& [site, info] : view.sites) {
    if (info.state == SiteState::kActive && !is_excluded(site)) {
      candidates.emplace_back(rank_site(info), site);
    }
  }
  const auto best = std::span(candidates).first(std::min(candidates.size(), kShortLivedCandidateCount));
  std::ranges::partial_sort(candidates, candidates.begin() + std::ssize(best));
  return best.empty() ? kNoSite : std::ranges::min(best, {}, [&](const auto& candidate) {
                                    return std::pair(candidate.first.first,
                                                     rank_stay(view, candidate.second, now_unix_ms, kShortLivedStay));
                                  }).second;
}

int rank_replica_site(const View& view, ShardId shard, SiteId site) {
  const auto entry = view.shards.find(shard);
  if (entry == view.shards.end()) {
    return 0;
  }
  const ShardConfig& config = entry->second;
  if (site == config.target_primary || site == config.target_backup) {
    return site == config.primary.site || site == config.backup.site ? -1 : 1;
  }
  return 0;
}

auto rank_extra_domain(const FailureDomains& used, const SiteInfo& info) {
  return std::pair(used.zones.size() == 1 && used.zones.contains(info.zone), used.hosts.contains(info.get_host()));
}

}  // namespace

SiteId select_holder(const View& view, ShardId shard, SiteId local_site, const std::vector<SiteId>& holders,
                     const std::set<SiteId>& excluded_sites, const std::set<SiteId>& previous_holders,
                     int64_t now_unix_ms) {
  const FailureDomains used = list_domains(view, holders, true);
  const bool needs_other_zone = holders.size() + 1 == StoredObject::kCopyCount && used.zones.size() == 1;
  const SiteId backup_site = view.shards.contains(shard) ? view.shards.at(shard).backup.site : kNoSite;
  const auto rank_site = [&](const SiteInfo& info) {
    const SiteId site = info.process.site;
    const bool is_replica = site == local_site || site == backup_site;
    return std::pair(
        std::tuple(needs_other_zone && used.zones.contains(info.zone), used.hosts.contains(info.get_host()),
                   !is_replica, !is_replica && info.is_evacuating, !is_replica && !previous_holders.contains(site)),
        site - local_site);
  };
  return select_staying_site(
      view, [&](SiteId site) { return excluded_sites.contains(site); }, rank_site, now_unix_ms);
}

SiteId select_extra_holder(const View& view, const ExtraCopy& copy, const std::set<SiteId>& excluded_sites,
                           int64_t now_unix_ms) {
  const FailureDomains used = list_domains(view, copy.other_holders);
  const auto is_excluded = [&](SiteId site) {
    return !is_site_active(view, site) || excluded_sites.contains(site) ||
           std::ranges::count(copy.other_holders, site) > 0;
  };
  const auto rank_site = [&](const SiteInfo& info) {
    const SiteId site = info.process.site;
    return std::pair(std::tuple(rank_extra_domain(used, info), copy.prefers_always_on && !info.is_always_on,
                                copy.is_lasting ? rank_stay(view, site, now_unix_ms, kLastingStay) : 0,
                                rank_replica_site(view, copy.shard, site)),
                     derive_uid({copy.seed, site}, 0).low);
  };
  return select_staying_site(view, is_excluded, rank_site, now_unix_ms);
}

bool lacks_extra_copy(const View& view, const ExtraCopy& copy, const std::vector<SiteId>& holders) {
  const FailureDomains used = list_domains(view, copy.other_holders);
  const auto is_other_holder = [&](SiteId site) { return std::ranges::count(copy.other_holders, site) > 0; };
  const auto is_useful = [&](SiteId site) { return is_site_active(view, site) && !is_other_holder(site); };
  const auto rank_site = [&](const SiteInfo& info) { return rank_extra_domain(used, info); };
  const auto holder = std::ranges::find_if(holders, is_useful);
  if (holder != holders.end() && rank_site(view.sites.at(*holder)) == std::pair(false, false)) {
    return false;
  }
  const SiteInfo* best = find_best_site(view, is_other_holder, rank_site);
  return best != nullptr && (holder == holders.end() || rank_site(*best) < rank_site(view.sites.at(*holder)));
}

bool lacks_copies(const View& view, const StoredObject& object) {
  const FailureDomains used = list_domains(view, object.holders);
  const FailureDomains pool = list_domains(view, std::views::keys(view.sites));
  return used.site_count < std::min(pool.site_count, StoredObject::kCopyCount) ||
         used.hosts.size() < std::min(pool.hosts.size(), StoredObject::kCopyCount) ||
         used.zones.size() < std::min(pool.zones.size(), kZoneCount);
}

}  // namespace neap::checkpoint
