#pragma once

#include <neap/client.h>

#include "site/report_collector.h"

namespace neap {

/// What the site that answers a status request has found out beyond its view.
struct StatusEvidence {
  ProcessId local_process;
  Address local_address;
  bool has_quorum = false;
  SiteReports reports;
};

/// Returns the counters of `report` by name.
std::map<std::string, uint64_t> name_counters(const SiteReport& report);

/// Returns whether the live voters of `view` would be a quorum without any one of them.
bool has_spare_voter(const View& view);

/// A process counts as live only if `view` says so and it has reported, so a crash that the voters have yet to notice
/// already shows as under-replication.
ClusterStatus build_cluster_status(const View& view, const StatusEvidence& evidence);

}  // namespace neap
