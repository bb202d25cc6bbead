// What `neap status`, the dashboard and the metrics derive from a cluster's status and programs.
#pragma once

#include <neap/client.h>
#include <nlohmann/json.hpp>

namespace neap {

using Json = nlohmann::ordered_json;

struct ProgramProgress {
  ProgramInfo program;
  int64_t expected_finish_unix_ms = 0;  ///< 0 if the program is not running or has reported no progress.
  bool is_late = false;                 ///< It has missed its deadline, or is expected to.
};

struct StatusReport {
  int64_t unix_ms = 0;
  ClusterStatus status;
  /// Absent if a catalog shard did not answer in time.
  std::optional<std::vector<ProgramProgress>> programs;
};

/// Keeps its connections between reports.
class StatusReader {
 public:
  explicit StatusReader(const ConnectOptions& options);

  /// Throws ClientError if no site answers.
  StatusReport read_report();

 private:
  Client status_client_;
  Client program_client_;  ///< Has a short timeout, since a status must be available during an outage.
};

/// Returns 0 if the site did not report.
uint64_t get_counter(const SiteStatus& site, const std::string& name);
/// Counts the workers that may run frames, which only an active site has.
uint64_t count_cores(const ClusterStatus& status);
/// Counts the workers that had a task when their site reported.
uint64_t count_busy_cores(const SiteStatus& site);
uint64_t count_busy_cores(const ClusterStatus& status);
/// Has an entry for every state.
std::map<SiteStatus::State, size_t> count_sites_by_state(const ClusterStatus& status);

/// Returns the programs that have not ended, in order of priority, and then the few that ended last. The estimates
/// assume that the remaining units cost as much run time as the completed ones, and that the load stays as it is.
std::vector<ProgramProgress> estimate_progress(std::vector<ProgramInfo> programs, const ClusterStatus& status,
                                               int64_t unix_ms);

Json describe_program(const ProgramInfo& program);
Json describe_cluster(const ClusterStatus& status);
/// Returns `object` as one line of ASCII. Invalid UTF-8 in a string becomes U+FFFD.
std::string format_json(const Json& object);

}  // namespace neap
