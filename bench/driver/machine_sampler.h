#pragma once

#include <sys/types.h>

#include <map>
#include <thread>

#include "driver/core_set.h"
#include "driver/counter_series.h"

namespace neap::bench {

/// A thread that records what the kernel counts of this machine: the host columns of usage_record.h.
class MachineSampler {
 public:
  /// It measures `cores`, all disks, and the descendants of the processes that `list_daemons` returns. Sample times are
  /// relative to `origin_s`, and values to the first sample.
  MachineSampler(CoreSet cores, std::function<std::vector<pid_t>()> list_daemons, double origin_s);

  /// Takes a last sample, and returns all.
  CounterSeries finish_series();

 private:
  void add_sample();
  double read_worker_cpu_s();

  CoreSet cores_;
  std::function<std::vector<pid_t>()> list_daemons_;
  double origin_s_;
  std::map<pid_t, double> worker_cpu_s_;  ///< By daemon, also of those that have exited.
  std::vector<double> initial_values_;
  std::vector<CounterSample> samples_;
  std::jthread thread_;
};

}  // namespace neap::bench
