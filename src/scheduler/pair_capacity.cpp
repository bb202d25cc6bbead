#include "scheduler/pair_capacity.h"

#include "membership/site_profile.h"
#include "membership/working_sites.h"

namespace neap {
namespace {

double get_capacity(const View& view, SiteId site) {
  const SiteInfo& info = view.sites.at(site);
  return info.worker_count * get_published_speed(info);
}

/// Returns the capacity that `site` has for each of its primaries, and for itself.
double compute_share(const View& view, SiteId site) {
  std::set<SiteId> served_sites{site};
  for (const auto& [id, config] : view.shards) {
    if (config.kind == ShardKind::kRecomputable && config.target_backup == site &&
        is_working_site(view, config.target_primary)) {
      served_sites.insert(config.target_primary);
    }
  }
  return get_capacity(view, site) / static_cast<double>(served_sites.size());
}

}  // namespace

double compute_pair_fraction(const View& view, SiteId site) {
  if (!is_working_site(view, site)) {
    return 1;
  }
  double share = compute_share(view, site);
  for (const auto& [id, config] : view.shards) {
    if (config.kind == ShardKind::kRecomputable && config.target_primary == site &&
        is_working_site(view, config.target_backup)) {
      share = std::min(share, compute_share(view, config.target_backup));
    }
  }
  return std::min(2 * share / get_capacity(view, site), 1.0);
}

}  // namespace neap
