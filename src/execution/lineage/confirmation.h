// Active backups: the backup of a shard repeats each task of a verified attempt (see has_active_backup()). That one
// execution verifies the task, produces the replica of its outputs and prepares a failover.
//
//   1. The primary logs every task with the digest of its result (lineage_log.h). Batches are saved as usual, and
//   tokens
//      leave unconfirmed. Each batch also lists the outputs to which nothing refers any more.
//   2. Each follower repeats the tasks as their batches arrive, and keeps the other outputs (attempt_follower.h).
//   3. It sends an AttemptConfirmation: all tasks up to a position have matched. They are then *confirmed*.
//   4. About once a second the primary closes a generation of the log. Once all followers have confirmed it, a batch
//      erases it, and gives records to its live outputs as derived values, which cross no link.
//   5. A follower that becomes the primary replays only the tasks that it has not repeated, and skips none.
// A new follower copies the records, and repeats the whole log. The primary starts no task while the slowest follower
// lags too far (lag_throttle.h).
//
// Invariants:
//   - A task is erased from the log only after two different sites have given its digest and those of all earlier
//   tasks.
//   - A shard reports a cut, or that it is passive, only after the same holds for all tasks before that point.
// tests/models/active_backup.pml checks them.
#pragma once

#include "execution/lineage/lineage_records.h"

namespace neap {

/// Orders the tasks in the log of one primary. The default precedes them all.
struct TaskPosition {
  uint64_t generation = 0;
  BodyId first_output_id = 0;

  auto operator<=>(const TaskPosition&) const = default;
};

inline TaskPosition get_task_position(const LogKey& key) { return {key.generation, key.first_output_id}; }

struct AttemptConfirmation {
  TaskPosition position;
  std::string error;  ///< If not empty, it says why a later task cannot be confirmed.
};

/// The contents of a follower's confirmation (see follower_machine.h).
using ShardConfirmation = std::map<AttemptId, AttemptConfirmation>;

}  // namespace neap
