#include "faults/invariant_monitor.h"

#include "checkpoint/intervals.h"
#include "faults/check_failure.h"
#include "faults/stored_records.h"
#include "membership/view_editing.h"

namespace neap::faults {
namespace {

/// A scan of all items is slow, and a second owner persists, so only some transfers and failovers cause one.
constexpr uint64_t kEventsPerOwnerScan = 16;

/// Returns whether both replicas have failed, or one has and the other is offline.
bool may_time_out(const View& view, const ShardConfig& config) {
  const auto has_state = [&view](const ProcessId& replica, SiteState state) {
    const SiteInfo* info = view.find_site(replica.site);
    return info != nullptr && info->state == state;
  };
  const bool has_primary_failed = config.is_primary_abandoned || has_state(config.primary, SiteState::kSuspect);
  const bool has_backup_failed = config.is_backup_abandoned || has_state(config.backup, SiteState::kSuspect);
  return is_shard_suspect(view, config) || (has_primary_failed && has_state(config.backup, SiteState::kOffline)) ||
         (has_backup_failed && has_state(config.primary, SiteState::kOffline));
}

}  // namespace

InvariantMonitor::InvariantMonitor(SimulatedCluster& cluster, Counters& counters)
    : cluster_(cluster),
      checked_batch_count_(counters["check.saved_batches"]),
      checked_owner_count_(counters["check.item_owners"]) {}

void InvariantMonitor::handle_fault_point(const SimulatedHost& host, std::string_view name) {
  if (!host.is_running()) {
    return;
  }
  const size_t site_index = get_site_index(host);
  record_view(site_index);
  if (name == "membership.elected") {
    forget_private_views(site_index);
    check_election(site_index);
  } else if (name == "membership.sole_voter_round_repeated" && is_cluster_erased(site_index)) {
    erased_cluster_voter_ = cluster_.get_site(site_index).get_report().process;
  } else if (name == "revocation.timed_out") {
    record_timeouts(cluster_.get_site(site_index).get_view(), host.get_options().limits.blocked_write_timeout);
  } else if (name == "rollback.wait_ended") {
    record_timeouts(cluster_.get_site(site_index).get_view(), CheckpointIntervals(host.get_options().limits).min_wait);
  } else if (name == "replication.batch_saved") {
    check_saved_batches(site_index);
  } else if (name == "replication.loans_released") {
    check_loans();
  } else if ((name == "ownership.received" || name == "replication.state_machine_restored") &&
             ++ownership_event_count_ % kEventsPerOwnerScan == 0) {
    check_owners();
  }
}

void InvariantMonitor::handle_disk_rollback(size_t site_index) {
  for (const SiteId voter : view_.voters) {
    if (find_site_index(voter) == site_index) {
      rolled_back_voter_ = voter;
    }
  }
}

void InvariantMonitor::handle_disk_loss(size_t site_index) {
  for (const auto& [process, index] : site_indexes_) {
    if (index == site_index) {
      destroyed_sites_.insert(process.site);
    }
  }
  handle_disk_replacement(site_index);
}

bool InvariantMonitor::is_newest_view_erased(SiteId rolled_back_voter) const {
  const auto is_erased = [&](SiteId site) { return site == rolled_back_voter || destroyed_sites_.contains(site); };
  return std::ranges::all_of(view_.voters, is_erased) &&
         std::ranges::all_of(view_.shards, [](const auto& entry) { return entry.second.epoch == 0; });
}

void InvariantMonitor::forget_private_views(size_t leader_index) {
  const SiteId voter = std::exchange(rolled_back_voter_, kNoSite);
  const View& leader_view = cluster_.get_site(leader_index).get_last_known_view();
  if (leader_view.voters != std::vector{voter} || !is_newest_view_erased(voter)) {
    return;
  }
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    const uint64_t memory_view_number =
        cluster_.is_running(index) ? cluster_.get_site(index).get_last_known_view().number : 0;
    const uint64_t disk_view_number = read_disk_record(cluster_.get_host(index).get_disk()).view.number;
    cluster_.get_host(index).get_logger().debug("holds view {} in memory and view {} on disk", memory_view_number,
                                                disk_view_number);
    if (std::max(memory_view_number, disk_view_number) > leader_view.number) {
      fail_check(
          "agreed_views",
          fmt::format("sole voter {} is elected in view {}, but site {} holds view {} in memory and view {} on disk",
                      leader_index, leader_view.number, index, memory_view_number, disk_view_number));
    }
  }
  if (leader_view.number < view_.number) {
    view_ = leader_view;
  }
}

