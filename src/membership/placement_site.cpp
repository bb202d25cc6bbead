#include "membership/placement_site.h"

#include <absl/container/flat_hash_map.h>

#include "membership/site_profile.h"
#include "parameters/churn.h"

namespace neap {
namespace {

/// Where no site stays, a copy goes to the last eighth of the sites, and so moves a third as often as it would at
/// random.
constexpr size_t kSitesPerLongestStayer = 8;
constexpr size_t kMinLongestStayerCount = 3;

void mark_staying_sites(std::vector<PlacementSite>& sites) {
  Duration min_stay = parameters::drain_horizon;
  const auto is_staying = [&min_stay](const PlacementSite& site) { return site.remaining_stay >= min_stay; };
  if (!sites.empty() && std::ranges::count_if(sites, is_staying) < 2) {
    std::vector<PlacementSite> sorted_sites = sites;
    std::ranges::sort(sorted_sites, std::greater(), &PlacementSite::remaining_stay);
    const size_t count = std::max(kMinLongestStayerCount, sites.size() / kSitesPerLongestStayer);
    min_stay = sorted_sites[std::min(count, sites.size()) - 1].remaining_stay;
  }
  for (PlacementSite& site : sites) {
    site.is_staying = is_staying(site);
  }
}

}  // namespace

PairDefects find_pair_defects(ShardKind kind, const PlacementSite& primary, const PlacementSite& backup) {
  const bool receives_tasks = has_task_log(kind, primary);
  return {.shares_host = primary.host_index == backup.host_index,
          .is_distant = receives_tasks && estimate_round_trip(*primary.info, *backup.info) >= kMinDistantRoundTrip,
          .lacks_workers = receives_tasks && !backup.has_workers(),
          .shares_zone = primary.zone_index == backup.zone_index};
}

std::vector<PlacementSite> list_placement_sites(const View& view, int64_t now_unix_ms,
                                                absl::FunctionRef<bool(const SiteInfo&)> is_eligible) {
  std::vector<const SiteInfo*> infos;
  for (const auto& [site, info] : view.sites) {
    if (info.state == SiteState::kActive && !info.is_evacuating && is_eligible(info)) {
      infos.push_back(&info);
    }
  }
  std::ranges::stable_sort(infos, {}, &SiteInfo::join_view_number);
  absl::flat_hash_map<std::string_view, size_t> hosts;
  absl::flat_hash_map<std::string_view, size_t> zones;
  std::vector<PlacementSite> sites;
  sites.reserve(infos.size());
  for (const SiteInfo* info : infos) {
    sites.push_back({.info = info,
                     .site = info->process.site,
                     .host_index = hosts.try_emplace(info->get_host(), hosts.size()).first->second,
                     .zone_index = zones.try_emplace(info->zone, zones.size()).first->second,
                     .capacity_class = compute_capacity_class(*info),
                     .remaining_stay = estimate_remaining_stay(view, info->process.site, now_unix_ms)});
  }
  mark_staying_sites(sites);
  return sites;
}

}  // namespace neap
