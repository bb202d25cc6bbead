#pragma once

#include <memory>

#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"
#include "replication/protocol.h"
#include "replication/replication_counters.h"
#include "replication/shard.h"

namespace neap {

struct ReplicaStatus {
  ShardId shard = kNoShard;
  std::optional<replication::LogPosition> position;        ///< Empty while the site has no copy.
  std::optional<replication::LogPosition> saved_position;  ///< Set only on a primary that has saved a batch.
  uint64_t byte_count = 0;
};

/// The replication layer of one site: it plays the roles that the view gives to the site, and moves the replicas to
/// their targets. A leaving site may exit once no shard of the view names it as primary or backup.
class ReplicaManager {
 public:
  /// Loads the replicas on disk. `factory` is first called from the event loop. All arguments must outlive the manager,
  /// and must call no handler after its destruction.
  ReplicaManager(Platform& platform, Membership& membership, Messenger& messenger, StateMachineFactory& factory);
  ReplicaManager(const ReplicaManager&) = delete;
  ReplicaManager& operator=(const ReplicaManager&) = delete;
  ~ReplicaManager();

  /// For a site that exits while it still holds replicas: destroys the state machines, stops acknowledging for good,
  /// and calls `on_closed` once the replicas of both storage classes are on disk. It needs no quorum and no peer, and
  /// works from the event loop, never inside this call. Call it at most once.
  void close(Callback on_closed);

  ReplicationCounters get_counters() const;
  /// Returns this site's replicas in shard order, for checks and diagnosis.
  std::vector<ReplicaStatus> list_replicas() const;
  /// Calls `visitor` with the rest of the key and the value of each record under `prefix` in this site's copy of
  /// `shard`. The copy may be old or unsaved, so this serves only checks and diagnosis.
  void scan_records(ShardId shard, std::string_view prefix, const Storage::Visitor& visitor) const;
  /// Returns the bodies that this site has received for `shard` ahead of their records, in no fixed order.
  std::vector<Buffer> list_staged_bodies(ShardId shard) const;
  /// For checks only: the loans whose values this site's copy of `shard` lacks, and whether this site has lent one.
  std::vector<replication::LoanId> list_placeholders(ShardId shard) const;
  bool holds_loan(ShardId shard, const replication::LoanId& loan) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace neap
