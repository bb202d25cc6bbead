#include "site/recovery_plan.h"

#include <fmt/core.h>

#include "replication/shard_health.h"

namespace neap {
namespace {

void require_current_view(const View& view, const Address& address, const CopyEpochs& copies) {
  for (const auto& [shard, epoch] : copies) {
    if (!view.is_shard_lost(shard) && (!view.shards.contains(shard) || epoch > view.shards.at(shard).epoch)) {
      throw ClientError(ClientError::Code::kUnavailable,
                        fmt::format("cannot recover: shard {} on {} is newer than view {}, the newest that a running "
                                    "site has; start one of the last voters",
                                    shard, address, view.number));
    }
  }
}

void select_sites(const RecoverySurvey& survey, PlannedRecovery& recovery) {
  auto& [plan, order] = recovery;
  for (const auto& [site, info] : survey.view.sites) {
    if (const auto copies = survey.copies.find(site); copies != survey.copies.end()) {
      require_current_view(survey.view, info.address, copies->second);
      // The highest id, so that concurrent recoveries agree on the site that replaces the voters.
      order.successor = site;
    } else if (survey.has_quorum && info.is_live()) {
      throw ClientError(ClientError::Code::kUnavailable,
                        fmt::format("cannot recover now: {} did not answer, but is a live member", info.address));
    } else if (!survey.view.recovery.excluded_sites.contains(site)) {
      order.excluded_sites.insert(site);
      plan.excluded_addresses.push_back(info.address);
    }
  }
  if (order.successor == kNoSite) {
    throw ClientError(ClientError::Code::kUnavailable, "cannot recover: no member of the cluster answered");
  }
  std::ranges::sort(plan.excluded_addresses);
}

void classify_shards(const RecoverySurvey& survey, PlannedRecovery& recovery) {
  auto& [plan, order] = recovery;
  for (const auto& [shard, config] : survey.view.shards) {
    if (config.kind == ShardKind::kRecomputable || config.epoch == 0) {
      continue;
    }
    int copy_count = 0;
    for (const SiteId site : {config.primary.site, config.backup.site}) {
      copy_count += survey.copies.contains(site) && survey.copies.at(site).contains(shard) ? 1 : 0;
    }
    if (copy_count == 1) {
      ++plan.single_copy_shard_count;
    } else if (copy_count == 0) {
      order.lost_shards.insert(shard);
      ++(config.kind == ShardKind::kCatalog ? plan.lost_catalog_shard_count : plan.lost_work_shard_count);
    }
  }
}

}  // namespace

bool RecoverySurvey::is_cluster_available() const {
  return has_quorum && std::ranges::none_of(view.shards, [this](const auto& entry) {
           return get_shard_health(view, entry.second).is_unavailable;
         });
}

PlannedRecovery plan_recovery(const RecoverySurvey& survey) {
  if (survey.is_cluster_available()) {
    return {};
  }
  PlannedRecovery recovery{{.replaces_voters = !survey.has_quorum}, {.view_number = survey.view.number}};
  select_sites(survey, recovery);
  classify_shards(survey, recovery);
  return recovery.order.excluded_sites.empty() && recovery.order.lost_shards.empty() ? PlannedRecovery{} : recovery;
}

}  // namespace neap
