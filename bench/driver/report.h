// Merges the hosts' measurements into the report that docs/benchmarks.md describes.
#pragma once

#include <neap/history.h>

#include "driver/host_report.h"
#include "driver/workload.h"

namespace neap::bench {

struct RunResult {
  bool has_finished = false;  ///< The workload ran to its end.
  bool is_correct = false;
  double makespan_s = 0;
  double time_scale = 0;
  /// The CPU seconds of the sequential program, at the kernel costs from before and from after the run.
  double initial_sequential_s = 0;
  double final_sequential_s = 0;
  bool is_initial_time_an_estimate = false;
  std::vector<Event> events;
  int64_t start_unix_ms = 0;
  std::optional<ClusterHistory> history;
  std::vector<HostReport> hosts;  ///< Those that answered.
  std::vector<std::string> errors;
};

Json build_report(const Options& options, const RunResult& result, const Workload& workload);

/// Returns `report` as text that ends with the time table, without the timelines and the lists of leaves and forecasts.
std::string format_report(const Json& report);

}  // namespace neap::bench
