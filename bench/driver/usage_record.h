// What every host and site did in each of the equal intervals, or *bins*, of a timed run. It is the input of the time
// table and of the report's timelines. Times are seconds from the start of the timed run.
#pragma once

#include "driver/counter_series.h"
#include "driver/schedule.h"

namespace neap::bench {

struct UsageColumn {
  std::string name;
  std::vector<float> increases;  ///< By bin.
};

/// A column that is always 0 is absent.
using UsageColumns = std::vector<UsageColumn>;

/// A site's column of the seconds for which its process existed. Its other columns are site counters.
inline constexpr const char* kOnlineColumn = "online_s";
/// A host's columns, besides the CPU states of /proc/stat in seconds.
inline constexpr const char* kOnlineCoreColumn = "online_core_s";
inline constexpr const char* kWorkerCpuColumn = "worker_cpu_s";
inline constexpr const char* kDiskBusyColumn = "disk_busy_s";
inline constexpr const char* kDiskWriteColumn = "disk_written_bytes";

/// All processes of one site.
struct SiteUsage {
  uint32_t site = 0;
  bool stays = false;  ///< It was online at the end of the run, and not leaving.
  bool has_faulty_workers = false;
  UsageColumns columns = {};
};

struct HostUsage {
  uint32_t host_index = 0;
  uint32_t core_count = 0;        ///< Those that the efficiency counts.
  uint32_t spare_core_count = 0;  ///< Further cores on which its sites could run.
  double relative_speed = 1;      ///< Of the sequential program, against the mean of all counted cores.
  std::vector<SiteUsage> sites = {};
  UsageColumns columns = {};
};

/// The bins of a run.
struct UsageScale {
  double makespan_s = 0;
  uint32_t bin_count = 1;
  uint32_t worker_count = 1;  ///< Of each site.

  double get_bin_s() const { return makespan_s / bin_count; }
  Window get_bin(size_t index) const { return {index * get_bin_s(), (index + 1) * get_bin_s()}; }
  /// Sums the bins of column `name`, each in proportion to its overlap with `window`.
  double sum_window(const UsageColumns& columns, const std::string& name, Window window) const;

  /// Adds a process of `site` that existed during `lifetime`, and returns the site's entry in `host`.
  SiteUsage& add_process(uint32_t site, const CounterSeries& series, Window lifetime, HostUsage& host) const;
  /// Sets the columns of `host`, after all its processes were added. `machine_series` has the machine's own columns. If
  /// it has none, as in a simulation, the workers' CPU time is their tasks' run time.
  void add_machine(const CounterSeries& machine_series, HostUsage& host) const;
};

/// Returns the sum of each column over all hosts and sites. Their names differ.
UsageColumns sum_usage(const std::vector<HostUsage>& hosts);

}  // namespace neap::bench
