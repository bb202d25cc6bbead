#include "catalog/program_record.h"

namespace neap {

void TaskSites::add_sites(const std::set<SiteId>& added_sites, uint64_t checkpoint_number) {
  for (const SiteId site : added_sites) {
    // A shard reports its sites before its cut, so the checkpoint has no result of a site that is new here.
    if (sites.insert(site).second && checkpoint_number != 0) {
      if (std::exchange(preceding_checkpoint_number, checkpoint_number) != checkpoint_number) {
        later_sites.clear();
      }
      later_sites.insert(site);
    }
  }
}

std::set<SiteId> TaskSites::list_checkpoint_sites(uint64_t checkpoint_number) const {
  std::set<SiteId> checkpoint_sites = sites;
  if (preceding_checkpoint_number == checkpoint_number) {
    std::erase_if(checkpoint_sites, [this](SiteId site) { return later_sites.contains(site); });
  }
  return checkpoint_sites;
}

std::vector<RunRecord> make_run_records(bool is_verified, uint32_t attempt_count) {
  if (!is_verified) {
    return {{.attempt_count = attempt_count}};
  }
  return {{.role = RunRole::kOutput, .attempt_count = attempt_count},
          {.role = RunRole::kDigest, .attempt_count = attempt_count}};
}

}  // namespace neap
