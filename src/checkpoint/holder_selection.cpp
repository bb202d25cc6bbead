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
  const SiteInfo* best = nullptr;
  for (const auto& [site, info] : view.sites) {
    if (info.state == SiteState::kActive && !excluded_sites.contains(site) &&
        (best == nullptr || rank_site(info) < rank_site(*best))) {
      best = &info;
    }
  }
  return best == nullptr ? kNoSite : best->process.site;
}

bool lacks_copies(const View& view, const StoredObject& object) {
  const FailureDomains used = list_domains(view, object.holders);
  const FailureDomains pool = list_domains(view, std::views::keys(view.sites));
  return used.site_count < std::min(pool.site_count, StoredObject::kCopyCount) ||
         used.hosts.size() < std::min(pool.hosts.size(), StoredObject::kCopyCount) ||
         used.zones.size() < std::min(pool.zones.size(), kZoneCount);
}

}  // namespace neap::checkpoint
