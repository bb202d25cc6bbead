// The phases of a run, which all hosts go through together: time the sequential kernels, start the initial sites, plan,
// run, time the kernels again, and merge the measurements on host 0.
#include "driver/benchmark.h"

#include <fmt/format.h>

#include <numeric>

#include "cli/cluster_readiness.h"
#include "cli/exit_code.h"
#include "cli/files.h"
#include "driver/control_cluster.h"
#include "driver/machine_sampler.h"
#include "driver/process_table.h"
#include "driver/report.h"
#include "driver/timing.h"

namespace neap::bench {
namespace {

constexpr size_t kMaxSeedCount = 4;
constexpr size_t kMaxWaitReasonLength = 300;
/// Host 0 receives the end of each site's log.
constexpr size_t kMaxLogBytes = size_t{256} << 10;
constexpr size_t kMaxTotalLogBytes = size_t{24} << 20;
/// Without --run-timeout, a run is abandoned at this efficiency, plus --timeout.
constexpr double kMinEfficiency = 0.1;

struct HostInfo {
  uint32_t core_count = 0;
  double memory_bytes = 0;
  std::vector<double> costs_s;
  std::vector<std::pair<uint32_t, std::string>> addresses;
};

/// What a host saves for --resume.
struct RunState {
  std::string boot_id;  ///< The times below and in the counter files are valid only until a reboot.
  ClusterResources resources;
  std::vector<Event> events;
  double start_s = 0;
  HostGroup::CallCounts call_counts;
  SiteSupervisor::State sites;
};

/// Returns the costs at the mean speed of all cores.
std::vector<double> average_costs(const std::vector<HostInfo>& hosts) {
  std::vector<double> means(hosts[0].costs_s.size());
  for (size_t kernel = 0; kernel < means.size(); ++kernel) {
    double core_count = 0;
    double runs_per_s = 0;
    for (const HostInfo& host : hosts) {
      // A client host has no counted core, so it may have timed no kernel.
      if (host.core_count > 0) {
        core_count += host.core_count;
        runs_per_s += host.core_count / host.costs_s.at(kernel);
      }
    }
    means[kernel] = core_count / runs_per_s;
  }
  return means;
}

ConnectOptions get_connect_options(const Options& options, const RunDirectory& directory,
                                   const SiteLauncher& launcher) {
  std::vector<std::string> addresses = {launcher.get_join_address()};
  for (const auto& [site, address] : launcher.get_addresses()) {
    if (site != 0 && addresses.size() < kMaxSeedCount) {
      addresses.push_back(address);
    }
  }
  return {addresses, directory.get_key_file(), std::chrono::milliseconds(std::llround(options.timeout_s * 1e3))};
}

class Benchmark {
 public:
  Benchmark(const Options& options, WorkloadFactory create_workload)
      : options_(options),
        schedule_(options),
        directory_(options),
        launcher_(options, directory_),
        control_sites_(start_control_cluster(options, directory_)),
        workload_(create_workload({options, schedule_, directory_})),
        initial_costs_s_(options.is_resumed ? std::vector<double>() : workload_->measure_costs()),
        // Several hosts need the cluster even to plan, since they communicate through it.
        supervisor_(launcher_, options.is_resumed || (options.is_plan_only && options.host_count == 1)
                                   ? 0
                                   : schedule_.get_initial_site_count()),
        connection_(get_connect_options(options, directory_, launcher_)),
        client_(Client::connect(connection_)),
        hosts_(options, connection_, [this] { supervisor_.check_sites(); }) {}

  std::optional<Json> run_phases() {
    try {
      if (options_.is_resumed) {
        return complete_run(resume_run());
      }
      const ClusterResources resources = exchange_resources();
      work_amounts_ = workload_->plan_work(resources, hosts_);
      if (options_.is_plan_only) {
        hosts_.finish_run();
        return std::nullopt;
      }
      plan_run(resources);
      const double start_s = hosts_.synchronize_start(result_.initial_sequential_s / resources.core_count);
      supervisor_.start_schedule(result_.events, start_s);
      return complete_run({read_boot_id(), resources, result_.events, start_s, hosts_.get_call_counts()});
    } catch (const std::exception& error) {
      hosts_.report_failure(error.what());
      throw;
    }
  }

 private:
  ReadyCluster get_cluster() { return {client_, connection_, addresses_}; }

  double compute_sequential_s(const std::vector<double>& costs_s) const {
    return std::inner_product(work_amounts_.begin(), work_amounts_.end(), costs_s.begin(), 0.0);
  }

