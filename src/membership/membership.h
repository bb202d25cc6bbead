#pragma once

#include <functional>
#include <variant>
#include <vector>

#include "membership/view.h"
#include "platform/event_loop.h"

namespace neap {

/// Compare-and-swap of a shard's replicas: if its epoch is `expected_epoch`, sets them and increments the epoch.
///
/// If it adds a process that has left or restarted, it only increments the epoch. In epoch 0, it is applied if
/// `primary` is the current primary and the site of `backup` has not left, and is dropped otherwise.
struct ReconfigureShard {
  ShardId shard = kNoShard;
  uint64_t expected_epoch = 0;
  ProcessId primary;
  ProcessId backup;
  /// The backup that it replaces becomes ShardConfig::predecessor, unless that one is incomplete too.
  bool is_backup_incomplete = false;

  bool operator==(const ReconfigureShard&) const = default;
};

/// States that the recomputable state which `replica` held in `expected_epoch` no longer exists. The shard is lost
/// once this is known of both its replicas.
struct AbandonReplica {
  ShardId shard = kNoShard;
  uint64_t expected_epoch = 0;
  ProcessId replica;

  bool operator==(const AbandonReplica&) const = default;
};

/// Declares a shard lost before its grace period has ended. It is dropped unless can_abandon_shard() holds.
struct AbandonShard {
  ShardId shard = kNoShard;
  uint64_t expected_epoch = 0;

  bool operator==(const AbandonShard&) const = default;
};

/// Sets ShardConfig::byte_count, and keeps the epoch.
struct ReportShardSize {
  ShardId shard = kNoShard;
  uint64_t expected_epoch = 0;
  uint64_t byte_count = 0;

  bool operator==(const ReportShardSize&) const = default;
};

/// Compare-and-swap of ShardConfig::lenders, which keeps the epoch: it is applied if their version is that of
/// `lenders`, and increments it.
struct ReplaceLenders {
  ShardId shard = kNoShard;
  uint64_t expected_epoch = 0;
  ShardLenders lenders;

  bool operator==(const ReplaceLenders&) const = default;
};

/// Compare-and-swap of a site's record: it is applied if the version of `record` follows the current one.
struct ReplaceAuditRecord {
  SiteId site = kNoSite;
  AuditRecord record;

  bool operator==(const ReplaceAuditRecord&) const = default;
};

/// Compare-and-swap of a program's entry. An empty value stands for no entry. It is dropped unless `proposer` is the
/// primary of `proposing_shard`, because a replaced primary may lack newer records.
struct ReplaceProgramHome {
  Uid program;
  std::optional<ProgramHome> expected_home;
  std::optional<ProgramHome> home;
  ShardId proposing_shard = kNoShard;
  ProcessId proposer;

  bool operator==(const ReplaceProgramHome&) const = default;
};

/// Creates recomputable shards, unless any shard has been created since the sender's view.
struct AddShards {
  ShardId first_shard = kNoShard;
  uint32_t shard_count = 0;

  bool operator==(const AddShards&) const = default;
};

/// Compare-and-swap of a member's entry. An empty value stands for no entry.
struct ReplaceSuspension {
  SiteId site = kNoSite;
  std::optional<Suspension> expected_suspension;
  std::optional<Suspension> suspension;
  bool is_for_slowness = false;  ///< It then applies only while may_suspend_for_slowness() holds.

  bool operator==(const ReplaceSuspension&) const = default;
};

/// Compare-and-swap of a program's demand. It is dropped unless the program has a running ProgramHome.
struct ReplaceProgramDemand {
  Uid program;
  std::optional<ProgramDemand> expected_demand;
  ProgramDemand demand;

  bool operator==(const ReplaceProgramDemand&) const = default;
};

using ViewProposal =
    std::variant<ReconfigureShard, AbandonReplica, AbandonShard, ReportShardSize, ReplaceAuditRecord,
                 ReplaceProgramHome, AddShards, ReplaceLenders, ReplaceSuspension, ReplaceProgramDemand>;

/// The entries that were added, modified or removed since the previous notification.
struct ViewChange {
  std::vector<SiteId> sites;
  std::vector<ShardId> shards;
};

/// This site's access to the agreed views. Handlers and callbacks never run inside a call of this interface.
class Membership {
 public:
  using ViewHandler = std::function<void(const ViewChange& change)>;

  virtual ~Membership() = default;

  virtual ProcessId get_local_process() const = 0;
  /// Returns whether the local disk is provably a copy from before `process`, of this site, started.
  virtual bool is_disk_older_than(const ProcessId& /*process*/) const { return false; }
  /// The newest committed view known here: number 0 before the first. It may be arbitrarily old, and may skip numbers.
  /// The first one holds get_local_process(), so it is newer than every view committed before this process started.
  virtual const View& get_view() const = 0;
  /// Handlers run in the order in which they were added.
  virtual void add_view_handler(ViewHandler handler) = 0;
  /// Resends `proposal` until it is applied or its epoch or version has passed. The outcome shows in a later view.
  virtual void propose_change(ViewProposal proposal) = 0;
  /// Calls `on_current` once get_view() includes every view that was committed before this call.
  virtual void synchronize_view(Callback on_current) = 0;
  /// Reports the current estimate of the speed of this site's cores, where 1 is the pool's usual speed. It may be
  /// called often: SiteProfile::speed_class follows only large changes.
  virtual void publish_speed(double /*speed*/) {}
};

}  // namespace neap
