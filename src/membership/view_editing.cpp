#include "membership/view_editing.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "base/injected_defect.h"
#include "base/overloaded.h"
#include "membership/disk_withdrawal.h"
#include "membership/memory_budget.h"
#include "membership/program_homes.h"
#include "membership/working_sites.h"

namespace neap {
namespace {

void set_state(const View& draft, SiteInfo& info, SiteState state) {
  info.state = state;
  info.state_view_number = draft.number;
}

void admit_process(View& draft, const SiteInfo& announcement, uint64_t sender_view_number) {
  const SiteId site = announcement.process.site;
  const bool is_new_site = !draft.sites.contains(site);
  if (is_new_site && (announcement.state != SiteState::kActive || draft.sites.size() >= kMaxSiteCount)) {
    return;
  }
  std::vector<SiteInfo*> displaced_sites;
  for (auto& [other_site, info] : draft.sites) {
    if (other_site == site || info.address == announcement.address) {
      // A process that died before this one was admitted cannot have seen that view, so its delayed join ends here.
      if (sender_view_number < info.join_view_number) {
        return;
      }
      displaced_sites.push_back(&info);
    }
  }
  for (SiteInfo* info : displaced_sites) {
    apply_failure(draft, info->process);
    // Known sites that exchange addresses still have their disks, and may have saved their replicas without a quorum.
    info->is_replaced = info->is_replaced || (is_new_site && info->state == SiteState::kSuspect);
  }
  SiteInfo& info = draft.sites[site] = announcement;
  info.join_view_number = draft.number;
  info.state_view_number = draft.number;
}

void apply_withdrawal(View& draft, const ProcessId& process) {
  if (draft.has_process(process) && may_withdraw(draft, process.site)) {
    apply_failure(draft, process);
    std::erase_if(*draft.withdrawal_view_numbers,
                  [&draft](const auto& entry) { return !has_withdrawn(draft, entry.first); });
    (*draft.withdrawal_view_numbers)[process.site] = draft.number;
  }
}

/// The abandonment of a dead incarnation outlives the epoch; a running one may be a replica again with a new copy.
bool stays_abandoned(const View& draft, const ShardConfig& config, const ProcessId& replica) {
  return !draft.has_process(replica) && ((replica == config.primary && config.is_primary_abandoned) ||
                                         (replica == config.backup && config.is_backup_abandoned));
}

/// A released voter stays in the view as an offline site.
bool has_site_left(const View& view, SiteId site) {
  const SiteInfo* info = view.find_site(site);
  return info == nullptr || info->state == SiteState::kOffline;
}

/// A candidate that has left or restarted must not displace a replica.
bool can_hold_replica(const View& view, const ShardConfig& config, const ProcessId& process) {
  return process == config.primary || process == config.backup ||
         (view.has_process(process) && !has_site_left(view, process.site));
}

void apply_reconfiguration(View& draft, const ReconfigureShard& proposal, uint64_t sender_view_number) {
  ShardConfig& config = draft.shards.at(proposal.shard);
  // In epoch 0 a process can lose the shard while suspect and get it back, so the epoch does not date a proposal.
  if (config.epoch == 0 && sender_view_number < draft.sites.at(config.primary.site).state_view_number) {
    return;
  }
  ++config.epoch;
  config.lenders.awaited_sites.clear();
  if (config.backup.site == kNoSite ||
      (can_hold_replica(draft, config, proposal.primary) && can_hold_replica(draft, config, proposal.backup))) {
    const ShardConfig previous = config;
    config.primary = proposal.primary;
    config.backup = proposal.backup;
    if (proposal.is_backup_incomplete != previous.is_backup_incomplete()) {
      config.predecessor = proposal.is_backup_incomplete ? previous.backup.site : kNoSite;
    }
    config.is_primary_abandoned = stays_abandoned(draft, previous, proposal.primary);
    config.is_backup_abandoned = stays_abandoned(draft, previous, proposal.backup);
  }
}

bool lacks_all_copies(const ShardConfig& config, absl::FunctionRef<bool(SiteId)> is_site_dead) {
  if (const std::set<SiteId>& holders = config.lenders.awaited_sites;
      !holders.empty() && std::ranges::all_of(holders, is_site_dead)) {
    return true;
  }
  return config.kind == ShardKind::kRecomputable &&
         (config.is_primary_abandoned || is_site_dead(config.primary.site)) &&
         (config.is_backup_abandoned || is_site_dead(config.backup.site) || is_site_dead(config.predecessor));
}

bool has_site_state(const View& view, SiteId site, SiteState state) {
  const SiteInfo* info = view.find_site(site);
  return info != nullptr && info->state == state;
}

}  // namespace

void apply_announcement(View& draft, const SiteInfo& announcement, uint64_t sender_view_number) {
  if (draft.recovery.excluded_sites.contains(announcement.process.site)) {
    return;
  }
  if (announcement.state == SiteState::kSuspect) {
    return apply_withdrawal(draft, announcement.process);
  }
  if (!draft.has_process(announcement.process)) {
    admit_process(draft, announcement, sender_view_number);
    return;
  }
  SiteInfo& info = draft.sites.at(announcement.process.site);
  // A delayed announcement may restore an old profile. The site then announces the current one again.
  if (info.state != SiteState::kLeaving || announcement.state != SiteState::kActive) {
    info.profile = announcement.profile;
  }
  const auto took_address_later = [&](const auto& entry) {
    return entry.second.address == info.address && entry.second.join_view_number > sender_view_number;
  };
  // A process only moves from active to leaving to offline. Only a refutation can be out of date.
  const bool is_accepted =
      info.state == SiteState::kSuspect && announcement.is_live()
          ? sender_view_number >= info.state_view_number && std::ranges::none_of(draft.sites, took_address_later)
          : announcement.state > info.state;
  if (is_accepted) {
    set_state(draft, info, announcement.state);
    info.is_replaced = false;
  }
}

void apply_failure(View& draft, const ProcessId& process) {
  if (draft.has_process(process) && draft.is_site_live(process.site)) {
    set_state(draft, draft.sites.at(process.site), SiteState::kSuspect);
  }
}

bool is_shard_suspect(const View& view, const ShardConfig& config) {
  return lacks_all_copies(config, [&view](SiteId site) { return has_site_state(view, site, SiteState::kSuspect); });
}

bool can_abandon_shard(const View& view, const ShardConfig& config) {
  const auto is_suspect = [&view](SiteId site) { return has_site_state(view, site, SiteState::kSuspect); };
  const bool has_failed_replica = config.is_primary_abandoned || config.is_backup_abandoned ||
                                  is_suspect(config.primary.site) || is_suspect(config.backup.site);
  return lacks_all_copies(config, [&](SiteId site) {
    return is_suspect(site) || (has_failed_replica && has_site_state(view, site, SiteState::kOffline));
  });
}

bool is_proposal_pending(const View& view, const ViewProposal& proposal) {
  if (const auto* replacement = std::get_if<ReplaceProgramHome>(&proposal)) {
    const auto shard = view.shards.find(replacement->proposing_shard);
    return shard != view.shards.end() && shard->second.primary == replacement->proposer &&
           find_program_home(view, replacement->program) == replacement->expected_home &&
           replacement->home != replacement->expected_home;
  }
  if (const auto* replacement = std::get_if<ReplaceProgramDemand>(&proposal)) {
    const std::optional<ProgramHome> home = find_program_home(view, replacement->program);
    return home && home->is_running &&
           find_program_demand(view, replacement->program) == replacement->expected_demand &&
           replacement->demand != replacement->expected_demand;
  }
  if (const auto* replacement = std::get_if<ReplaceSuspension>(&proposal)) {
    return view.sites.contains(replacement->site) &&
           find_suspension(view, replacement->site) == replacement->expected_suspension &&
           replacement->suspension != replacement->expected_suspension &&
           (!replacement->is_for_slowness || may_suspend_for_slowness(view));
  }
  if (const auto* addition = std::get_if<AddShards>(&proposal)) {
    return addition->first_shard == view.next_shard_id && addition->shard_count > 0;
  }
  if (const auto* replacement = std::get_if<ReplaceAuditRecord>(&proposal)) {
    const auto current = view.audit_records->find(replacement->site);
    return current == view.audit_records->end() ? view.audit_records->size() < kMaxSiteCount
                                                : replacement->record.version == current->second.version + 1;
  }
  const auto [shard, epoch] = std::visit(
      [](const auto& change) {
        if constexpr (requires { change.expected_epoch; }) {
          return std::pair(change.shard, change.expected_epoch);
        } else {
          return std::pair<ShardId, uint64_t>();
        }
      },
      proposal);
  const auto entry = view.shards.find(shard);
  if (entry == view.shards.end() || entry->second.epoch != epoch) {
    return false;
  }
  const ShardConfig& config = entry->second;
  if (const auto* reconfiguration = std::get_if<ReconfigureShard>(&proposal)) {
    return epoch > 0 ||
           (reconfiguration->primary == config.primary && !has_site_left(view, reconfiguration->backup.site));
  }
  if (const auto* report = std::get_if<ReportShardSize>(&proposal)) {
    return report->byte_count != config.byte_count;
  }
  if (const auto* replacement = std::get_if<ReplaceLenders>(&proposal)) {
    return replacement->lenders.version == config.lenders.version;
  }
  if (std::holds_alternative<AbandonShard>(proposal)) {
    return can_abandon_shard(view, config);
  }
  const ProcessId& replica = std::get<AbandonReplica>(proposal).replica;
  return config.kind == ShardKind::kRecomputable && epoch > 0 &&
         ((replica == config.primary && !config.is_primary_abandoned) ||
          (replica == config.backup && !config.is_backup_abandoned));
}

void apply_proposal(View& draft, const ViewProposal& proposal, uint64_t sender_view_number) {
  if (!is_proposal_pending(draft, proposal)) {
    if (const auto* stale = std::get_if<ReconfigureShard>(&proposal);
        NEAP_HAS_DEFECT("ignored_epoch") && stale != nullptr && draft.shards.contains(stale->shard)) {
      apply_reconfiguration(draft, *stale, sender_view_number);
    }
    return;
  }
  if (const auto* abandonment = std::get_if<AbandonReplica>(&proposal)) {
    ShardConfig& config = draft.shards.at(abandonment->shard);
    (abandonment->replica == config.primary ? config.is_primary_abandoned : config.is_backup_abandoned) = true;
  } else if (const auto* replacement = std::get_if<ReplaceAuditRecord>(&proposal)) {
    draft.audit_records->insert_or_assign(replacement->site, replacement->record);
  } else if (const auto* change = std::get_if<ReplaceProgramHome>(&proposal)) {
    draft.program_homes->erase(change->program);
    if (change->home) {
      draft.program_homes->emplace(change->program, *change->home);
    }
    if (!change->home || !change->home->is_running) {
      draft.program_demands->erase(change->program);
    }
  } else if (const auto* request = std::get_if<ReplaceProgramDemand>(&proposal)) {
    draft.program_demands->insert_or_assign(request->program, request->demand);
  } else if (const auto* entry = std::get_if<ReplaceSuspension>(&proposal)) {
    std::erase_if(*draft.suspensions,
                  [&](const auto& other) { return other.first == entry->site || !draft.sites.contains(other.first); });
    if (entry->suspension) {
      draft.suspensions->emplace(entry->site, *entry->suspension);
    }
  } else if (const auto* addition = std::get_if<AddShards>(&proposal)) {
    for (size_t index = 0; index < std::min<size_t>(addition->shard_count, kMaxSiteCount); ++index) {
      draft.shards[draft.next_shard_id++] = {.kind = ShardKind::kRecomputable};
    }
  } else if (const auto* loss = std::get_if<AbandonShard>(&proposal)) {
    draft.shards.erase(loss->shard);
  } else if (const auto* report = std::get_if<ReportShardSize>(&proposal)) {
    draft.shards.at(report->shard).byte_count = report->byte_count;
  } else if (const auto* update = std::get_if<ReplaceLenders>(&proposal)) {
    ++(draft.shards.at(update->shard).lenders = update->lenders).version;
  } else {
    apply_reconfiguration(draft, std::get<ReconfigureShard>(proposal), sender_view_number);
  }
}

void remove_lost_shards(View& draft, const std::set<SiteId>& expired_sites) {
  std::set<SiteId> dead_sites = expired_sites;
  for (const auto& [site, info] : draft.sites) {
    if (info.is_replaced) {
      dead_sites.insert(site);
    }
  }
  std::erase_if(draft.shards, [&](const auto& entry) {
    return lacks_all_copies(entry.second, [&](SiteId site) { return dead_sites.contains(site); });
  });
}

void remove_unused_sites(View& draft, const std::set<SiteId>& expired_sites, bool are_voters_final) {
  absl::flat_hash_set<SiteId> replica_sites;
  for (const auto& [shard, config] : draft.shards) {
    replica_sites.insert({config.primary.site, config.backup.site, config.predecessor});
    for (const ProcessId& lender : config.lenders.processes) {
      replica_sites.insert(lender.site);
    }
  }
  const bool releases_leavers = !needs_file_handover(draft);
  std::erase_if(draft.sites, [&](const auto& entry) {
    const auto& [site, info] = entry;
    const bool has_ended = (releases_leavers && info.state == SiteState::kLeaving) ||
                           info.state == SiteState::kOffline || info.is_replaced || expired_sites.contains(site);
    // After a restart, a sole voter awaits every site that may have become the second voter, so it releases none.
    const bool is_awaited = draft.voters.size() == 1 && !info.is_replaced;
    return has_ended && !is_awaited && !replica_sites.contains(site) && !draft.is_voter(site) && site != draft.leader;
  });
  for (auto& [site, info] : draft.sites) {
    if (releases_leavers && are_voters_final && info.state == SiteState::kLeaving && !replica_sites.contains(site) &&
        (draft.is_voter(site) || draft.voters.size() == 1)) {
      set_state(draft, info, SiteState::kOffline);
    }
  }
}

}  // namespace neap