bool InvariantMonitor::is_cluster_erased(size_t voter_index) const {
  const View& view = cluster_.get_site(voter_index).get_last_known_view();
  std::map<SiteId, SiteInfo> absent_members = view.sites;
  std::vector<Address> absent_seeds = cluster_.get_seed_addresses(voter_index);
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    if (!cluster_.is_running(index)) {
      continue;
    }
    Site& site = cluster_.get_site(index);
    const SiteRecord record = read_disk_record(cluster_.get_host(index).get_disk());
    if (std::max(site.get_last_known_view().number, record.view.number) <= view.number &&
        record.raft.log.get_voters().size() <= 1) {
      absent_members.erase(site.get_report().process.site);
      std::erase(absent_seeds, cluster_.get_host(index).get_address());
    }
  }
  return absent_seeds.empty() &&
         std::ranges::all_of(absent_members, [](const auto& member) { return member.second.is_replaced; });
}

void InvariantMonitor::check_election(size_t leader_index) {
  Site& leader = cluster_.get_site(leader_index);
  if (view_.history_id == 0 || leader.get_last_known_view().history_id != 0 ||
      read_disk_record(cluster_.get_host(leader_index).get_disk()).raft.log.get_voters().size() > 1) {
    return;
  }
  if (!on_erased_ || erased_cluster_voter_ != leader.get_report().process) {
    fail_check("agreed_views", fmt::format("site {} is elected as the sole voter of view {}, although view {} exists",
                                           leader_index, leader.get_last_known_view().number, view_.number));
  }
  on_erased_();
}

void InvariantMonitor::handle_disk_replacement(size_t site_index) {
  std::erase_if(site_indexes_, [site_index](const auto& entry) { return entry.second == site_index; });
}

std::optional<size_t> InvariantMonitor::find_site_index(SiteId site) const {
  const auto entry = site_indexes_.lower_bound({site, 0});
  return entry != site_indexes_.end() && entry->first.site == site ? std::optional(entry->second) : std::nullopt;
}

size_t InvariantMonitor::get_site_index(const SimulatedHost& host) const {
  size_t index = std::min(host.get_index(), cluster_.get_site_count() - 1);
  while (&cluster_.get_host(index) != &host) {
    --index;
  }
  return index;
}

void InvariantMonitor::record_timeouts(const View& view, Duration timeout) {
  constexpr int kMaxClockRate = 2;  // A faster clock turns no_lost_frames off.
  for (const auto& [shard, time] : first_suspicion_times_) {
    if (view.shards.contains(shard) && may_time_out(view, view.shards.at(shard)) &&
        cluster_.get_simulator().get_time() - time >= timeout / kMaxClockRate) {
      timed_out_shards_.insert(shard);
    }
  }
}

void InvariantMonitor::record_view(size_t site_index) {
  Site& site = cluster_.get_site(site_index);
  const View& view = site.get_view();
  if (std::exchange(checked_view_numbers_[site_index], view.number) == view.number) {
    return;
  }
  site_indexes_[site.get_report().process] = site_index;
  for (const auto& [shard, config] : view.shards) {
    if (may_time_out(view, config)) {
      first_suspicion_times_.try_emplace(shard, cluster_.get_simulator().get_time());
    }
  }
  if (view.number > view_.number) {
    for (const auto& [program, home] : *view.program_homes) {
      if (home.relocation_count > 0) {
        relocated_programs_.insert(program);
      }
    }
    has_lost_shard_ |= std::ranges::any_of(view_.shards, [&](const auto& entry) {
      return entry.second.epoch > 0 && view.is_shard_lost(entry.first) && !timed_out_shards_.contains(entry.first);
    });
    view_ = view;
  } else if (view.number == view_.number && view != view_) {
    fail_check("agreed_views",
               fmt::format("site {} has another view {} than an earlier site", site_index, view.number));
  }
}

