#pragma once

#include "driver/workload.h"

namespace neap::bench {

using WorkloadFactory = std::unique_ptr<Workload> (*)(const WorkloadContext& context);

/// Runs this host's part of a benchmark, and leaves no process behind. Host 0 returns the report, even of a run that
/// failed or timed out. Throws if the timed run cannot start.
std::optional<Json> run_benchmark(const Options& options, WorkloadFactory create_workload);

}  // namespace neap::bench
