// How a primary recovers from a checksum mismatch in any value that it holds: by a failover to itself.
//
//   1. It cuts no further batch, and the Primary is destroyed, with all values that are not records.
//   2. It verifies all records, and repairs the damaged ones.
//   3. It proposes a new epoch, in which a new Primary is restored from the records. The layers above recompute or
//      fetch the other values as after any failover.
//
// Only a recomputable shard can have an irreparable record. If that is part of an unsaved batch, the backup becomes the
// primary. Otherwise both replicas are abandoned, so the shard is lost and its programs restart.
#pragma once

#include "replication/scrubber.h"

namespace neap::replication {

class Rollback {
 public:
  /// Neither callback runs inside a call of the Primary. `restore_primary` replaces the new epoch in epoch 0.
  Rollback(ShardContext& context, ReplicaStore& store, Callback destroy_primary, Callback restore_primary);

  RecordRepairer& get_repairer() { return repairer_; }
  /// Ends the rollback, if there is one, when its epoch or the primary role has ended.
  void handle_view_change();
  /// Returns whether a Primary may be restored now. It starts a rollback if a part that this decodes is damaged.
  bool check_restorable();

 private:
  void handle_damage(std::string_view description);
  void start_repair();
  void finish_repair();

  ShardContext& context_;
  const ReplicaStore& store_;
  Callback destroy_primary_;
  Callback restore_primary_;
  RecordRepairer repairer_;
  Scrubber scrubber_;
  Timer start_timer_{context_.get_platform().loop};
  /// The epoch in which the repair has finished, and its outcome.
  std::optional<uint64_t> finished_epoch_;
  bool is_repaired_ = false;
  uint32_t recent_rollback_count_ = 0;
};

}  // namespace neap::replication
