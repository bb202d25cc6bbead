// What each host measures of its own sites and sends to host 0. Times are seconds from the start of the timed run.
#pragma once

#include "driver/counter_totals.h"
#include "driver/site_supervisor.h"
#include "driver/usage_record.h"

namespace neap::bench {

/// One site process. Counts cover the timed run.
struct ProcessReport {
  uint32_t site = 0;
  bool is_newcomer = false;
  double start_s = 0;
  double end_s = 0;
  std::optional<double> resumption_s;  ///< As in ProcessHistory.
  double first_commit_s = 0;           ///< Infinite if there was none.
  double second_commit_s = 0;          ///< By then, the site has run a task besides a program's root.
  double task_count = 0;
  double busy_s = 0;
  double daemon_cpu_s = 0;
  double message_count = 0;
  double sent_bytes = 0;
  double received_bytes = 0;
  double resident_bytes = 0;
  double peak_resident_bytes = 0;
};

struct LeaveReport {
  uint32_t site = 0;
  double time_s = 0;
  double worker_stop_s = 0;
  double duration_s = 0;  ///< Infinite if the site has not exited.
  double held_bytes = 0;
  double frame_count = 0;
};

/// The effect of one kill or freeze on this host's other sites.
struct FaultReport {
  double commit_gap_s = 0;       ///< The longest time without a commit that began before the victim returned.
  double failover_s = INFINITY;  ///< From the fault to the first promotion of a shard.
};

struct HostReport {
  std::vector<double> final_costs_s;  ///< The workload's kernel costs, measured again after the run.
  std::vector<ProcessReport> processes;
  std::vector<LeaveReport> leaves;
  std::vector<FaultReport> faults;  ///< In the order of the schedule.
  HostUsage usage;
  CounterTotals counters;
  std::vector<std::pair<uint32_t, std::string>> site_logs;  ///< The end of each, if the run keeps its files.
  std::vector<std::string> errors;
};

UsageScale choose_usage_scale(const Options& options, double makespan_s);

/// `start_s` is the start of the timed run on this host's clock.
HostReport build_host_report(const Options& options, const std::vector<ProcessHistory>& histories,
                             const CounterSeries& machine_series, const std::vector<Event>& events, double start_s,
                             double makespan_s);

}  // namespace neap::bench
