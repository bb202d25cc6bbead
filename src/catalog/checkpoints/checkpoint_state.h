// What a catalog shard stores about a program's checkpoints.
#pragma once

#include "catalog/program_record.h"
#include "checkpoint/checkpoint_store.h"
#include "checkpoint/intervals.h"
#include "program/record_journal.h"
#include "program/shard_messages.h"

namespace neap {

struct Checkpoint {
  uint64_t number = 0;
  int64_t elapsed_ns = 0;  ///< The program's run time at the cut, without the time that was rolled back.
  AttemptTotals totals;
  std::map<ShardId, StoredObject> parts;  ///< Not empty.
};

struct RunCheckpointState {
  catalog::CheckpointStatus status;
  std::optional<Checkpoint> checkpoint;

  // Since the entry frame was last sent.
  uint64_t first_attempt_number = 0;
  std::set<ShardId> used_shards;  ///< Those that took part, and that have no successor.
  std::vector<ShardId> directory_shards;
  ShardSuccessors successors;

  struct Attempt {
    /// What no participant counts: the checkpoint that it resumed from, and the lost shards that had no state.
    ShardCounts base_counts;
    bool is_loading = false;
    int64_t origin_unix_ms = 0;  ///< Of its start, or of the checkpoint's cut if that is later.
  };
  Attempt attempt;
  uint32_t resumed_attempt_count = 0;
  /// If not 0, it shortens the interval after a rollback. It doubles with each checkpoint.
  int64_t max_interval_ns = 0;
};

struct CheckpointState {
  static constexpr const char* kKeyPrefix = "K10";  ///< With the first disk format whose checkpoints are readable.

  /// Returns 0 if no run has a checkpoint.
  uint64_t get_last_checkpoint_number() const {
    uint64_t number = 0;
    for (const RunCheckpointState& run : runs) {
      number = std::max(number, run.checkpoint ? run.checkpoint->number : 0);
    }
    return number;
  }

  std::vector<RunCheckpointState> runs;  ///< As in ProgramRecord.
  std::optional<StoredObject> manifest;
  /// Each holds the StoredInputs of one catalog shard.
  std::map<ShardId, StoredObject> inputs;
  std::set<ShardId> archived_shards;  ///< The catalog shards that are in `inputs`, or have no input.

  uint64_t last_cut_number = 0;  ///< All runs and manifests take their numbers from this one sequence.
  /// As in ProgramHome. A manifest with a smaller number is obsolete, and so are its checkpoints.
  uint64_t min_checkpoint_number = 0;
  uint64_t relocation_count = 0;
  bool is_relocation_due = false;
  /// A run has started from its entry frame again since `manifest` was stored.
  bool has_unstored_restart = false;

  bool has_result = false;  ///< `manifest` has the outcome and the whole output.
  int64_t end_unix_ms = 0;  ///< When the outcome was decided, or 0.
  /// If not 0, the record has changed since the copy of the result with this number was begun.
  uint64_t outdated_result_number = 0;
};

struct StoredInput {
  ItemId id;
  Buffer value;
};

/// With the objects that it names, enough to resume a program whose catalog shard is gone: from its start, from a
/// checkpoint, or from its result.
struct ProgramManifest {
  uint32_t format_marker = UINT32_MAX - 1;  ///< program_migration.cpp lists the markers of earlier disk formats.
  ProgramRecord record;
  std::vector<AttemptOutput> outputs;  ///< Empty from disk format 9 on.
  CheckpointState state;
  AppendedField<std::vector<OutputBatch>> output_batches;
};

/// What the checkpoint components of one catalog shard share.
struct CheckpointServices {
  Platform& platform;
  Membership& membership;
  Shard& shard;
  RecordJournal& journal;
  CheckpointStore* store;  ///< Null where no checkpoints are taken.

  const View& get_view() const { return membership.get_view(); }
  TimePoint get_time() const { return platform.loop.get_time(); }
  CheckpointIntervals get_intervals() const { return CheckpointIntervals(*platform.limits); }
  void propose_home(const ProgramUid& program, std::optional<ProgramHome> expected_home,
                    std::optional<ProgramHome> home) const {
    membership.propose_change(
        ReplaceProgramHome{program, expected_home, home, shard.get_id(), membership.get_local_process()});
  }
};

}  // namespace neap
