// What `neap status`, the dashboard and the metrics derive from a cluster's status and programs.
#pragma once

#include <neap/client.h>
#include <nlohmann/json.hpp>

#include "monitor/pool_usage.h"
#include "monitor/program_outlook.h"

namespace neap {

using Json = nlohmann::ordered_json;

struct StatusReport {
  int64_t unix_ms = 0;
  ClusterStatus status;
  std::vector<ProgramProgress> programs;  ///< From assess_programs().
  std::vector<ClusterEvent> events;
  bool is_history_complete = true;  ///< Otherwise a catalog shard did not answer in time.
  std::vector<CoreSample> core_samples = {};
  std::vector<SiteTime> site_times = {};
};

/// Keeps its connections between reports.
class StatusReader {
 public:
  explicit StatusReader(const ConnectOptions& options);

  /// Throws ClientError if no site answers.
  StatusReport read_report(std::chrono::hours history_duration = std::chrono::hours(24));

 private:
  Client status_client_;
  Client program_client_;  ///< Has a short timeout, since a status must be available during an outage.
  std::vector<ProgramProgress> last_programs_;
  std::vector<ClusterEvent> last_events_;
  ClusterUsage last_usage_;
};

/// Returns 0 if the site did not report.
uint64_t get_counter(const SiteStatus& site, const std::string& name);
/// Returns the totals of the site's present process.
WorkerTime get_worker_time(const SiteStatus& site);
/// Counts the workers that may run frames, which only an active site has.
uint64_t count_cores(const ClusterStatus& status);
/// Counts the workers that had a task when their site reported.
uint64_t count_busy_cores(const SiteStatus& site);
uint64_t count_busy_cores(const ClusterStatus& status);
/// Has an entry for every state.
std::map<SiteStatus::State, size_t> count_sites_by_state(const ClusterStatus& status);

/// Returns what is unsafe about the cluster's configuration.
std::vector<std::string> list_cluster_warnings(const ClusterStatus& status);

Json describe_program(const ProgramInfo& program);
Json describe_history(const StatusReport& report);
Json describe_cluster(const ClusterStatus& status);
/// Returns `object` as one line of ASCII. Invalid UTF-8 in a string becomes U+FFFD.
std::string format_json(const Json& object);

}  // namespace neap
