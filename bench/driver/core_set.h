// Confinement: a site's daemon and workers run only on the cores that the efficiency counts.
#pragma once

#include <array>
#include <vector>

#include "driver/options.h"

namespace neap::bench {

/// CPU numbers. An empty set imposes no limit.
using CoreSet = std::vector<int>;

/// Returns the CPUs on which this host's sites can run.
CoreSet get_usable_cores(const Options& options);

/// Returns the last Options::get_local_core_count() CPUs of this process, or no limit if the run is not confined.
CoreSet get_host_cores(const Options& options);

/// Returns as many of get_host_cores() as the local `site` has workers. If the host has fewer cores than workers, its
/// sites share all of them.
CoreSet get_site_cores(const Options& options, uint32_t site);

/// The columns of /proc/stat.
inline constexpr std::array kCpuStateNames = {"user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"};
using CpuStateTimes = std::array<double, kCpuStateNames.size()>;

/// Returns the seconds that `cores` together have spent in each state since the machine started.
CpuStateTimes read_cpu_state_times(const CoreSet& cores);

}  // namespace neap::bench
