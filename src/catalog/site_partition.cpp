#include "catalog/site_partition.h"

#include "membership/large_pool.h"

namespace neap {
namespace {

constexpr SiteId kHalfRingSize = SiteId{1} << 63U;

uint8_t get_default_run(SiteId ring_start, SiteId site) { return site - ring_start < kHalfRingSize ? 0 : 1; }

}  // namespace

std::optional<size_t> SitePartition::find_run(SiteId site) const {
  if (const auto entry = run_indexes.find(site); entry != run_indexes.end()) {
    return entry->second;
  }
  return has_default ? std::optional<size_t>(get_default_run(ring_start, site)) : std::nullopt;
}

SiteFilter SitePartition::make_filter(size_t run_index) const {
  const SiteId min_site = ring_start + run_index * kHalfRingSize;
  SiteFilter filter = has_default ? SiteFilter{min_site, min_site + kHalfRingSize - 1} : SiteFilter{kNoSite, kNoSite};
  for (const auto& [site, assigned_index] : run_indexes) {
    filter.set_admission(site, assigned_index == run_index);
  }
  return filter;
}

void SitePartition::balance_sites(const View& view, std::span<const SiteId> sites, std::vector<SiteId> movable_sites) {
  for (const SiteId site : movable_sites) {
    run_indexes.try_emplace(site, get_default_run(ring_start, site));
  }
  // The workers of a site of run 0 count as positive, and those of run 1 as negative.
  const auto get_weight = [&](SiteId site) {
    return int64_t{view.sites.at(site).worker_count} * (find_run(site) == 0 ? 1 : -1);
  };
  std::ranges::sort(movable_sites, {}, [&](SiteId site) {
    return std::pair(-std::abs(get_weight(site)), derive_uid({ring_start, 0}, site));
  });
  int64_t excess = 0;
  for (const bool is_always_on : {true, false}) {
    const auto is_in_class = [&](SiteId site) { return view.sites.at(site).is_always_on == is_always_on; };
    for (const SiteId site : sites) {
      excess += is_in_class(site) ? get_weight(site) : 0;
    }
    for (const SiteId site : movable_sites) {
      if (const int64_t next_excess = excess - 2 * get_weight(site);
          is_in_class(site) && std::abs(next_excess) < std::abs(excess)) {
        excess = next_excess;
        run_indexes.at(site) ^= 1U;
      }
    }
  }
}

bool SitePartition::enable_default(const View& view) {
  if (has_default || !is_large_pool(view)) {
    return false;
  }
  has_default = true;
  std::erase_if(run_indexes,
                [this](const auto& entry) { return entry.second == get_default_run(ring_start, entry.first); });
  return true;
}

}  // namespace neap
