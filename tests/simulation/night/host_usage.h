// The input of the benchmark's time table, from the samples of simulated sites.
#pragma once

#include <span>

#include "driver/usage_record.h"

namespace neap {

/// The samples have the site's counters, and also `daemon_cpu_ns`, `worker_cpu_ns` and `kernel_cpu_ns`.
struct SampledProcess {
  uint32_t site = 0;
  double relative_speed = 1;
  bench::Window lifetime;
  bench::CounterSeries series;
};

/// Returns one host for each site. The hypervisor takes `stolen_fraction` of its cores.
std::vector<bench::HostUsage> list_host_usage(const bench::UsageScale& scale, std::span<const SampledProcess> processes,
                                              double stolen_fraction);

}  // namespace neap
