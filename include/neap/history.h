// What a cluster remembers of its recent past: the result of Client::get_history().
#pragma once

#include "neap/client.h"

namespace neap {
inline namespace client_v1 {

struct ClusterEvent {
  enum class Kind : uint8_t {
    kProgramEnded,
    kProgramRestarted,  ///< From its start or from a checkpoint, so its progress fell.
    kSiteJoined,
    kSiteLeft,
    kSiteFailed,  ///< It crashed or stopped answering.
    kSiteQuarantined,
    kSiteReadmitted,
    kSiteSuspended,
    kClusterRecovered,  ///< By `neap recover`. It has neither an address nor a program.
  };

  Kind kind = Kind::kProgramEnded;
  int64_t unix_ms = 0;
  std::string address;  ///< Of the site, if the event has no program.
  std::string detail;
  std::optional<ProgramInfo> program;  ///< As it ended, or as it was before its restart. It has no log.
};

/// The totals that a program had reached `age_ms` ago.
struct ProgressSample {
  int64_t age_ms = 0;
  uint64_t run_time_ns = 0;
  uint64_t completed_units = 0;
};

struct OpenProgram {
  ProgramInfo program;
  std::vector<ProgressSample> samples;   ///< Since its last restart, oldest first. The last is its latest advance.
  std::vector<float> round_counts = {};  ///< From its WorkDeclaration.
};

/// When a program that has had a task waited.
struct ProgramTiming {
  int64_t start_unix_ms = 0;  ///< Of its first task. Before that, it was uploaded or queued.
  int64_t stall_ms = 0;       ///< The sum of the later periods of 6 s or more in which it had no task.
};

struct UsageInterval {
  int64_t start_unix_ms = 0;
  uint32_t core_count = 0;     ///< It holds until the next interval that is listed.
  double busy_core_count = 0;  ///< The mean. It is 0 in the intervals that are not listed.
};

/// The worker-seconds of one site, over all its processes.
struct SiteWork {
  std::string address;
  uint32_t worker_count = 0;
  double busy_s = 0;
  /// The time for which it had frames but a worker had no task, by cause: "awaiting_tokens" and the others of
  /// docs/tracing.md.
  std::map<std::string, double> wait_s = {};
};

struct ClusterUsage {
  int64_t interval_ms = 0;         ///< The length of each interval, or 0 if the usage is unavailable.
  int64_t report_interval_ms = 0;  ///< Work that is more recent may be missing.
  /// Oldest first. The first may precede the requested time, to give the core count then.
  std::vector<UsageInterval> intervals = {};
  std::vector<SiteWork> sites = {};  ///< Those that have had a task since the full hour before the requested time.
};

struct ClusterHistory {
  std::vector<ClusterEvent> events;        ///< Oldest first. They outlast the removal of a program.
  std::vector<OpenProgram> open_programs;  ///< Those that have not ended.
  bool is_complete = true;                 ///< Otherwise the parts that unavailable sites hold are missing.
  std::map<std::string, ProgramTiming> program_timings = {};  ///< By program id.
  ClusterUsage usage = {};
};

}  // namespace client_v1
}  // namespace neap
