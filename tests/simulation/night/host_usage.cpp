#include "night/host_usage.h"

#include <algorithm>
#include <map>

namespace neap {
namespace {

bench::CounterField find_field(const bench::CounterSeries& series, std::string_view name) {
  const std::vector<std::string>& names = series.get_column_names();
  const size_t index = std::ranges::find(names, name) - names.begin();
  return [index](const bench::CounterSample& sample) { return sample.columns.at(index); };
}

/// Returns the columns that a real machine has in /proc/stat, at the end of each bin.
bench::CounterSeries make_machine_series(const bench::UsageScale& scale,
                                         std::span<const SampledProcess* const> processes, double stolen_fraction) {
  std::vector<bench::CounterSample> samples;
  for (size_t index = 0; index <= scale.bin_count; ++index) {
    const double time_s = scale.get_bin(index).begin_s;
    double worker_s = 0;
    double daemon_s = 0;
    double kernel_s = 0;
    double online_s = 0;
    for (const SampledProcess* process : processes) {
      const auto get_cpu_s = [&](std::string_view name) {
        return process->series.get_value(find_field(process->series, name), time_s) / 1e9;
      };
      worker_s += get_cpu_s("worker_cpu_ns");
      daemon_s += get_cpu_s("daemon_cpu_ns");
      kernel_s += get_cpu_s("kernel_cpu_ns");
      online_s += std::clamp(time_s, process->lifetime.begin_s, process->lifetime.end_s) - process->lifetime.begin_s;
    }
    samples.push_back(
        {.time_s = time_s,
         .columns = {worker_s, worker_s + daemon_s, kernel_s, online_s * scale.worker_count * stolen_fraction}});
  }
  return {{bench::kWorkerCpuColumn, "user", "system", "steal"}, std::move(samples)};
}

}  // namespace

std::vector<bench::HostUsage> list_host_usage(const bench::UsageScale& scale, std::span<const SampledProcess> processes,
                                              double stolen_fraction) {
  std::map<uint32_t, std::vector<const SampledProcess*>> processes_by_site;
  for (const SampledProcess& process : processes) {
    processes_by_site[process.site].push_back(&process);
  }
  std::vector<bench::HostUsage> hosts;
  for (const auto& [site, site_processes] : processes_by_site) {
    bench::HostUsage& host = hosts.emplace_back(bench::HostUsage{
        .host_index = site, .core_count = scale.worker_count, .relative_speed = site_processes[0]->relative_speed});
    for (const SampledProcess* process : site_processes) {
      scale.add_process(site, process->series, process->lifetime, host);
    }
    scale.add_machine(make_machine_series(scale, site_processes, stolen_fraction), host);
  }
  return hosts;
}

}  // namespace neap
