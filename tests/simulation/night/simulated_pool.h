// The sites of a simulated benchmark: their machines, the schedule of their churn, and the report of their counters.
#pragma once

#include "driver/time_table.h"
#include "night/message_census.h"
#include "night/simulated_night.h"
#include "simulation_support/simulated_cluster.h"

namespace neap {

Duration convert_seconds(double time_s);

class SimulatedPool {
 public:
  /// The worker side of a workload, for one process of the host with `host_index`.
  using ExecutorFactory =
      std::function<std::unique_ptr<ModelledExecutor>(Executor& executor, EventLoop& loop, const WorkerModel& model)>;
  using ExecutorDecorator = std::function<std::unique_ptr<Executor>(std::unique_ptr<Executor>, size_t host_index)>;

  /// `options` outlives the pool. The initial sites form a stable cluster, or it throws.
  SimulatedPool(const NightOptions& options, ExecutorFactory create_executor, ExecutorDecorator decorate_executor = {});

  Simulator& get_simulator() { return simulator_; }
  SimulatedClient& get_client() { return client_; }
  double get_elapsed_s() const { return std::chrono::duration<double>(simulator_.get_time() - start_time_).count(); }
  bool is_past_timeout() const;

  /// Starts the clock, and the schedule for `work_s` sequential seconds.
  void start_schedule(double work_s);
  /// Applies `action` now. A killed or frozen site returns, as in bench::Schedule.
  void apply_incident(size_t host_index, bench::Action action);
  /// Runs `run_workload`, and reports a std::runtime_error from it as an error.
  void run_workload(const std::function<void()>& run_workload);
  bool has_errors() const { return !errors_.empty(); }
  /// Returns the fields of `neap bench --json` that all workloads have.
  cli::Json build_report(double work_s, const std::vector<bench::Phase>& phases) const;

 private:
  /// Valid while the process runs.
  struct ProcessModel {
    const SimulatedEventLoop* loop = nullptr;
    const ModelledExecutor* executor = nullptr;
    std::optional<TrafficCounters> initial_traffic = {};  ///< Set once the process counts as online.
  };

  struct SiteProcess {
    size_t host_index = 0;
    bench::Window lifetime;
    bool is_newcomer = false;
    std::vector<bench::CounterSample> samples = {};
  };

  SimulatedClusterOptions make_cluster_options();
  std::unique_ptr<Executor> wrap_executor(Executor& executor, EventLoop& loop);
  /// Returns the messages that the rounds within the strides of `task_count` tasks would have sent.
  double count_skipped_messages(uint64_t task_count) const;
  /// Returns the total for the host's process since add_process().
  Duration get_kernel_cpu_time(size_t host_index);
  void add_process(size_t host_index);
  void trace_fault_point(const SimulatedHost& host, std::string_view name) const;
  void apply_event(const bench::Event& event);
  void sample_periodically();
  void sample_counters();
  double compute_online_core_s(bench::Window window) const;
  /// Adds the newcomers' first commits, and the spread of the sites' message rates.
  void add_site_figures(cli::Json& report) const;
  cli::Json build_time_table(const cli::Json& report, const std::vector<bench::Phase>& phases) const;

  const NightOptions& options_;
  ExecutorFactory create_executor_;
  ExecutorDecorator decorate_executor_;
  bench::Schedule schedule_;
  std::vector<uint32_t> sites_;                    ///< For each host of `cluster_`, its site in `schedule_`.
  std::map<size_t, ProcessModel> process_models_;  ///< Of each host's latest process.
  size_t starting_host_index_ = 0;
  MessageCensus census_;
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedClient& client_;
  TimePoint start_time_;
  std::vector<SiteProcess> processes_;
  std::vector<bench::Event> events_;  ///< That have occurred.
  std::vector<std::string> counter_names_;
  std::vector<std::string> errors_;
};

}  // namespace neap
