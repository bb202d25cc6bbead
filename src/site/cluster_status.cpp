#include "site/cluster_status.h"

#include <algorithm>

#include "membership/disk_withdrawal.h"
#include "membership/working_sites.h"
#include "replication/shard_health.h"

namespace neap {
namespace {

constexpr size_t kMaxHotItemCount = 10;

bool has_process_reported(const ProcessId& process, const SiteReports& reports) {
  const auto report = reports.find(process.site);
  return report != reports.end() && report->second.process == process;
}

SiteStatus::State get_site_state(const SiteInfo& site, const StatusEvidence& evidence) {
  using State = SiteStatus::State;
  const bool has_reported = has_process_reported(site.process, evidence.reports);
  if (!has_reported && evidence.reports.contains(site.process.site)) {
    return State::kJoining;
  }
  if (site.state == SiteState::kOffline) {
    return State::kOffline;
  }
  // Without a quorum, no view can record a failure.
  if (site.state == SiteState::kSuspect || (!has_reported && !evidence.has_quorum)) {
    return State::kSuspect;
  }
  return site.state == SiteState::kLeaving || site.is_evacuating ? State::kLeaving : State::kActive;
}

std::vector<SiteStatus> list_sites(const View& view, const StatusEvidence& evidence) {
  std::map<SiteId, uint32_t> primary_counts;
  std::map<SiteId, uint32_t> backup_counts;
  for (const auto& [shard, config] : view.shards) {
    ++primary_counts[config.primary.site];
    ++backup_counts[config.backup.site];
  }
  // A machine that lost its disk is a new site at the address of an old one.
  std::map<Address, const SiteInfo*> newest_sites;
  for (const auto& [id, site] : view.sites) {
    const SiteInfo*& newest = newest_sites[id == evidence.local_process.site ? evidence.local_address : site.address];
    if (newest == nullptr || site.join_view_number > newest->join_view_number) {
      newest = &site;
    }
  }
  if (!view.sites.contains(evidence.local_process.site)) {
    newest_sites[evidence.local_address] = nullptr;
  }
  // The first site of a new cluster has no address until it is admitted.
  newest_sites.erase(Address());
  std::vector<SiteStatus> sites;
  for (const auto& [address, site] : newest_sites) {
    if (site == nullptr) {
      sites.push_back({.address = address, .state = SiteStatus::State::kJoining});
      continue;
    }
    const SiteId id = site->process.site;
    sites.push_back({.address = address,
                     .state = get_site_state(*site, evidence),
                     .zone = site->zone,
                     .is_always_on = site->is_always_on,
                     .is_voter = std::ranges::count(view.voters, id) > 0,
                     .worker_count = site->worker_count,
                     .primary_shard_count = primary_counts[id],
                     .backup_shard_count = backup_counts[id],
                     .wrong_result_count = count_wrong_results(view, id),
                     .is_quarantined = is_quarantined(view, id)});
    if (std::optional<Suspension> suspension = find_suspension(view, id); suspension && site->is_live()) {
      sites.back().suspension_period_s = suspension->period_s;
      sites.back().suspension_reason = std::move(suspension->reason);
    }
    if (has_process_reported(site->process, evidence.reports)) {
      sites.back().counters = name_counters(evidence.reports.at(id));
    } else if (has_withdrawn(view, id)) {
      sites.back().counters = {{"is_disk_stalled", 1}};  // A suspect site is not asked for a report.
    }
  }
  for (const auto& [id, record] : *view.audit_records) {
    if (record.is_quarantined && !view.sites.contains(id) && newest_sites.emplace(record.address, nullptr).second) {
      sites.push_back({.address = record.address,
                       .state = SiteStatus::State::kOffline,
                       .wrong_result_count = count_wrong_results(view, id),
                       .is_quarantined = true});
    }
  }
  std::ranges::sort(sites, {}, &SiteStatus::address);
  return sites;
}

void set_failure_times(const SiteReports& reports, std::vector<SiteStatus>& sites) {
  for (const auto& [observer, report] : reports) {
    for (const auto& [address, unix_ms] : report.unsaved_failures) {
      for (SiteStatus& site : std::ranges::equal_range(sites, address, {}, &SiteStatus::address)) {
        if (site.state == SiteStatus::State::kSuspect &&
            (site.failure_unix_ms == 0 || unix_ms < site.failure_unix_ms)) {
          site.failure_unix_ms = unix_ms;
        }
      }
    }
  }
}

bool has_stalled_disk(SiteId site, const SiteReports& reports) {
  return reports.contains(site) && reports.at(site).is_disk_stalled;
}

/// Returns whether a voter can reach a majority without `dead_site`, directly or through one relay. All live sites of
/// `view` are in `reports`.
bool is_majority_connected(const View& view, const SiteReports& reports, SiteId dead_site) {
  const auto has_link = [&](SiteId first, SiteId second) {
    return first != dead_site && second != dead_site && view.is_site_live(first) && view.is_site_live(second) &&
           !reports.at(first).relayed_peers.contains(second) && !reports.at(second).relayed_peers.contains(first);
  };
  return std::ranges::any_of(view.voters, [&](SiteId leader) {
    const auto is_reachable = [&](SiteId voter) {
      return std::ranges::any_of(std::views::keys(reports),
                                 [&](SiteId relay) { return has_link(leader, relay) && has_link(relay, voter); });
    };
    return std::ranges::count_if(view.voters, is_reachable) > std::ssize(view.voters) / 2;
  });
}

bool does_quorum_survive_any_death(const View& view, const SiteReports& reports) {
  const auto has_relay = [&](SiteId voter) {
    return reports.contains(voter) && !reports.at(voter).relayed_peers.empty();
  };
  return has_spare_voter(view) && (std::ranges::none_of(view.voters, has_relay) ||
                                   std::ranges::all_of(std::views::keys(reports), [&](SiteId site) {
                                     return is_majority_connected(view, reports, site);
                                   }));
}

View suspect_silent_processes(View view, const SiteReports& reports) {
  for (auto& [id, site] : view.sites) {
    if (!has_process_reported(site.process, reports) || has_stalled_disk(id, reports)) {
      site.state = SiteState::kSuspect;
    }
  }
  return view;
}

/// Sets the shard counts and the awaited addresses of `status`.
void assess_shards(const View& view, const StatusEvidence& evidence, ClusterStatus& status) {
  const auto is_live = [&view](const auto& site) { return is_process_live(view, site.second.process); };
  const bool can_replace_replicas = evidence.has_quorum && std::ranges::count_if(view.sites, is_live) >= 2;
  std::set<SiteId> awaited_sites;
  if (!evidence.has_quorum) {
    awaited_sites.insert(view.voters.begin(), view.voters.end());
    // A restarted sole voter waits for its members: see sole_voter_guard.h.
    for (const auto& [id, site] : view.sites) {
      if (view.voters.size() == 1 && !site.is_replaced) {
        awaited_sites.insert(id);
      }
    }
  }
  for (const auto& [shard, config] : view.shards) {
    const ShardHealth health = get_shard_health(view, config);
    const auto report = evidence.reports.find(config.primary.site);
    const bool awaits_result_copies =
        report != evidence.reports.end() && report->second.shards_awaiting_result_copies.contains(shard);
    status.under_replicated_shard_count += health.is_under_replicated || awaits_result_copies ? 1 : 0;
    const bool awaits_disk =
        config.kind != ShardKind::kRecomputable && (has_stalled_disk(config.primary.site, evidence.reports) ||
                                                    has_stalled_disk(config.backup.site, evidence.reports));
    if (health.is_unavailable || awaits_disk || (health.is_under_replicated && !can_replace_replicas)) {
      ++status.unavailable_shard_count;
      awaited_sites.insert(health.awaited_sites.begin(), health.awaited_sites.end());
    }
  }
  // The catalog shards exist even if this site has no view that lists them.
  status.shard_count = std::max<uint32_t>(view.shards.size(), kCatalogShardCount);
  // No shard can fail over once the quorum is gone, so all are at risk if one more death would end it.
  if (!evidence.has_quorum || !does_quorum_survive_any_death(view, evidence.reports)) {
    status.under_replicated_shard_count = status.shard_count;
  }
  std::set<Address> awaited_addresses;
  for (const SiteId site : awaited_sites) {
    if (view.sites.contains(site) && (!evidence.reports.contains(site) || has_stalled_disk(site, evidence.reports)) &&
        !view.recovery.excluded_sites.contains(site)) {
      awaited_addresses.insert(view.sites.at(site).address);
    }
  }
  status.awaited_addresses.assign(awaited_addresses.begin(), awaited_addresses.end());
}

std::vector<HotItem> merge_hot_items(const SiteReports& reports) {
  std::map<ItemId, ItemRequestCount> totals;
  for (const auto& [site, report] : reports) {
    for (const ItemRequestCount& entry : report.engine.hot_items) {
      ItemRequestCount& total = totals[entry.item];
      total = {entry.item, total.request_count + entry.request_count, entry.name.empty() ? total.name : entry.name};
    }
  }
  std::vector<HotItem> items;
  items.reserve(totals.size());
  for (const auto& [item, total] : totals) {
    items.push_back({total.name.empty() ? describe_item(item) : total.name,
                     total.request_count / std::chrono::duration<double>(HotItemTracker::kWindow).count()});
  }
  std::ranges::stable_sort(items, std::greater(), &HotItem::requests_per_s);
  items.resize(std::min(items.size(), kMaxHotItemCount));
  return items;
}

}  // namespace

std::map<std::string, uint64_t> name_counters(const SiteReport& report) {
  const EngineCounters& engine = report.engine;
  const ReplicationCounters& replication = report.replication;
  std::map<std::string, uint64_t> counters{{"committed_frame_count", engine.committed_frame_count},
                                           {"run_time_ns", engine.run_time_ns},
                                           {"stolen_frame_count", engine.stolen_frame_count},
                                           {"migrated_item_count", engine.migrated_item_count},
                                           {"copied_item_count", engine.copied_item_count},
                                           {"invalidation_count", engine.invalidation_count},
                                           {"audited_task_count", engine.audited_task_count},
                                           {"audit_mismatch_count", engine.audit_mismatch_count},
                                           {"audit_run_time_ns", engine.audit_run_time_ns},
                                           {"audit_sent_bytes", engine.audit_sent_bytes},
                                           {"program_count", engine.program_count},
                                           {"frame_count", engine.frame_count},
                                           {"running_task_count", engine.running_task_count},
                                           {"private_item_count", engine.private_item_count},
                                           {"primary_count", replication.primary_count},
                                           {"replica_count", replication.replica_count},
                                           {"held_bytes", replication.held_bytes + engine.derived_bytes},
                                           {"memory_cap_bytes", report.memory.cap_bytes},
                                           {"resident_bytes", report.memory.resident_bytes},
                                           {"spilled_bytes", report.memory.spilled_bytes},
                                           {"evicted_bytes", report.memory.evicted_bytes},
                                           {"is_full", report.memory.is_full ? 1 : 0},
                                           {"is_disk_stalled", report.is_disk_stalled ? 1 : 0},
                                           {"full_successor_count", report.full_successor_count},
                                           {"saved_batch_count", replication.saved_batch_count},
                                           {"sent_batch_bytes", replication.sent_batch_bytes},
                                           {"sent_catch_up_bytes", replication.sent_catch_up_bytes},
                                           {"sent_message_count", replication.sent_message_count},
                                           {"delivered_message_count", replication.delivered_message_count},
                                           {"retransmission_count", replication.retransmission_count},
                                           {"checksum_mismatch_count", replication.checksum_mismatch_count},
                                           {"repaired_record_count", replication.repaired_record_count},
                                           {"shard_revert_count", replication.rollback_count},
                                           {"scrubbed_bytes", replication.scrubbed_bytes},
                                           {"promotion_count", replication.promotion_count},
                                           {"catch_up_count", replication.catch_up_count}};
  counters.insert(report.trace_totals.begin(), report.trace_totals.end());
  return counters;
}

bool has_spare_voter(const View& view) {
  const auto is_live = [&view](SiteId site) { return find_live_process(view, site).has_value(); };
  return std::ranges::count_if(view.voters, is_live) > std::ssize(view.voters) / 2 + 1;
}

ClusterStatus build_cluster_status(const View& view, const StatusEvidence& evidence) {
  ClusterStatus status{.cluster_id = format_uid(view.cluster_id),
                       .view_number = view.number,
                       .has_quorum = evidence.has_quorum,
                       .sites = list_sites(view, evidence),
                       .hot_items = merge_hot_items(evidence.reports)};
  set_failure_times(evidence.reports, status.sites);
  assess_shards(suspect_silent_processes(view, evidence.reports), evidence, status);
  return status;
}

}  // namespace neap
