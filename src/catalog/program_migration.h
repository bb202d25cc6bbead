// The migration of programs from the disk formats 1 to 9.
//
// A result, an upload and an unfinished durable program carry over whole. Any other unfinished program restarts from
// its submission, with its id, inputs and deadline. Its checkpoint is dropped unread, and so are its frames and
// lineage, because a recomputable shard of those formats is abandoned (see ReplicaStore::is_closed_by()).
#pragma once

#include "catalog/checkpoints/checkpoint_state.h"

namespace neap {

/// The stored types of the formats 1 to 7. They never change. Formats 8 and 9 have the current types.
namespace format7 {

/// A ProgramStatus in the encoding of disk format 1.
struct Status {
  ProgramUid program;
  std::string name;
  catalog::ProgramPhase phase = catalog::ProgramPhase::kUploading;
  std::string error;
  uint32_t attempt_number = 0;
  int64_t deadline_unix_ms = 0;
  int64_t submit_unix_ms = 0;
  int64_t end_unix_ms = 0;
  uint64_t task_count = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;
  uint64_t total_units = 0;
  uint32_t shard_count = 0;
  LogTail log;
};

struct Stop {
  Outcome outcome;
  std::set<ShardId> stopped_shards;
};

struct VerificationRecord {
  std::vector<RunResult> runs;
  SiteFilter site_filter;
  AppendedField<bool> is_optional;
  AppendedField<bool> is_confirmed;
  AppendedField<Verification::Totals> totals;
};

struct Record {
  catalog::ProgramSpec spec;
  Status status;
  std::set<ShardId> participants;
  std::optional<std::string> pending_error;  ///< An empty string means success.
  int64_t age_ns = 0;
  std::optional<Stop> stop;
  LogTail log;
  AppendedField<std::set<SiteId>> task_sites;
  AppendedField<std::map<uint64_t, int64_t>> dispute_timeouts_ns;
  AppendedField<std::optional<VerificationRecord>> verification;
  AppendedField<std::string> late_verdict;
  AppendedField<std::pair<uint64_t, std::set<SiteId>>> later_sites;
  AppendedField<std::set<SiteId>> blamed_sites;
  AppendedField<std::set<SiteId>> output_sites;
  AppendedField<uint32_t> undecided_count;
  AppendedField<std::map<uint64_t, ProcessId>> arbiters;
  AppendedField<bool> is_restart_pending;
  AppendedField<std::string> undecided_verdict;
  AppendedField<std::vector<SiteId>> undecided_sites;
};

struct CheckpointRecord {
  uint64_t number = 0;
  int64_t elapsed_ns = 0;
  AttemptTotals totals;
  std::map<ShardId, StoredObject> parts;
};

struct State {
  catalog::CheckpointStatus status;
  std::optional<CheckpointRecord> checkpoint;
  std::optional<StoredObject> manifest;
  std::map<ShardId, StoredObject> inputs;
  std::set<ShardId> archived_shards;
  uint64_t last_cut_number = 0;
  uint64_t min_checkpoint_number = 0;
  uint64_t relocation_count = 0;
  bool is_relocation_due = false;
  uint64_t first_attempt_number = 0;
  std::set<ShardId> used_shards;
  std::vector<ShardId> directory_shards;
  ShardSuccessors successors;
  RunCheckpointState::Attempt attempt;
  uint32_t resumed_attempt_count = 0;
  int64_t max_interval_ns = 0;
  AppendedField<bool> has_result;
  AppendedField<int64_t> end_unix_ms;
  AppendedField<uint64_t> outdated_result_number;
  AppendedField<std::optional<std::optional<CheckpointRecord>>> unstored_restart;
};

struct Manifest {
  Message record;
  std::vector<AttemptOutput> outputs;
  State state;
};

}  // namespace format7

struct StoredProgram {
  ProgramRecord record;
  CheckpointState checkpoint_state;
};

/// Returns the programs in the `records` of a catalog shard, and replaces those of an earlier format in `journal`.
std::vector<StoredProgram> load_programs(RecordJournal& journal, const RecordMap& records);
/// Accepts every format.
ProgramManifest decode_manifest(const Message& message);

}  // namespace neap
