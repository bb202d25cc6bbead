// What a catalog shard stores about a program, apart from its output and its checkpoints.
#pragma once

#include "catalog/catalog_protocol.h"
#include "catalog/dispute_tracker.h"
#include "catalog/verification.h"
#include "program/run_role.h"

namespace neap {

/// Ends the error of a durable program that has used a wrong result.
inline constexpr const char* kDurableFailureSuffix =
    "; a durable program is not recomputed, and the named items that it wrote may be wrong";

struct Outcome {
  catalog::ProgramPhase phase = catalog::ProgramPhase::kSucceeded;
  std::string error;
};

/// The sites that are known to have committed tasks whose results an attempt uses.
struct TaskSites {
  /// `checkpoint_number` is that of the run's checkpoint, or 0.
  void add_sites(const std::set<SiteId>& added_sites, uint64_t checkpoint_number);
  std::set<SiteId> list_checkpoint_sites(uint64_t checkpoint_number) const;

  std::set<SiteId> sites;
  std::set<SiteId> later_sites;  ///< Those that ran their first task after the checkpoint with the next number.
  uint64_t preceding_checkpoint_number = 0;
};

/// See run_coordinator.h.
enum class RunState : uint8_t { kWaiting, kRunning, kConfirming, kStopping, kFinished };

struct RunRecord {
  /// The audit verdicts that could not tell which of two sites was wrong.
  struct UndecidedVerdicts {
    uint32_t count = 0;
    std::string description;    ///< Not empty while the next attempt waits for a third site.
    std::vector<SiteId> sites;  ///< Those that worked at the last verdict.
  };

  RunRole role = RunRole::kUnverified;
  RunState state = RunState::kWaiting;
  uint32_t attempt_count = 0;
  std::set<ShardId> participants;
  TaskSites task_sites;
  Disputes disputes;
  UndecidedVerdicts undecided_verdicts;
  /// If it is not empty, the run restarts from its entry frame: at once in kWaiting, and in kStopping unless a
  /// participant has changed a named item.
  std::string restart_reason;

  // From kConfirming on.
  Outcome outcome;
  AttemptTotals totals;
  uint32_t shard_count = 0;
  std::set<ShardId> stopped_shards;
  RunResult result;  ///< In kFinished, unless the role is kUnverified.
};

/// See program_coordinator.h.
enum class ProgramState : uint8_t { kUploading, kRunning, kClosing, kEnded };

/// The counts of a ProgramStatus, over all runs.
struct ProgramCounts {
  AttemptTotals totals;
  uint32_t shard_count = 0;
  uint32_t verification_run_count = 0;
};

struct ProgramRecord {
  static constexpr const char* kKeyPrefix = "P";

  ProgramUid id;
  catalog::ProgramSpec spec;
  ProgramState state = ProgramState::kUploading;
  int64_t submit_unix_ms = 0;
  int64_t age_ns = 0;           ///< Of the upload, and later of the result.
  LogTail log;                  ///< Of all attempts.
  std::vector<RunRecord> runs;  ///< Two if the program is verified. The first has the output.
  std::optional<Verification> verification;
  std::set<SiteId> blamed_sites;  ///< The program avoids them, since an audit found them wrong.

  // From kClosing on.
  Outcome outcome;
  bool is_confirmed = false;  ///< Two runs on disjoint sites have had `outcome`.
  ProgramCounts final_counts;
  int64_t end_unix_ms = 0;
  std::set<SiteId> output_sites;  ///< Those that computed the output, unless it is verified.
  std::string late_verdict;       ///< Of an audit against an unverified output, after the program's end.
};

/// Returns the records of the runs of a program that has had `attempt_count` attempts.
std::vector<RunRecord> make_run_records(bool is_verified, uint32_t attempt_count);

}  // namespace neap
