#pragma once

#include "driver/night_scenarios.h"
#include "driver/workload.h"

namespace neap::bench {

/// What the sequential program gives for one forecast.
struct ForecastReference {
  std::string key;
  std::string output_digest;
  double cell_update_count = 0;
  /// Its CPU time in cell updates of the sample forecast, which makes it independent of the host that computed it.
  double work_amount = 0;
};

/// This host's run of the sample forecast.
struct ForecastSample {
  double update_cost_s = 0;
  std::string output_digest;
};

/// On host 0, returns the reference of each of `scenarios`, which are sorted by decreasing size. Those that host 0's
/// --cache-file lacks are divided among all hosts, and then added to it.
std::vector<ForecastReference> obtain_references(const WorkloadContext& context, HostGroup& hosts,
                                                 const std::vector<ForecastScenario>& scenarios,
                                                 const ForecastSample& sample, double timeout_s);

}  // namespace neap::bench
