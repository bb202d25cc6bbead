// The expected outputs and the useful work of forecasts.
#pragma once

#include <fstream>
#include <mutex>

#include "driver/flood_command.h"
#include "driver/workload.h"

namespace neap::bench {

/// What one machine computes for a forecast.
struct ForecastReference {
  std::string key;
  OutputDigests digests;
  /// The sample forecast's OutputDigests::reports. `digests.reports` applies only to a neap-flood that has the same.
  std::string report_format;
  double cell_update_count = 0;
  /// The measure of its work. Each host times such updates.
  double owned_update_count = 0;
  /// Of the sequential program on the host that computed it, or 0 if `neap-flood --local` computed it.
  double useful_cpu_s = 0;
};

/// The references of `scenarios`, which are sorted by decreasing work. It keeps them in `cache_file` unless that is
/// empty, one on each line and as soon as each is known, so such files can be concatenated.
class ReferenceSet {
 public:
  ReferenceSet(const Options& options, const RunDirectory& directory, std::vector<ForecastScenario> scenarios,
               OutputDigests sample_digests, const std::filesystem::path& cache_file);

  /// Returns null if the reference of the scenario with `index` is unknown.
  const ForecastReference* find_reference(size_t index) const;
  /// Divides the references that no host knows among all hosts, and gathers all references on host 0.
  void compute_on_all_hosts(HostGroup& hosts);
  /// Computes the missing references in this host's share of all scenarios. The shares depend only on the options.
  void compute_local_share();

 private:
  std::vector<uint32_t> select_local_share(const std::vector<uint32_t>& indexes) const;
  std::vector<uint32_t> select_missing(std::vector<uint32_t> indexes) const;
  std::vector<uint32_t> list_affordable_indexes() const;
  void compute_references(const std::vector<uint32_t>& indexes);
  void add_reference(const ForecastReference& reference);

  const Options& options_;
  const RunDirectory& directory_;
  std::vector<ForecastScenario> scenarios_;
  OutputDigests sample_digests_;
  std::mutex mutex_;
  std::map<std::string, ForecastReference> references_;  ///< By key.
  std::ofstream file_;
};

}  // namespace neap::bench
