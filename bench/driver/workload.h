#pragma once

#include "cli/json_output.h"
#include "driver/host_group.h"
#include "driver/schedule.h"
#include "driver/site_launcher.h"
#include "driver/time_table.h"

namespace neap::bench {

using cli::Json;

inline constexpr double kMebibyte = 1 << 20;
inline constexpr double kOfficeLinkMbit = 1000;
inline constexpr double kOfficeRoundTripMs = 2;

/// The resources of all hosts together.
struct ClusterResources {
  uint32_t core_count = 0;
  double memory_bytes_per_site = 0;  ///< On the host that has the least.
  std::vector<double> costs_s;       ///< The mean of Workload::measure_costs() over all cores.
};

/// What host 0 knows once the initial sites have joined.
struct ReadyCluster {
  Client& client;
  const ConnectOptions& connection;
  const std::vector<std::string>& addresses;  ///< By site index, of the sites that join later too.
};

/// One benchmark. Every host calls measure_costs() and plan_work(); only host 0 calls the rest, in the order below.
class Workload {
 public:
  virtual ~Workload() = default;

  /// Times the kernels of the sequential program on each of this host's cores at once. Returns their CPU seconds.
  virtual std::vector<double> measure_costs() = 0;
  /// Returns whether measure_costs() gives only an estimate until plan_work() has run. The report then ignores it.
  virtual bool has_costs_that_depend_on_plan() const { return false; }
  /// Sizes the workload and computes its expected answers. On host 0, returns how often the sequential program runs
  /// each kernel.
  virtual std::vector<double> plan_work(const ClusterResources& resources, HostGroup& hosts) = 0;
  /// Sets up what precedes the timed run. Returns the sites that a drain should include.
  virtual std::vector<uint32_t> prepare_cluster(const ReadyCluster& /*cluster*/) { return {}; }
  /// The timed run, from the submission to the last output. Throws if it fails or passes `deadline_s`.
  virtual void run_workload(const ReadyCluster& cluster, double deadline_s) = 0;
  /// Returns what replaces the result of plan_work(), if that can include estimates that the timed run corrects.
  virtual std::optional<std::vector<double>> get_final_work() const { return std::nullopt; }
  /// Returns whether every answer equals the expected one. It is called only if run_workload() has returned.
  virtual bool verify_answers(const ReadyCluster& cluster) = 0;
  /// Returns the stages of the timed run that the time table shows besides the sites' finish.
  virtual std::vector<Phase> list_phases() const { return {}; }
  /// Adds the sizes and the workload's own figures to `report`, which has the common ones.
  virtual void add_figures(Json& report) const = 0;
};

/// What a workload is constructed from. The referents outlive it.
struct WorkloadContext {
  const Options& options;
  const Schedule& schedule;
  const RunDirectory& directory;
};

std::unique_ptr<Workload> create_program_workload(const WorkloadContext& context);
std::unique_ptr<Workload> create_drain_workload(const WorkloadContext& context);
std::unique_ptr<Workload> create_items_workload(const WorkloadContext& context);
std::unique_ptr<Workload> create_night_workload(const WorkloadContext& context);
std::unique_ptr<Workload> create_example_workload(const WorkloadContext& context);
std::unique_ptr<Workload> create_idle_workload(const WorkloadContext& context);

/// Adds this host's share of the expected outputs to --cache-file, with no cluster. Requires
/// Options::has_fixed_forecasts().
void compute_expected_forecasts(const Options& options);

}  // namespace neap::bench
