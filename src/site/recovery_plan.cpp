#include "site/recovery_plan.h"

#include <fmt/core.h>

#include "membership/voter_selection.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

/// A site that is no voter stores its view late, so after a crash its copies can be newer than every remaining view.
void find_newer_copies(const RecoverySurvey& survey, const SiteInfo& info, RecoveryOrder& order) {
  const View& view = survey.view;
  for (const auto& [shard, epoch] : survey.copies.at(info.process.site)) {
    const auto entry = view.shards.find(shard);
    if (view.is_shard_lost(shard) || (entry != view.shards.end() && epoch <= entry->second.epoch)) {
      continue;
    }
    const bool has_replicas = entry != view.shards.end() && entry->second.epoch > 0;
    if (survey.has_quorum || (shard <= kCatalogShardCount && !has_replicas)) {
      throw ClientError(ClientError::Code::kUnavailable,
                        fmt::format("cannot recover: shard {} on {} is newer than view {}, the newest that a running "
                                    "site has; start one of the last voters",
                                    shard, info.address, view.number));
    }
    order.newer_copies[shard] = std::max(order.newer_copies[shard], {epoch, info.process.site});
    if (!has_replicas || entry->second.kind == ShardKind::kRecomputable) {
      order.lost_shards.insert(shard);
    }
  }
}

void select_sites(const RecoverySurvey& survey, PlannedRecovery& recovery) {
  auto& [plan, order] = recovery;
  for (const auto& [site, info] : survey.view.sites) {
    if (survey.copies.contains(site)) {
      find_newer_copies(survey, info, order);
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

/// Returns the configured replicas of `shard` whose sites answered and have a copy.
std::vector<ProcessId> list_remaining_replicas(const RecoverySurvey& survey, ShardId shard) {
  std::vector replicas{survey.view.shards.at(shard).primary, survey.view.shards.at(shard).backup};
  std::erase_if(replicas, [&](const ProcessId& replica) {
    return !survey.copies.contains(replica.site) || !survey.copies.at(replica.site).contains(shard);
  });
  return replicas;
}

/// Half of four or six voters can: their leader removes a voter, and the change applies before it is committed.
bool can_absent_voters_commit(const RecoverySurvey& survey, const std::vector<SiteId>& voters) {
  const size_t absent_count = std::ranges::count_if(voters, [&](SiteId site) { return !survey.copies.contains(site); });
  return absent_count > (voters.size() > kMinVoterCount ? voters.size() - 1 : voters.size()) / 2;
}

/// A copy is current if no later view can have replaced its process, and either that process still runs or the other
/// replica's disk remains for a comparison.
void count_unverified_shards(const RecoverySurvey& survey, PlannedRecovery& recovery) {
  const View& view = survey.view;
  const bool may_later_views_exist =
      !survey.has_quorum &&
      (can_absent_voters_commit(survey, view.voters) || can_absent_voters_commit(survey, survey.committed_voters) ||
       !survey.unproven_sites.empty() || !recovery.order.newer_copies.empty());
  std::set<int64_t> times_unix_ms;
  for (const auto& [shard, config] : view.shards) {
    const std::vector<ProcessId> replicas = list_remaining_replicas(survey, shard);
    const bool may_disk_be_old =
        recovery.order.stale_shards.contains(shard) ||
        (config.epoch > 0 && replicas.size() == 1 && !survey.running_processes.contains(replicas.front()));
    if (config.kind == ShardKind::kRecomputable || recovery.order.lost_shards.contains(shard) ||
        !(may_later_views_exist || may_disk_be_old)) {
      continue;
    }
    ++recovery.plan.unverified_shard_count;
    for (const ProcessId& replica : replicas) {
      times_unix_ms.insert(survey.last_view_unix_ms.contains(replica) ? survey.last_view_unix_ms.at(replica) : 0);
    }
  }
  recovery.plan.unverified_since_unix_ms = times_unix_ms.empty() ? 0 : *times_unix_ms.begin();
}

void classify_shards(const RecoverySurvey& survey, PlannedRecovery& recovery) {
  auto& [plan, order] = recovery;
  plan.lost_work_shard_count = order.lost_shards.size();
  for (const auto& [shard, config] : survey.view.shards) {
    if (config.kind == ShardKind::kRecomputable || config.epoch == 0) {
      continue;
    }
    const size_t copy_count = order.newer_copies.contains(shard) ? 1 : list_remaining_replicas(survey, shard).size();
    const auto has_old_copy = [&survey, id = shard](SiteId site) {
      return survey.old_copies.contains(site) && survey.old_copies.at(site).contains(id);
    };
    if (copy_count > 0 && has_old_copy(config.primary.site) && has_old_copy(config.backup.site)) {
      order.stale_shards.insert(shard);
    }
    if (copy_count > 0 && std::ranges::all_of(list_remaining_replicas(survey, shard), has_old_copy, &ProcessId::site)) {
      order.has_old_copy = true;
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
  count_unverified_shards(survey, recovery);
  const RecoveryOrder& order = recovery.order;
  const bool has_effect = !order.excluded_sites.empty() || !order.lost_shards.empty() || !order.stale_shards.empty() ||
                          !order.newer_copies.empty() || (!survey.has_quorum && !survey.unproven_sites.empty());
  return has_effect ? recovery : PlannedRecovery{};
}

}  // namespace neap
