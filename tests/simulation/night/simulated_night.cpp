#include "night/simulated_night.h"

#include <fmt/format.h>

#include <numeric>

#include "driver/counter_totals.h"
#include "driver/time_table.h"
#include "night/host_usage.h"
#include "night/stall_recorder.h"
#include "simulation_support/simulated_cluster.h"
#include "site/cluster_status.h"
#include "tool/pool_size.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using bench::Action;
using cli::Json;

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kMinStallDuration = 100ms;
/// The messages that recur in each round, for each task. The others follow the time or the bytes.
constexpr double kRoundMessagesPerTask = 3;
constexpr double kDefaultRunTimeoutS = 4000;
/// neap-flood uploads this many of the night's smallest forecasts first, and then the others by decreasing size.
constexpr size_t kEarlyForecastCount = 5;
/// It is coprime to kSpeedStride, so that consecutive sites have a mixture of all speeds.
constexpr uint32_t kSpeedCount = 7;
constexpr uint32_t kSpeedStride = 3;

Duration convert_seconds(double time_s) { return Duration(std::llround(time_s * 1e9)); }

/// Returns the speed of `site` against the mean of all sites.
double compute_relative_speed(const NightOptions& options, uint32_t site) {
  const auto get_speed = [&](uint32_t index) {
    return std::pow(options.machine.speed_ratio,
                    static_cast<double>(index * kSpeedStride % kSpeedCount) / (kSpeedCount - 1));
  };
  double mean_speed = 0;
  for (uint32_t other = 0; other < options.benchmark.site_count; ++other) {
    mean_speed += get_speed(other) / options.benchmark.site_count;
  }
  return get_speed(site) / mean_speed;
}

std::vector<bench::ForecastScenario> select_scenarios(const NightOptions& options) {
  std::vector<bench::ForecastScenario> scenarios = bench::generate_night(options.size, options.benchmark.seed);
  if (options.backfill_count && *options.backfill_count < scenarios.size()) {
    scenarios.erase(scenarios.begin() + 1, scenarios.end() - static_cast<ptrdiff_t>(*options.backfill_count));
  }
  return scenarios;
}

/// Returns the kernel's CPU time for `traffic`, and for `skipped_message_count` further messages sent or received.
Duration compute_kernel_cpu_time(const MachineModel& machine, const TrafficCounters& traffic,
                                 double skipped_message_count) {
  const auto message_count = static_cast<double>(traffic.sent_message_count + traffic.received_message_count);
  const auto byte_count = static_cast<double>(traffic.sent_byte_count + traffic.received_byte_count);
  return convert_seconds(((message_count + skipped_message_count) * machine.kernel_message_cpu_us +
                          byte_count / 1024 * machine.kernel_kibibyte_cpu_us) /
                         1e6);
}

/// Valid while the process runs.
struct ProcessModel {
  const SimulatedEventLoop* loop = nullptr;
  const ModelledExecutor* executor = nullptr;
  std::optional<TrafficCounters> initial_traffic = {};  ///< Set once the process counts as online.
};

struct SiteProcess {
  size_t host_index = 0;
  bench::Window lifetime;
  std::vector<bench::CounterSample> samples = {};
};

class SimulatedNight {
 public:
  explicit SimulatedNight(const NightOptions& options)
      : options_(options),
        schedule_(options.benchmark),
        scenarios_(select_scenarios(options)),
        cluster_(make_cluster_options()),
        client_(cluster_.add_client()) {}