  ClusterResources exchange_resources() {
    const HostInfo local{options_.get_local_core_count(),
                         static_cast<double>(get_host_memory_bytes()),
                         initial_costs_s_,
                         {launcher_.get_addresses().begin(), launcher_.get_addresses().end()}};
    const std::vector<HostInfo> hosts = hosts_.gather_values(local, options_.timeout_s);
    ClusterResources resources{.memory_bytes_per_site = INFINITY};
    addresses_.resize(options_.site_count);
    for (const HostInfo& host : hosts) {
      resources.core_count += host.core_count;
      resources.memory_bytes_per_site =
          std::min(resources.memory_bytes_per_site, host.memory_bytes / host.addresses.size());
      for (const auto& [site, address] : host.addresses) {
        addresses_.at(site) = address;
      }
    }
    if (hosts_.is_leader()) {
      resources.costs_s = average_costs(hosts);
    }
    return hosts_.broadcast_value(resources);
  }

  /// Returns the indexes of the voters.
  std::vector<uint32_t> wait_until_ready() {
    cli::ClusterReadiness readiness({addresses_.begin(), addresses_.begin() + schedule_.get_initial_site_count()});
    // Each status visits every site, so a large cluster is asked less often.
    const double interval_s = 0.05 + 5e-4 * schedule_.get_initial_site_count();
    for (const double deadline_s = get_time_s() + options_.timeout_s;; sleep_interruptibly(interval_s)) {
      supervisor_.check_sites();
      ClusterStatus status;
      std::string wait_reason;
      try {
        status = launcher_.read_status(connection_);
        wait_reason = readiness.check_status(status);
      } catch (const std::runtime_error& error) {
        wait_reason = error.what();
      }
      if (wait_reason.empty()) {
        std::vector<uint32_t> voters;
        for (const SiteStatus& site : status.sites) {
          if (site.is_voter) {
            voters.push_back(std::ranges::find(addresses_, site.address) - addresses_.begin());
          }
        }
        return voters;
      }
      if (interval_s > 0.2) {
        const auto has_reported = [](const SiteStatus& site) { return !site.counters.empty(); };
        print_progress(fmt::format("{} sites are active, {} have reported, and {} shards are under-replicated",
                                   std::ranges::count(status.sites, SiteStatus::State::kActive, &SiteStatus::state),
                                   std::ranges::count_if(status.sites, has_reported),
                                   status.under_replicated_shard_count));
      }
      if (get_time_s() > deadline_s) {
        throw std::runtime_error(fmt::format("the cluster is not ready after {} s: {}", options_.timeout_s,
                                             wait_reason.substr(0, kMaxWaitReasonLength)));
      }
    }
  }

  void plan_run(const ClusterResources& resources) {
    if (hosts_.is_leader()) {
      const std::vector<uint32_t> voters = wait_until_ready();
      if (!options_.runs_forecasts()) {
        client_.get_status();  // Opens the connection.
      }
      const std::vector<uint32_t> holders = workload_->prepare_cluster(get_cluster());
      result_.initial_sequential_s = compute_sequential_s(resources.costs_s);
      result_.time_scale = schedule_.choose_time_scale(result_.initial_sequential_s, resources.core_count);
      result_.events = schedule_.generate_events(result_.time_scale, holders, voters);
      run_timeout_s_ = options_.run_timeout_s.value_or(options_.timeout_s + result_.initial_sequential_s /
                                                                                resources.core_count / kMinEfficiency);
      print_progress(fmt::format("running {:.1f} CPU seconds of work on {} cores", result_.initial_sequential_s,
                                 resources.core_count));
    }
    result_.events = hosts_.broadcast_value(result_.events);
  }

  RunState resume_run() {
    auto state = decode_value<RunState>(cli::read_file(directory_.get_state_file()));
    if (state.boot_id != read_boot_id()) {
      throw std::runtime_error("--resume: the host has rebooted, so its earlier measurements are void");
    }
    hosts_.skip_calls(state.call_counts);
    supervisor_.resume_schedule(state.sites);
    workload_->plan_work(state.resources, hosts_);
    result_.events = state.events;
    return state;
  }

  std::optional<Json> complete_run(const RunState& state) {
    if (!hosts_.is_leader() && !options_.directory.empty()) {
      supervisor_.set_state_handler(
          [saved = state, path = directory_.get_state_file()](SiteSupervisor::State sites) mutable {
            saved.sites = std::move(sites);
            try {
              cli::replace_file(path, encode_value(saved));
            } catch (const std::system_error& error) {
              print_progress(error.what());
            }
          });
    }
    MachineSampler sampler(
        get_usable_cores(options_), [this] { return supervisor_.list_daemons(); }, state.start_s);
    run_workload(state.start_s);
    const CounterSeries machine_series = sampler.finish_series();
    wait_for_last_samples();
    return collect_report(machine_series, state.start_s);
  }

