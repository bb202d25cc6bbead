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

/// On host 0, returns the reference of each of `scenarios`, which are sorted by decreasing size. Those that host 0's
/// --cache-file lacks are divided among all hosts, and then added to it. `sample_cost_s` is this host's CPU time for a
/// cell update of the sample forecast.
std::vector<ForecastReference> obtain_references(const WorkloadContext& context, HostGroup& hosts,
                                                 const std::vector<ForecastScenario>& scenarios, double sample_cost_s,
                                                 double timeout_s);

}  // namespace neap::bench
