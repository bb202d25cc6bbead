#include "checkpoint/holder_selection.h"

#include <ranges>

namespace neap::checkpoint {
namespace {

constexpr size_t kZoneCount = 2;

struct FailureDomains {
  size_t site_count = 0;
  std::set<std::string_view> hosts;
  std::set<std::string_view> zones;
};

FailureDomains list_domains(const View& view, const auto& sites) {
  FailureDomains domains;
  for (const SiteId site : sites) {
    if (const SiteInfo* info = view.find_site(site); info != nullptr && info->state == SiteState::kActive) {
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
    if (info.state == SiteState::kActive && !is_excluded(site) &&
        (best == nullptr || rank_site(info) < rank_site(*best))) {
      best = &info;
    }
  }
  return best;
}

auto rank_extra_domain(const FailureDomains& used, const SiteInfo& info) {
  return std::pair(used.zones.size() == 1 && used.zones.contains(info.zone), used.hosts.contains(info.get_host()));
}

}  // namespace

SiteId select_holder(const View& view, ShardId shard, SiteId local_site, const std::vector<SiteId>& holders,
                     const std::set<SiteId>& excluded_sites) {
  const FailureDomains used = list_domains(view, holders);
  const bool needs_other_zone = holders.size() + 1 == StoredObject::kCopyCount && used.zones.size() == 1;
  const SiteId backup_site = view.shards.contains(shard) ? view.shards.at(shard).backup.site : kNoSite;
  const auto rank_site = [&](const SiteInfo& info) {
    const SiteId site = info.process.site;
    return std::tuple(needs_other_zone && used.zones.contains(info.zone), used.hosts.contains(info.get_host()),
                      site != local_site && site != backup_site, site - local_site);
  };
  const SiteInfo* best = find_best_site(
      view, [&](SiteId site) { return excluded_sites.contains(site); }, rank_site);
  return best == nullptr ? kNoSite : best->process.site;
}

SiteId select_extra_holder(const View& view, const ExtraCopy& copy, const std::set<SiteId>& excluded_sites) {
  const FailureDomains used = list_domains(view, copy.other_holders);
  const SiteInfo* best = find_best_site(
      view,
      [&](SiteId site) { return excluded_sites.contains(site) || std::ranges::count(copy.other_holders, site) > 0; },
      [&](const SiteInfo& info) {
        return std::tuple(rank_extra_domain(used, info), copy.prefers_always_on && !info.is_always_on,
                          derive_uid({copy.seed, info.process.site}, 0).low);
      });
  return best == nullptr ? kNoSite : best->process.site;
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
