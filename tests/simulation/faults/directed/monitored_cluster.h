#pragma once

#include <gmock/gmock.h>

#include "faults/invariant_monitor.h"
#include "faults/program_case.h"

namespace neap::faults {

/// A stable simulated cluster with one client, whose invariants are checked as it runs.
class MonitoredCluster : public SimulatedCluster {
 public:
  explicit MonitoredCluster(const SimulatedClusterOptions& options);

  SimulatedClient& get_client() { return client_; }
  const View& get_view() const { return monitor_.get_newest_view(); }
  TimePoint get_time() { return get_simulator().get_time(); }
  void run_for(Duration duration) { get_simulator().run_for(duration); }
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate);

  /// Replaces the handler of the fault points, which gets the index of the site that reached one.
  void set_fault_point_handler(std::function<void(size_t site_index, std::string_view name)> handler);
  /// Runs until any site has reached the fault point, and returns that site's index.
  size_t run_to_fault_point(std::string_view name);
  /// Returns the indexes of the sites that hold a shard, primary first.
  std::array<size_t, 2> get_holders(ShardId shard) const;

  /// Uses the cluster's own client unless another is given.
  ProgramCase start_program(const std::string& module, const std::vector<std::string>& arguments,
                            bool is_durable = false, SimulatedClient* client = nullptr);
  ProgramResult wait_for_result(const ProgramCase& program);
  /// Expects the output and the task count of a single-machine run, in the first attempt.
  void expect_single_machine_result(const ProgramCase& program, bool may_roll_back = false);
  /// Removes all programs and named items, and checks that nothing is left.
  void expect_reclamation();

 private:
  ModuleLibrary modules_;
  Counters counters_;
  InvariantMonitor monitor_;
  SimulatedClient& client_;
  std::function<void(size_t site_index, std::string_view name)> fault_point_handler_;
};

/// Returns the options of a cluster in which each step of a task takes `task_duration`.
SimulatedClusterOptions make_cluster_options(size_t site_count, Duration task_duration, uint64_t seed = 1);

}  // namespace neap::faults