  /// Records a failure of `run_step`, so that the measurements of the run are still reported.
  void record_failure(const std::function<void()>& run_step) {
    try {
      run_step();
    } catch (const cli::CommandError&) {
      throw;
    } catch (const std::exception& error) {
      result_.errors.emplace_back(error.what());
    }
  }

  void run_workload(double start_s) {
    if (hosts_.is_leader()) {
      result_.start_unix_ms = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
      record_failure([&] {
        workload_->run_workload(get_cluster(), start_s + run_timeout_s_);
        result_.has_finished = true;
      });
      result_.makespan_s = get_time_s() - start_s;
      print_progress(fmt::format("the run ended after {:.3f} s", result_.makespan_s));
      record_failure([&] { hosts_.broadcast_value(result_.makespan_s); });
    } else {
      result_.makespan_s = hosts_.broadcast_value(0.0);
    }
    supervisor_.stop_schedule();
  }

  void wait_for_last_samples() {
    sleep_interruptibly(2e-3 * *options_.sample_ms);  // Each site writes a sample that follows the run.
    for (const double deadline_s = get_time_s() + options_.timeout_s / 2;
         supervisor_.has_leaving_site() && get_time_s() < deadline_s;) {
      sleep_interruptibly(0.05);
    }
  }

  std::optional<Json> collect_report(const CounterSeries& machine_series, double start_s) {
    HostReport local = build_host_report(options_, supervisor_.get_histories(), machine_series, result_.events, start_s,
                                         result_.makespan_s);
    if (!hosts_.is_leader() && !options_.directory.empty()) {
      local.site_logs = launcher_.read_log_tails(std::min(kMaxLogBytes, kMaxTotalLogBytes / options_.site_count));
    }
    local.final_costs_s = workload_->measure_costs();
    result_.hosts = hosts_.gather_values(local, options_.timeout_s, &result_.errors);
    std::optional<Json> report;
    if (hosts_.is_leader()) {
      record_failure([&] { result_.is_correct = result_.has_finished && workload_->verify_answers(get_cluster()); });
      // Another installation may not speak this executable's protocol.
      if (equivalent(options_.installation, get_own_installation())) {
        record_failure([&] { result_.history = client_.get_history({}); });
      }
      work_amounts_ = workload_->get_final_work().value_or(work_amounts_);
      std::vector<HostInfo> final_hosts;
      final_hosts.reserve(result_.hosts.size());
      for (const HostReport& host : result_.hosts) {
        final_hosts.push_back({.core_count = host.usage.core_count, .costs_s = host.final_costs_s});
      }
      result_.final_sequential_s = compute_sequential_s(average_costs(final_hosts));
      result_.is_initial_time_an_estimate = workload_->has_costs_that_depend_on_plan();
      for (HostReport& host : result_.hosts) {
        host.usage.relative_speed = result_.final_sequential_s / compute_sequential_s(host.final_costs_s);
      }
      report = build_report(options_, result_, *workload_);
      save_files(*report);
    }
    hosts_.finish_run();
    return report;
  }

  /// Leaves everything about the run in host 0's --dir. A failure must not lose the report, which is printed next.
  void save_files(const Json& report) const {
    if (options_.directory.empty()) {
      return;
    }
    try {
      cli::replace_file(directory_.get_path() / "report.json",
                        report.dump(-1, ' ', true, Json::error_handler_t::replace));
      cli::replace_file(directory_.get_path() / "report.txt", format_report(report));
      for (const HostReport& host : result_.hosts) {
        for (const auto& [site, log] : host.site_logs) {
          const std::filesystem::path log_directory = directory_.get_path() / "other-hosts";
          std::filesystem::create_directory(log_directory);
          cli::replace_file(log_directory / fmt::format("site-{}.log", site), log);
        }
      }
    } catch (const std::system_error& error) {
      print_progress(error.what());
    }
  }

  const Options& options_;
  Schedule schedule_;
  RunDirectory directory_;
  SiteLauncher launcher_;
  std::vector<std::unique_ptr<ChildProcess>> control_sites_;
  std::unique_ptr<Workload> workload_;
  std::vector<double> initial_costs_s_;
  SiteSupervisor supervisor_;
  ConnectOptions connection_;
  Client client_;
  HostGroup hosts_;
  RunResult result_;
  // Known only on host 0.
  std::vector<std::string> addresses_;
  std::vector<double> work_amounts_;
  double run_timeout_s_ = 0;
};

}  // namespace

std::optional<Json> run_benchmark(const Options& options, WorkloadFactory create_workload) {
  if (options.plans_without_cluster()) {
    compute_expected_forecasts(options);
    return std::nullopt;
  }
  print_progress(fmt::format("starting {} with {} of {} sites on this host", options.workload,
                             options.get_local_site_count(), options.site_count));
  return Benchmark(options, create_workload).run_phases();
}

}  // namespace neap::bench
