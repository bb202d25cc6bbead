#include "driver/core_set.h"

#include <fmt/format.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace neap::bench {

CoreSet get_usable_cores(const Options& options) {
  cpu_set_t available_cores;
  if (sched_getaffinity(0, sizeof available_cores, &available_cores) != 0) {
    throw fmt::system_error(errno, "cannot read the CPU affinity");
  }
  // The first CPUs tend to serve interrupts and other programs.
  CoreSet cores;
  for (int core = CPU_SETSIZE - 1; core >= 0 && (!options.is_confined || cores.size() < options.get_local_core_count());
       --core) {
    if (CPU_ISSET(core, &available_cores)) {
      cores.push_back(core);
    }
  }
  return cores;
}

CoreSet get_host_cores(const Options& options) { return options.is_confined ? get_usable_cores(options) : CoreSet(); }

CoreSet get_site_cores(const Options& options, uint32_t site) {
  CoreSet cores = get_host_cores(options);
  if (cores.size() < size_t{options.get_local_site_count()} * options.worker_count) {
    return cores;
  }
  const auto first_core = cores.begin() + ptrdiff_t{site / options.get_site_host_count()} * options.worker_count;
  return {first_core, first_core + options.worker_count};
}

CpuStateTimes read_cpu_state_times(const CoreSet& cores) {
  CpuStateTimes times_s{};
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line);) {
    if (std::ranges::any_of(cores, [&](int core) { return line.starts_with(fmt::format("cpu{} ", core)); })) {
      std::istringstream fields(line.substr(line.find(' ')));
      for (double& time_s : times_s) {
        double tick_count = 0;
        fields >> tick_count;
        time_s += tick_count / static_cast<double>(sysconf(_SC_CLK_TCK));
      }
    }
  }
  return times_s;
}

}  // namespace neap::bench
