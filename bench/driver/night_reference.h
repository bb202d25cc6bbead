#pragma once

#include "driver/night_scenarios.h"
#include "driver/workload.h"

namespace neap::bench {

/// What the sequential program gives for one forecast.
struct ForecastReference {
  std::string key;
  std::string output_digest;
  double cell_update_count = 0;
  /// The measure of its work. Each host times such updates with the sample forecast.
  double owned_update_count = 0;
  double useful_cpu_s = 0;  ///< On the host that computed it.
};

/// On host 0, returns the reference of each of `scenarios`, which are sorted by decreasing size. Those that host 0's
/// --cache-file lacks are divided among all hosts, and then added to it.
std::vector<ForecastReference> obtain_references(const WorkloadContext& context, HostGroup& hosts,
                                                 const std::vector<ForecastScenario>& scenarios,
                                                 const std::string& sample_digest, double timeout_s);

}  // namespace neap::bench