  Json run_night() {
    if (!cluster_.wait_until_stable()) {
      throw std::runtime_error("the initial sites did not form a stable cluster");
    }
    start_time_ = simulator_.get_time();
    for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
      add_process(index);
    }
    const double time_scale = schedule_.choose_time_scale(
        bench::sum_nominal_work_s(scenarios_), options_.benchmark.site_count * options_.benchmark.worker_count);
    for (const bench::Event& event : schedule_.generate_events(time_scale, {}, {0, 1, 2})) {
      simulator_.schedule_timer(convert_seconds(event.time_s), [this, event] { apply_event(event); });
    }
    for (const Incident& incident : options_.incidents) {
      simulator_.schedule_timer(convert_seconds(incident.time_s), [this, incident] { apply_incident(incident); });
    }
    if (!options_.trace_patterns.empty()) {
      simulator_.set_fault_point_hook(std::bind_front(&SimulatedNight::trace_fault_point, this));
    }
    sample_periodically();
    try {
      submit_forecasts();
      collect_forecasts();
    } catch (const std::runtime_error& error) {
      errors_.emplace_back(error.what());
    }
    sample_counters();
    return build_report();
  }

 private:
  double get_elapsed_s() const { return std::chrono::duration<double>(simulator_.get_time() - start_time_).count(); }

  SimulatedClusterOptions make_cluster_options() {
    const MachineModel& machine = options_.machine;
    sites_.resize(schedule_.get_initial_site_count());
    std::iota(sites_.begin(), sites_.end(), 0);
    SimulatedClusterOptions options{
        .seed = options_.benchmark.seed,
        .site_count = sites_.size(),
        .host = {.latency = convert_seconds(machine.link_rtt_ms * 0.225e-3),
                 .jitter = convert_seconds(machine.link_rtt_ms * 0.05e-3),
                 .link_mbit = machine.link_mbit,
                 .message_cpu_time = convert_seconds(machine.message_cpu_us / 1e6),
                 .kibibyte_cpu_time = convert_seconds(machine.kibibyte_cpu_us / 1e6),
                 .handshake_cpu_time = 4ms,
                 .trade_offs = options_.trade_offs},
        .executor = {.worker_count = options_.benchmark.worker_count},
        .configure_site = [this](size_t index, MembershipOptions&) { starting_host_index_ = index; },
        .wrap_executor = std::bind_front(&SimulatedNight::wrap_executor, this)};
    if (!options_.takes_checkpoints) {
      options.host.limits.max_progress_loss = 24h;
    }
    return options;
  }

  std::unique_ptr<Executor> wrap_executor(Executor& executor, EventLoop& loop) {
    const MachineModel& machine = options_.machine;
    const int round_stride = options_.forecast.round_stride;
    const auto get_system_cpu_time = [this, &loop, host_index = starting_host_index_] {
      const double core_count = options_.machine.stolen_fraction * options_.benchmark.worker_count;
      return std::chrono::duration_cast<Duration>(loop.get_time().time_since_epoch() * core_count) +
             get_kernel_cpu_time(host_index);
    };
    const double task_cpu_us =
        machine.task_cpu_us * round_stride + 2 * count_skipped_messages(1) * machine.message_cpu_us;
    process_models_[starting_host_index_] = {};
    const WorkerModel model{
        .slowdown = machine.task_slowdown / compute_relative_speed(options_, sites_.at(starting_host_index_)),
        .max_interrupting_time = 2ms * round_stride,
        .task_cpu_time = convert_seconds(task_cpu_us / 1e6),
        .token_cpu_time = convert_seconds(machine.token_cpu_us * round_stride / 1e6),
        .daemon_interference = machine.daemon_interference,
        .get_system_cpu_time = get_system_cpu_time,
        .max_thread_count = machine.max_thread_count,
        .min_thread_time = WorkerModel().min_thread_time * round_stride};
    auto modelled = std::make_unique<PlaceholderExecutor>(executor, loop, model, bodies_, options_.forecast);
    process_models_[starting_host_index_] = {&dynamic_cast<SimulatedEventLoop&>(loop), modelled.get()};
    return stall_recorder_.wrap_executor(std::move(modelled), starting_host_index_);
  }

  /// Returns the messages that the rounds within the strides of `task_count` tasks would have sent.
  double count_skipped_messages(uint64_t task_count) const {
    return kRoundMessagesPerTask * (options_.forecast.round_stride - 1) * static_cast<double>(task_count);
  }

  /// Returns the total for the host's process since add_process().
  Duration get_kernel_cpu_time(size_t host_index) {
    const ProcessModel& model = process_models_.at(host_index);
    if (!model.initial_traffic) {
      return {};
    }
    return compute_kernel_cpu_time(options_.machine, cluster_.get_host(host_index).get_traffic(),
                                   2 * count_skipped_messages(model.executor->get_task_count())) -
           compute_kernel_cpu_time(options_.machine, *model.initial_traffic, 0);
  }

  void add_process(size_t host_index) {
    process_models_.at(host_index).initial_traffic = cluster_.get_host(host_index).get_traffic();
    processes_.push_back({host_index, {get_elapsed_s(), INFINITY}});
  }

  void trace_fault_point(const SimulatedHost& host, std::string_view name) const {
    if (std::ranges::any_of(options_.trace_patterns,
                            [&](const std::string& text) { return name.find(text) != std::string_view::npos; })) {
      fmt::print(stderr, "{:.3f} {} {}\n", get_elapsed_s(), host.get_address(), name);
    }
  }

  void apply_incident(const Incident& incident) {
    const bench::Event event{incident.time_s, sites_.at(stall_recorder_.find_busiest_host()), incident.action};
    apply_event(event);
    if (event.is_fault()) {
      const bench::Event next = event.make_return();
      simulator_.schedule_timer(convert_seconds(next.time_s - event.time_s), [this, next] { apply_event(next); });
    }
  }

  void apply_event(const bench::Event& event) {
    events_.push_back(event);
    const size_t host_index = std::ranges::find(sites_, event.site) - sites_.begin();
    if (!options_.trace_patterns.empty()) {
      constexpr std::array kActionNames = {"join", "leave", "kill", "restart", "freeze", "resume"};
      fmt::print(stderr, "{:.3f} site{} event.{}\n", get_elapsed_s(), host_index,
                 kActionNames.at(static_cast<size_t>(event.action)));
    }
    if (event.action == Action::kJoin) {
      sites_.push_back(event.site);
      add_process(cluster_.add_site());
    } else if (event.action == Action::kRestart) {
      cluster_.restart_site(host_index);
      add_process(host_index);
    } else if (!cluster_.is_running(host_index)) {
      errors_.push_back(fmt::format("site {} exited by itself before {:.1f} s", event.site, event.time_s));
    } else if (event.action == Action::kLeave) {
      cluster_.stop_site(host_index);
    } else if (event.action == Action::kKill) {
      cluster_.kill_site(host_index);
    } else if (event.action == Action::kFreeze) {
      cluster_.get_host(host_index).pause_process();
    } else {
      cluster_.get_host(host_index).resume_process();
    }
  }

  void sample_periodically() {
    sample_counters();
    simulator_.schedule_timer(kSampleInterval, [this] { sample_periodically(); });
  }

  void sample_counters() {
    for (SiteProcess& process : processes_) {
      if (!cluster_.is_running(process.host_index)) {
        process.lifetime.end_s = std::min(process.lifetime.end_s, get_elapsed_s());
      }
      if (std::isfinite(process.lifetime.end_s)) {
        continue;
      }
      const TrafficCounters& traffic = cluster_.get_host(process.host_index).get_traffic();
      std::map<std::string, uint64_t> counters = name_counters(cluster_.get_site(process.host_index).get_report());
      const ProcessModel& model = process_models_.at(process.host_index);
      const uint64_t message_count = traffic.sent_message_count - model.initial_traffic->sent_message_count +
                                     std::llround(count_skipped_messages(model.executor->get_task_count()));
      counters.insert({{"daemon_cpu_ns", model.loop->get_cpu_time().count()},
                       {"worker_cpu_ns", model.executor->get_worker_cpu_time().count()},
                       {"kernel_cpu_ns", get_kernel_cpu_time(process.host_index).count()},
                       {"network_sent_bytes", traffic.sent_byte_count - model.initial_traffic->sent_byte_count},
                       {"network_sent_message_count", message_count}});
      bench::CounterSample& sample = process.samples.emplace_back(bench::CounterSample{.time_s = get_elapsed_s()});
      for (const auto& [name, value] : counters) {
        sample.columns.push_back(static_cast<double>(value));
        if (counter_names_.size() < counters.size()) {
          counter_names_.push_back(name);
        }
      }
    }
  }

  /// As neap-flood's, which knows only the initial sites.
  flood::TilingOptions make_tiling_options() const {
    flood::TilingOptions tiling_options{.is_in_batch = scenarios_.size() > 1};
    if (tiling_options.is_in_batch && options_.forecast.is_verified) {
      for (const bench::ForecastScenario& scenario : scenarios_) {
        tiling_options.verified_batch_cell_count += scenario.cell_count;
      }
      tiling_options.count_pool_tiles = [this] {
        return flood::count_pool_tiles(std::vector(schedule_.get_initial_site_count(),
                                                   SiteStatus{.worker_count = options_.benchmark.worker_count}));
      };
    }
    return tiling_options;
  }

  void submit_forecasts() {
    if (options_.overlaps_uploads) {
      client_.skip_third_copy_wait();
    }
    const flood::TilingOptions tiling_options = make_tiling_options();
    const size_t early_count = std::min(kEarlyForecastCount, scenarios_.size());
    for (size_t position = 0; position < scenarios_.size(); ++position) {
      const size_t index = position < early_count ? scenarios_.size() - 1 - position : position - early_count;
      forecasts_[index] = {{"name", scenarios_[index].name}, {"upload_s", get_elapsed_s()}};
      const Submission submission = make_modelled_submission(scenarios_[index], options_.forecast, tiling_options);
      const ProgramUid program = client_.submit_program(submission);
      if (index == 0) {
        stall_recorder_.start_recording(simulator_, program);
      }
      pending_programs_[format_uid(program)] = {program, index};
      forecasts_[index]["submit_s"] = get_elapsed_s();
    }
  }

  void collect_forecasts() {
    while (!pending_programs_.empty()) {
      if (get_elapsed_s() > options_.benchmark.run_timeout_s.value_or(kDefaultRunTimeoutS)) {
        throw std::runtime_error(fmt::format("{} forecasts are unfinished at the timeout", pending_programs_.size()));
      }
      simulator_.run_for(kPollInterval);
      for (const ProgramInfo& info : list_programs(client_)) {
        if (info.has_ended()) {
          collect_forecast(info);
        }
      }
    }
  }

  void collect_forecast(const ProgramInfo& info) {
    const auto [program, index] = pending_programs_.at(info.id);
    if (info.state != ProgramInfo::State::kSucceeded) {
      throw std::runtime_error(fmt::format("{} failed: {}", info.name, info.error));
    }
    const double finish_s =
        get_elapsed_s() - static_cast<double>(simulator_.get_unix_time_ms() - info.end_unix_ms) / 1e3;
    double work_s = 0;
    read_output(client_, program, [&](std::string_view key, std::string_view value) {
      work_s += get_useful_work_s(options_.forecast, key, value) * options_.machine.sequential_slowdown;
    });
    forecasts_[index].update(Json{{"finish_s", finish_s},
                                  {"collect_s", get_elapsed_s()},
                                  {"task_count", info.task_count},
                                  {"sequential_cpu_s", work_s},
                                  {"shard_count", info.shard_count},
                                  {"is_verified", info.is_verified},
                                  {"attempt_number", info.attempt_number}});
    remove_program(client_, program);
    pending_programs_.erase(info.id);
  }

  double compute_online_core_s(bench::Window window) const {
    double online_s = 0;
    for (const SiteProcess& process : processes_) {
      online_s += std::max(
          0.0, std::min(window.end_s, process.lifetime.end_s) - std::max(window.begin_s, process.lifetime.begin_s));
    }
    return online_s * options_.benchmark.worker_count;
  }

  Json build_report() const {
    const double makespan_s = get_elapsed_s();
    Json report = {{"correct", errors_.empty()}, {"errors", errors_}, {"makespan_s", makespan_s}};
    const double interval_s = makespan_s / bench::kCoarseIntervalCount;
    for (size_t index = 0; index < bench::kCoarseIntervalCount; ++index) {
      const double begin_s = static_cast<double>(index) * interval_s;
      report["coarse_timeline"]["end_s"].push_back(begin_s + interval_s);
      report["coarse_timeline"]["online_cores"].push_back(compute_online_core_s({begin_s, begin_s + interval_s}) /
                                                          interval_s);
    }
    report["stalls"] = Json::array();
    for (const auto& [begin_time, duration] : stall_recorder_.get_stalls()) {
      report["stalls"].push_back({{"begin_s", (begin_time - start_time_) / 1.0s}, {"duration_s", duration / 1.0s}});
    }
    bench::CounterTotals totals;
    for (const SiteProcess& process : processes_) {
      totals.add_series({counter_names_, process.samples}, process.lifetime, makespan_s);
    }
    totals.add_figures(report);
    double work_s = errors_.empty() ? 0 : NAN;
    for (size_t index = 0; errors_.empty() && index < forecasts_.size(); ++index) {
      work_s += forecasts_[index].at("sequential_cpu_s").get<double>();
    }
    const auto get_counter = [&](const char* name) { return report["counters"].value(name, 0.0); };
    const double online_core_s = compute_online_core_s({0, makespan_s});
    report.update(Json{{"efficiency", work_s / online_core_s},
                       {"sequential_cpu_s", work_s},
                       {"online_core_s", online_core_s},
                       {"worker_busy_s", get_counter("run_time_ns") / 1e9},
                       {"daemon_cpu_s", get_counter("daemon_cpu_ns") / 1e9},
                       {"sent_bytes", get_counter("network_sent_bytes")},
                       {"fault_points", simulator_.get_fault_point_counts()},
                       {"forecasts", forecasts_}});
    report["time_table"] = build_time_table(report);
    return report;
  }

  Json build_time_table(const Json& report) const {
    const double makespan_s = report.at("makespan_s");
    const bench::UsageScale scale{makespan_s, static_cast<uint32_t>(std::ceil(makespan_s / (kSampleInterval / 1.0s))),
                                  options_.benchmark.worker_count};
    std::vector<SampledProcess> processes;
    for (const SiteProcess& process : processes_) {
      const uint32_t site = sites_.at(process.host_index);
      processes.push_back(
          {site, compute_relative_speed(options_, site), process.lifetime, {counter_names_, process.samples}});
    }
    std::vector<bench::Phase> phases;
    for (const auto& [name, field] :
         {std::pair("inputs_uploaded", "submit_s"), {"results_saved", "finish_s"}, {"files_written", "collect_s"}}) {
      bench::Phase& phase = phases.emplace_back(bench::Phase{name});
      for (const Json& forecast : forecasts_) {
        if (forecast.contains(field)) {
          phase.end_times_s.emplace_back(forecast.at(field), forecast.at("name"));
        }
      }
    }
    return bench::build_time_table(
        {scale, list_host_usage(scale, processes, options_.machine.stolen_fraction), events_, phases,
         report.at("sequential_cpu_s"), options_.forecast.is_verified ? 2U : 1U, options_.machine.link_mbit},
        report.at("counters"));
  }

  const NightOptions& options_;
  bench::Schedule schedule_;
  std::vector<bench::ForecastScenario> scenarios_;
  ModelledBodies bodies_{abi::kMaxItemBytes, options_.has_distinct_bodies};
  std::vector<uint32_t> sites_;                    ///< For each host of `cluster_`, its site in `schedule_`.
  std::map<size_t, ProcessModel> process_models_;  ///< Of each host's latest process.
  size_t starting_host_index_ = 0;
  StallRecorder stall_recorder_{kMinStallDuration * options_.forecast.round_stride};
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedClient& client_;
  TimePoint start_time_;
  std::vector<SiteProcess> processes_;
  std::vector<bench::Event> events_;  ///< That have occurred.
  std::vector<std::string> counter_names_;
  /// By ProgramInfo::id, each program that has not been collected, and its index in `scenarios_`.
  std::map<std::string, std::pair<ProgramUid, size_t>> pending_programs_;
  std::vector<Json> forecasts_ = std::vector<Json>(scenarios_.size(), Json::object());
  std::vector<std::string> errors_;
};

}  // namespace

Json simulate_night(const NightOptions& options) { return SimulatedNight(options).run_night(); }

}  // namespace neap