Site* InvariantMonitor::find_process(const ProcessId& process) const {
  const auto entry = site_indexes_.find(process);
  if (entry == site_indexes_.end() || !cluster_.is_running(entry->second)) {
    return nullptr;
  }
  Site& site = cluster_.get_site(entry->second);
  return site.get_report().process == process ? &site : nullptr;
}

void InvariantMonitor::check_saved_batches(size_t site_index) {
  for (const auto& [shard, position, saved, byte_count] :
       cluster_.get_site(site_index).get_replica_manager().list_replicas()) {
    if (!saved || std::exchange(checked_positions_[{site_index, shard}], *saved) == *saved) {
      continue;
    }
    if (const auto config = view_.shards.find(shard); config != view_.shards.end()) {
      if (config->second.primary.site == config->second.backup.site) {
        fail_check("two_holders", fmt::format("both replicas of shard {} are on one site", shard));
      }
      check_holder(shard, config->second.primary, *saved);
      check_holder(shard, config->second.backup, *saved);
      ++checked_batch_count_;
    }
  }
}

void InvariantMonitor::check_holder(ShardId shard, const ProcessId& holder,
                                    const replication::LogPosition& saved_position) {
  const auto entry = site_indexes_.find(holder);
  if (entry == site_indexes_.end()) {
    return;
  }
  const auto check_position = [&](const std::optional<replication::LogPosition>& position, std::string_view medium) {
    if (position < saved_position) {
      fail_check("two_holders",
                 fmt::format("batch {}.{} of shard {} is acknowledged, but is not in the {} of site {}",
                             saved_position.epoch, saved_position.sequence, shard, medium, entry->second));
    }
  };
  if (view_.shards.at(shard).kind != ShardKind::kRecomputable) {
    check_position(read_disk_position(cluster_.get_host(entry->second).get_disk(), shard), "disk");
  } else if (const Site* site = find_process(holder)) {
    const std::vector<ReplicaStatus> replicas = site->get_replica_manager().list_replicas();
    const auto replica = std::ranges::find(replicas, shard, &ReplicaStatus::shard);
    // A leaving site may have closed its replicas to disk.
    if (!replicas.empty() || !site->is_leaving()) {
      check_position(replica == replicas.end() ? std::nullopt : replica->position, "memory");
    }
  }
}

void InvariantMonitor::check_loans() const {
  for (const auto& [shard, config] : view_.shards) {
    const Site* backup = config.kind == ShardKind::kRecomputable ? find_process(config.backup) : nullptr;
    if (backup == nullptr) {
      continue;
    }
    for (const replication::LoanId& loan : backup->get_replica_manager().list_placeholders(shard)) {
      const Site* lender = find_process(loan.lender);
      if (!config.lenders.processes.contains(loan.lender)) {
        fail_check("two_holders", fmt::format("view {} omits a lender of shard {}", view_.number, shard));
      } else if (lender != nullptr && !lender->get_replica_manager().holds_loan(shard, loan)) {
        fail_check("two_holders",
                   fmt::format("loan {} is released, but the backup of shard {} lacks its value", loan.index, shard));
      }
    }
  }
}

void InvariantMonitor::check_owners() {
  absl::flat_hash_map<std::string, ShardId> owners;
  for (const auto& entry : view_.shards) {
    const ShardId shard = entry.first;
    const Site* primary = find_process(entry.second.primary);
    const Site* site = primary != nullptr ? primary : find_process(entry.second.backup);
    if (site == nullptr) {
      continue;
    }
    scan_item_states(
        site->get_replica_manager(), shard, [&](std::string_view key, const ItemId& id, const ItemState& state) {
          // A relocation copies the inputs, which never change, and their former owners keep them until the program
          // ends.
          const bool is_copied = id.kind == ItemKind::kInput && relocated_programs_.contains({id.high, id.low});
          if (state.is_owned && !is_copied && !owners.emplace(key, shard).second) {
            fail_check("one_owner", fmt::format("shards {} and {} both own {}", owners.at(std::string(key)), shard,
                                                describe_item(id)));
          }
        });
  }
  checked_owner_count_ += owners.size();
}

}  // namespace neap::faults
