#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/appended_field.h"
#include "base/hash.h"
#include "base/shard_id.h"
#include "platform/network.h"

namespace neap {

/// Random, and stored in the data directory: an empty directory makes a new site.
using SiteId = uint64_t;
inline constexpr SiteId kNoSite = 0;

/// One run of a site's process. The incarnation is random, so an old disk cannot repeat one.
struct ProcessId {
  SiteId site = kNoSite;
  uint64_t incarnation = 0;

  auto operator<=>(const ProcessId&) const = default;
};

enum class SiteState : uint8_t { kActive, kLeaving, kSuspect, kOffline };

/// What a site announces about itself to guide the placement. It affects only speed. Read it through site_profile.h.
struct SiteProfile {
  int64_t leave_unix_ms = 0;      ///< The end of the current period of its schedule, or 0 without a schedule.
  uint64_t memory_cap_bytes = 0;  ///< Of its daemon, or 0 if there is no cap.
  int8_t speed_class = 0;         ///< The logarithm of the speed of one core; 0 is the pool's usual speed.
  /// Round trips to the landmark and to the nearest site. Both are 0 within one office: see latency_monitor.h.
  uint16_t landmark_round_trip_ms = 0;
  uint16_t min_round_trip_ms = 0;
  /// Unlike the others, it protects data: a leaver that announces it stays until it has handed over its files.
  bool has_result_blocks = false;

  bool operator==(const SiteProfile&) const = default;
};

struct SiteInfo {
  ProcessId process;
  Address address;
  SiteState state = SiteState::kActive;
  std::string zone;
  bool is_always_on = false;
  uint32_t worker_count = 0;
  uint64_t join_view_number = 0;   ///< The view that admitted this incarnation; lower means longer-lived.
  uint64_t state_view_number = 0;  ///< The view that last set `state`.
  bool is_replaced = false;        ///< This suspect site is excluded or a new one took its address, so it is dead.
  /// Set by the leader ahead of a scheduled leave. The site's replicas move away, and it gets no work: see
  /// evacuation.h.
  bool is_evacuating = false;
  SiteProfile profile;

  /// Returns whether the process is believed to run.
  bool is_live() const { return state == SiteState::kActive || state == SiteState::kLeaving; }
  std::string_view get_host() const { return std::string_view(address).substr(0, address.rfind(':')); }
  bool operator==(const SiteInfo&) const = default;
};

/// Disk formats 1 to 8 have no `is_evacuating` and no `profile`, so a flag in the byte of `state` announces them.
template <class Archive>
void serialize(Archive& archive, SiteInfo& info) {
  constexpr uint8_t kProfileFlag = 0x80;
  const bool has_profile = info.is_evacuating || info.profile != SiteProfile();
  uint8_t tag = static_cast<uint8_t>(info.state) | (has_profile ? kProfileFlag : 0U);
  archive(info.process, info.address, tag, info.zone, info.is_always_on, info.worker_count, info.join_view_number,
          info.state_view_number, info.is_replaced);
  info.state = static_cast<SiteState>(tag % kProfileFlag);
  if (tag >= kProfileFlag) {
    archive(info.is_evacuating, info.profile);
  }
}

enum class ShardKind : uint8_t {
  kCatalog,       ///< Durable: names, program records, inputs and results.
  kDurable,       ///< Durable: frames and items of programs submitted with --durable.
  kRecomputable,  ///< In memory: frames and items of all other programs.
};

/// The sites that hold some values of a recomputable shard in place of its backup: see replication/borrower.h.
struct ShardLenders {
  uint64_t version = 0;  ///< Increases with every change, which happens only by compare-and-swap on it.
  std::set<ProcessId> processes;
  /// Unless it is empty, the primary lacks a value that only these sites can have. A new epoch clears it.
  std::set<SiteId> awaited_sites;

  bool operator==(const ShardLenders&) const = default;
};

struct ShardConfig {
  ShardKind kind = ShardKind::kRecomputable;
  /// Increases with every change of `primary` or `backup`, which happens only by compare-and-swap on it. The exception
  /// is epoch 0, in which the placement policy replaces a primary that is not active.
  uint64_t epoch = 0;
  ProcessId primary;
  ProcessId backup;  ///< kNoSite in a new shard (epoch 0), which is empty and has acknowledged nothing.
  /// Where the placement policy wants the replicas. Advisory: the replicas converge on it by their own proposals.
  SiteId target_primary = kNoSite;
  SiteId target_backup = kNoSite;
  bool is_primary_abandoned = false;  ///< See AbandonReplica.
  bool is_backup_abandoned = false;
  uint64_t reset_epoch = 0;  ///< A copy from an earlier epoch must be reset: see replication/shard_reset.h.
  /// Set while the backup of a recomputable shard is *incomplete*: it has every saved batch, but lacks large values
  /// that are older than itself. They are on this site, which had the last complete backup, and on the primary.
  SiteId predecessor = kNoSite;
  /// The size of a large shard, to within a factor of two, or 0. It only guides the placement.
  uint64_t byte_count = 0;
  /// A large durable shard keeps an older copy here, on which nothing depends: see replication/standby_refresher.h.
  SiteId standby = kNoSite;
  ShardLenders lenders;

