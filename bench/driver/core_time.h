// Where a run's online core time went, by phase.
#pragma once

#include <span>

#include "cli/json_output.h"
#include "driver/host_report.h"

namespace neap::bench {

/// Returns an object for each phase that the run had, and one for the whole run (docs/benchmarks.md). A phase's share
/// of `sequential_s` is its share of the tasks' run time.
cli::Json summarize_core_time(std::span<const TimelineBin> timeline, double bin_s, std::span<const Event> events,
                              double sequential_s);

}  // namespace neap::bench
