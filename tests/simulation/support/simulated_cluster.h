// Whole sites and clients in the simulator. CMake target: neap_simulation_support.
//
//   SimulatedCluster cluster({.seed = 7, .site_count = 4});
//   ASSERT_TRUE(cluster.wait_until_stable());
//   SimulatedClient& client = cluster.add_client();
//   const ProgramUid program = client.submit_program({.module_path = path, .arguments = {"20"}});
//   cluster.kill_site(0);
//   EXPECT_EQ(client.wait_for_program(program).state, ProgramInfo::State::kSucceeded);
//   EXPECT_EQ(get_output(client, program), expected_output);
#pragma once

#include <deque>

#include "simulation_support/faulty_executor.h"
#include "simulation_support/simulated_client.h"
#include "site/site.h"
#include "worker/in_process_executor.h"

namespace neap {

struct SimulatedClusterOptions {
  uint64_t seed = 1;
  size_t site_count = 3;  ///< At least 1.
  HostOptions host;
  /// Its seed is drawn from the simulator for each process.
  InProcessExecutorOptions executor{.max_task_duration = std::chrono::milliseconds(1)};
  /// If set, it adjusts the options of each new process of site `index`. The worker count applies to the executor too.
  std::function<void(size_t index, MembershipOptions& options)> configure_site;
  /// If set, each site uses the executor that it returns, which forwards to `executor`.
  std::function<std::unique_ptr<Executor>(Executor& executor, EventLoop& loop)> wrap_executor;
  /// If set, each site uses the network that it returns, which forwards to that of `platform`.
  std::function<std::unique_ptr<Network>(Platform& platform)> wrap_network;
  /// If set, site `index` computes a wrong result for each task for which it returns a value other than 0.
  std::function<uint8_t(size_t index, const Task& task)> select_error;
  /// If set, it says what happens to each task that site `index` starts.
  std::function<WorkerFault(size_t index, const Task& task)> select_worker_fault;
};

/// Sites are indexed in the order in which they were added. Inject other faults through get_host() and get_simulator().
class SimulatedCluster {
 public:
  /// Initializes a cluster on the disk of site 0 and starts all sites, which have yet to join.
  explicit SimulatedCluster(const SimulatedClusterOptions& options);

  Simulator& get_simulator() { return simulator_; }
  size_t get_site_count() const { return slots_.size(); }
  SimulatedHost& get_host(size_t index) { return *slots_.at(index).host; }
  bool is_running(size_t index) { return get_host(index).is_running(); }
  /// The site must be running.
  Site& get_site(size_t index);
  /// Returns the seeds of the site's most recent process.
  const std::vector<Address>& get_seed_addresses(size_t index) const { return slots_.at(index).seed_addresses; }

  /// Starts a site with an empty disk on a new host, and returns its index.
  size_t add_site();
  const InProcessExecutorOptions& get_executor_options() const { return options_.executor; }
  /// Applies to the sites that start from now on.
  void set_executor_options(const InProcessExecutorOptions& options) { options_.executor = options; }
  /// Kills the site if it is running, and starts it on its current disk.
  void restart_site(size_t index);
  void kill_site(size_t index) { get_host(index).crash_process(); }
  /// Begins a graceful leave, like SIGTERM. is_running() is false once it has ended.
  void stop_site(size_t index);

  /// Adds a client on a host of its own, which knows the given sites, or all if `site_indexes` is empty.
  SimulatedClient& add_client(const std::vector<size_t>& site_indexes = {},
                              Duration timeout = std::chrono::seconds(60));
  /// Makes a statically linked `module` known to all present and future sites. Returns the code to submit for it.
  Buffer register_module(const abi::Module& module);

  /// Returns whether the running sites are exactly the active members of one and the same view, and each of its shards
  /// has two live replicas, on their target sites. With three or more sites, a voter may also die.
  bool is_stable();
  /// Runs the simulator. Both return false if `timeout` passes first.
  [[nodiscard]] bool wait_until_stable(Duration timeout = std::chrono::minutes(2));
  [[nodiscard]] bool wait_until_exited(size_t index, Duration timeout = std::chrono::minutes(2));

 private:
  struct SiteSlot {
    SimulatedHost* host = nullptr;
    // The rest is valid while the host's process runs.
    Platform* platform = nullptr;
    InProcessExecutor* executor = nullptr;
    Site* site = nullptr;
    std::vector<Address> seed_addresses;
    bool is_stopping = false;  ///< stop_site() was called, although the leave may not have begun.
  };

  void add_host();
  std::vector<Address> get_addresses() const;

  SimulatedClusterOptions options_;
  Simulator simulator_;
  std::vector<SiteSlot> slots_;
  std::deque<SimulatedClient> clients_;
  std::map<Sha256Digest, const abi::Module*> modules_;
};

}  // namespace neap