  bool is_backup_incomplete() const { return predecessor != kNoSite; }
  /// Returns whether the shard depends on the copy of `site`.
  bool has_holder(SiteId site) const { return site == primary.site || site == backup.site || site == predecessor; }
  /// Returns whether the shard depends on the copy or on a loan of `site`.
  bool depends_on(SiteId site) const {
    return has_holder(site) || std::ranges::count(lenders.processes, site, &ProcessId::site) > 0;
  }
  bool operator==(const ShardConfig&) const = default;
};

/// Disk format 1 has no `lenders`, so a flag in the byte of `kind` announces them.
template <class Archive>
void serialize(Archive& archive, ShardConfig& config) {
  constexpr uint8_t kLendersFlag = 0x80;
  uint8_t tag = static_cast<uint8_t>(config.kind) | (config.lenders.version > 0 ? kLendersFlag : 0U);
  archive(tag, config.epoch, config.primary, config.backup, config.target_primary, config.target_backup,
          config.is_primary_abandoned, config.is_backup_abandoned, config.reset_epoch, config.predecessor,
          config.byte_count, config.standby);
  config.kind = static_cast<ShardKind>(tag % kLendersFlag);
  if (tag >= kLendersFlag) {
    archive(config.lenders);
  }
}

/// The lasting effects of `neap recover`: see recovery_order.h.
struct RecoveryHistory {
  std::set<SiteId> excluded_sites;
  /// They were lost and started again with no records, so a name that they do not know may have existed.
  std::set<ShardId> emptied_catalog_shards;
  uint64_t reset_view_number = 0;  ///< The view that last reset the shards.
  /// View::history_id before each forced recovery.
  std::vector<uint64_t> earlier_history_ids;

  bool operator==(const RecoveryHistory&) const = default;
};

struct WrongResults {
  uint32_t task_count = 0;
  uint32_t run_count = 0;  ///< Of those tasks, including their repetitions.

  bool operator==(const WrongResults&) const = default;
};

/// The wrong results that audits have attributed to one site: see quarantine.h.
struct AuditRecord {
  uint64_t version = 0;  ///< Increases with every change, which happens only by compare-and-swap on it.
  Address address;       ///< Names the site while it is not a member.
  std::map<Sha256Digest, WrongResults> wrong_results;  ///< By module.
  bool is_quarantined = false;

  bool operator==(const AuditRecord&) const = default;
};

/// A site runs no tasks for a period, because it keeps failing or delaying tasks that other sites complete. The site
/// adds and removes its own entry: see retry/site_health.h.
struct Suspension {
  std::string reason;
  uint32_t period_s = 0;

  bool operator==(const Suspension&) const = default;
};

/// The catalog shard of a program that takes checkpoints: see program_homes.h.
struct ProgramHome {
  ShardId shard = kNoShard;
  uint64_t relocation_count = 0;
  uint64_t min_checkpoint_number = 0;  ///< An earlier manifest is obsolete, or may name a wrong result.
  bool is_running = true;              ///< Otherwise the entry only leads to the result of a relocated program.

  bool operator==(const ProgramHome&) const = default;
};

/// The memory that a large program with checkpoints needs: see memory_budget.h.
struct ProgramDemand {
  int64_t deadline_unix_ms = 0;  ///< 0 means none.
  int64_t submit_unix_ms = 0;
  uint64_t byte_count = 0;  ///< Of one copy of its state.
  bool is_waiting = false;  ///< It is not suspended, but has committed no task for a long time.

  bool operator==(const ProgramDemand&) const = default;
};

/// The views from `first_view_number` up to the next branch: see view_history.h.
struct HistoryBranch {
  uint64_t first_view_number = 0;
  uint64_t id = 0;  ///< 0 before the first branch.
  uint64_t parent_id = 0;

  bool operator==(const HistoryBranch&) const = default;
};

/// The agreed state of the cluster. Views with the same number are equal on all sites.
struct View {
  Uid cluster_id;
  /// 0 until the second voter is added, and then random. An old disk of the first site can start the cluster again;
  /// sites of different histories ignore each other, and a view with no history is replaced whole, never extended.
  /// A forced recovery resets it to 0.
  uint64_t history_id = 0;
  uint64_t number = 0;
  std::map<SiteId, SiteInfo> sites;
  std::vector<SiteId> voters;
  std::map<ShardId, ShardConfig> shards;
  ShardId next_shard_id = 1;
  SiteId leader = kNoSite;  ///< The voter that proposed this view.
  uint64_t term = 0;        ///< The Raft term in which it did.
  RecoveryHistory recovery;
  AppendedField<std::map<SiteId, AuditRecord>> audit_records;
  AppendedField<std::map<Uid, ProgramHome>> program_homes;
  AppendedField<std::map<SiteId, Suspension>> suspensions;
  AppendedField<std::vector<HistoryBranch>> branches;
  /// The view in which each site was last made suspect at its own request: see disk_withdrawal.h.
  AppendedField<std::map<SiteId, uint64_t>> withdrawal_view_numbers;
  /// While sites leave at a high rate, when all that are not always on will have left; else 0: see drain_detector.h.
  AppendedField<int64_t> drain_end_unix_ms;
  /// Each has a running entry in `program_homes`.
  AppendedField<std::map<Uid, ProgramDemand>> program_demands;

  /// Returns null if `site` is not a member.
  const SiteInfo* find_site(SiteId site) const {
    const auto entry = sites.find(site);
    return entry == sites.end() ? nullptr : &entry->second;
  }
  bool is_site_live(SiteId site) const {
    const SiteInfo* info = find_site(site);
    return info != nullptr && info->is_live();
  }
  bool has_process(const ProcessId& process) const {
    const SiteInfo* info = find_site(process.site);
    return info != nullptr && info->process == process;
  }
  bool is_voter(SiteId site) const { return std::ranges::find(voters, site) != voters.end(); }

  /// Loss is irreversible. An id from `next_shard_id` on belongs to a later view.
  bool is_shard_lost(ShardId shard) const { return shard < next_shard_id && !shards.contains(shard); }

  bool operator==(const View&) const = default;
};

}  // namespace neap
