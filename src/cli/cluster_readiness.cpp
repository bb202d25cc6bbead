#include "cli/cluster_readiness.h"

#include <fmt/format.h>

namespace neap::cli {
namespace {

constexpr size_t kMinSitesToWrite = 2;
constexpr size_t kMinSitesToSurviveCrash = 3;

}  // namespace

std::string ClusterReadiness::check_status(const ClusterStatus& status) {
  size_t active_count = 0;
  for (const SiteStatus& site : status.sites) {
    if (site.state != SiteStatus::State::kActive) {
      continue;
    }
    ++active_count;
    // A site without counters may be the previous process at this address, which the view still lists.
    if (!site.counters.empty()) {
      pending_addresses_.erase(site.address);
    }
  }
  if (!pending_addresses_.empty()) {
    return fmt::format("these sites have not joined: {}", fmt::join(pending_addresses_, ", "));
  }
  if (!status.has_quorum) {
    return "the voters have no quorum";
  }
  if (active_count >= kMinSitesToWrite && status.unavailable_shard_count > 0) {
    return fmt::format("{} shards are unavailable", status.unavailable_shard_count);
  }
  if (active_count >= kMinSitesToSurviveCrash && status.under_replicated_shard_count > 0) {
    return fmt::format("{} shards are under-replicated", status.under_replicated_shard_count);
  }
  return "";
}

}  // namespace neap::cli
