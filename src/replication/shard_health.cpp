#include "replication/shard_health.h"

namespace neap {

std::optional<ProcessId> find_live_process(const View& view, SiteId site) {
  return view.is_site_live(site) ? std::optional(view.sites.at(site).process) : std::nullopt;
}

bool is_process_live(const View& view, const ProcessId& process) {
  return find_live_process(view, process.site) == process;
}

ShardHealth get_shard_health(const View& view, const ShardConfig& config) {
  ShardHealth health;
  int live_count = 0;
  for (const ProcessId& replica : {config.primary, config.backup}) {
    if (is_process_live(view, replica)) {
      ++live_count;
    } else if (replica.site != kNoSite && !find_live_process(view, replica.site)) {
      health.awaited_sites.push_back(replica.site);
    }
  }
  health.is_under_replicated = live_count < 2 || config.is_backup_incomplete();
  health.is_unavailable = live_count == 0;
  if (config.is_backup_incomplete() && !is_process_live(view, config.primary)) {
    health.is_unavailable = true;
    if (!view.is_site_live(config.predecessor)) {
      health.awaited_sites.push_back(config.predecessor);
    }
  }
  for (const ProcessId& lender : config.lenders.processes) {
    health.is_under_replicated |= !is_process_live(view, lender);
  }
  for (const SiteId holder : config.lenders.awaited_sites) {
    health.is_under_replicated = health.is_unavailable = true;
    if (!view.is_site_live(holder) && std::ranges::count(health.awaited_sites, holder) == 0) {
      health.awaited_sites.push_back(holder);
    }
  }
  health.is_moving = (config.target_primary != kNoSite && config.target_primary != config.primary.site) ||
                     (config.target_backup != kNoSite && config.target_backup != config.backup.site);
  return health;
}

}  // namespace neap
