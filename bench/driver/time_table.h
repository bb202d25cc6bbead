// The table of where a run's time went, which docs/benchmarks.md defines. It needs no cluster, so the simulator uses it
// too.
#pragma once

#include "cli/json_output.h"
#include "driver/usage_record.h"

namespace neap::bench {

/// When each of several named things, such as forecasts, passed one stage.
struct Phase {
  std::string name;
  std::vector<std::pair<double, std::string>> end_times_s = {};
};

struct TimeTableInput {
  UsageScale scale;
  std::vector<HostUsage> hosts;
  std::vector<Event> events;
  std::vector<Phase> phases;  ///< The workload's own.
  double sequential_s = 0;    ///< NaN if it is unknown.
  uint32_t execution_count = 1;
  double link_mbit = 0;  ///< The rate against which a link counts as busy.
};

/// `counters` is the object that CounterTotals::add_figures() sets.
cli::Json build_time_table(const TimeTableInput& input, const cli::Json& counters);

/// Returns a result of build_time_table() as text.
std::string format_time_table(const cli::Json& table);

}  // namespace neap::bench
