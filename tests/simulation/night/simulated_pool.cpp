#include "night/simulated_pool.h"

#include <fmt/format.h>

#include <numeric>

#include "driver/counter_totals.h"
#include "driver/statistics.h"
#include "night/host_usage.h"
#include "site/cluster_status.h"

namespace neap {
namespace {

using namespace std::chrono_literals;
using bench::Action;
using cli::Json;

constexpr Duration kSampleInterval = 500ms;
/// The messages that recur in each round, for each task. The others follow the time or the bytes.
constexpr double kRoundMessagesPerTask = 3;
constexpr double kDefaultRunTimeoutS = 4000;
constexpr double kMinRateDurationS = 5;
/// It is coprime to kSpeedStride, so that consecutive sites have a mixture of all speeds.
constexpr uint32_t kSpeedCount = 7;
constexpr uint32_t kSpeedStride = 3;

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

/// Returns the kernel's CPU time for `traffic`, and for `skipped_message_count` further messages sent or received.
Duration compute_kernel_cpu_time(const MachineModel& machine, const TrafficCounters& traffic,
                                 double skipped_message_count) {
  const auto message_count = static_cast<double>(traffic.sent_message_count + traffic.received_message_count);
  const auto byte_count = static_cast<double>(traffic.sent_byte_count + traffic.received_byte_count);
  return convert_seconds(((message_count + skipped_message_count) * machine.kernel_message_cpu_us +
                          byte_count / 1024 * machine.kernel_kibibyte_cpu_us) /
                         1e6);
}

}  // namespace

Duration convert_seconds(double time_s) { return Duration(std::llround(time_s * 1e9)); }

SimulatedPool::SimulatedPool(const NightOptions& options, ExecutorFactory create_executor,
                             ExecutorDecorator decorate_executor)
    : options_(options),
      create_executor_(std::move(create_executor)),
      decorate_executor_(std::move(decorate_executor)),
      schedule_(options.benchmark),
      cluster_(make_cluster_options()),
      client_(cluster_.add_client()) {
  if (!cluster_.wait_until_stable()) {
    throw std::runtime_error("the initial sites did not form a stable cluster");
  }
}

bool SimulatedPool::is_past_timeout() const {
  return get_elapsed_s() > options_.benchmark.run_timeout_s.value_or(kDefaultRunTimeoutS);
}

void SimulatedPool::start_schedule(double work_s) {
  start_time_ = simulator_.get_time();
  census_.clear_totals();
  for (size_t index = 0; index < cluster_.get_site_count(); ++index) {
    add_process(index);
  }
  const double time_scale =
      schedule_.choose_time_scale(work_s, options_.benchmark.site_count * options_.benchmark.worker_count);
  for (const bench::Event& event : schedule_.generate_events(time_scale, {}, {0, 1, 2})) {
    simulator_.schedule_timer(convert_seconds(event.time_s), [this, event] { apply_event(event); });
  }
}

void SimulatedPool::run_workload(const std::function<void()>& run_workload) {
  if (!options_.trace_patterns.empty()) {
    simulator_.set_fault_point_hook(std::bind_front(&SimulatedPool::trace_fault_point, this));
  }
  sample_periodically();
  try {
    run_workload();
  } catch (const std::runtime_error& error) {
    errors_.emplace_back(error.what());
  }
  sample_counters();
}

void SimulatedPool::apply_incident(size_t host_index, Action action) {
  const bench::Event event{get_elapsed_s(), sites_.at(host_index), action};
  apply_event(event);
  if (event.is_fault()) {
    const bench::Event next = event.make_return();
    simulator_.schedule_timer(convert_seconds(next.time_s - event.time_s), [this, next] { apply_event(next); });
  }
}

SimulatedClusterOptions SimulatedPool::make_cluster_options() {
  const MachineModel& machine = options_.machine;
  sites_.resize(schedule_.get_initial_site_count());
  std::iota(sites_.begin(), sites_.end(), 0);
  SimulatedClusterOptions options{.seed = options_.benchmark.seed,
                                  .site_count = sites_.size(),
                                  .host = {.latency = convert_seconds(machine.link_rtt_ms * 0.225e-3),
                                           .jitter = convert_seconds(machine.link_rtt_ms * 0.05e-3),
                                           .link_mbit = machine.link_mbit,
                                           .message_cpu_time = convert_seconds(machine.message_cpu_us / 1e6),
                                           .kibibyte_cpu_time = convert_seconds(machine.kibibyte_cpu_us / 1e6),
                                           .handshake_cpu_time = 4ms,
                                           .trade_offs = options_.trade_offs},
                                  .executor = {.worker_count = options_.benchmark.worker_count},
                                  .configure_site =
                                      [this](size_t index, MembershipOptions& site) {
                                        starting_host_index_ = index;
                                        site.is_always_on = sites_.at(index) < options_.benchmark.server_count;
                                      },
                                  .wrap_executor = std::bind_front(&SimulatedPool::wrap_executor, this)};
  if (options_.counts_messages) {
    options.wrap_network = [this](Platform& platform) { return census_.wrap_network(platform.network); };
  }
  if (!options_.takes_checkpoints) {
    options.host.limits.max_progress_loss = 24h;
  }
  return options;
}

std::unique_ptr<Executor> SimulatedPool::wrap_executor(Executor& executor, EventLoop& loop) {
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
      .min_thread_time = WorkerModel().min_thread_time * round_stride,
      .max_pause_time = kMaxBackfillPause * round_stride};
  std::unique_ptr<ModelledExecutor> modelled = create_executor_(executor, loop, model);
  process_models_[starting_host_index_] = {&dynamic_cast<SimulatedEventLoop&>(loop), modelled.get()};
  return decorate_executor_ ? decorate_executor_(std::move(modelled), starting_host_index_) : std::move(modelled);
}

double SimulatedPool::count_skipped_messages(uint64_t task_count) const {
  return kRoundMessagesPerTask * (options_.forecast.round_stride - 1) * static_cast<double>(task_count);
}

Duration SimulatedPool::get_kernel_cpu_time(size_t host_index) {
  const ProcessModel& model = process_models_.at(host_index);
  if (!model.initial_traffic) {
    return {};
  }
  return compute_kernel_cpu_time(options_.machine, cluster_.get_host(host_index).get_traffic(),
                                 2 * count_skipped_messages(model.executor->get_task_count())) -
         compute_kernel_cpu_time(options_.machine, *model.initial_traffic, 0);
}

void SimulatedPool::add_process(size_t host_index) {
  process_models_.at(host_index).initial_traffic = cluster_.get_host(host_index).get_traffic();
  processes_.push_back({host_index, {get_elapsed_s(), INFINITY}});
}

void SimulatedPool::trace_fault_point(const SimulatedHost& host, std::string_view name) const {
  if (std::ranges::any_of(options_.trace_patterns,
                          [&](const std::string& text) { return name.find(text) != std::string_view::npos; })) {
    fmt::print(stderr, "{:.3f} {} {}\n", get_elapsed_s(), host.get_address(), name);
  }
}

void SimulatedPool::apply_event(const bench::Event& event) {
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
    processes_.back().is_newcomer = true;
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

void SimulatedPool::sample_periodically() {
  sample_counters();
  simulator_.schedule_timer(kSampleInterval, [this] { sample_periodically(); });
}

void SimulatedPool::sample_counters() {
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
                     {"network_sent_message_count", message_count},
                     {"network_message_count", traffic.sent_message_count + traffic.received_message_count},
                     {"handshake_count", traffic.handshake_count}});
    bench::CounterSample& sample = process.samples.emplace_back(bench::CounterSample{.time_s = get_elapsed_s()});
    for (const auto& [name, value] : counters) {
      sample.columns.push_back(static_cast<double>(value));
      if (counter_names_.size() < counters.size()) {
        counter_names_.push_back(name);
      }
    }
  }
}

double SimulatedPool::compute_online_core_s(bench::Window window) const {
  double online_s = 0;
  for (const SiteProcess& process : processes_) {
    online_s += std::max(
        0.0, std::min(window.end_s, process.lifetime.end_s) - std::max(window.begin_s, process.lifetime.begin_s));
  }
  return online_s * options_.benchmark.worker_count;
}

void SimulatedPool::add_site_figures(Json& report) const {
  const auto get_column = [this](const bench::CounterSample& sample, std::string_view name) {
    return sample.columns.at(std::ranges::find(counter_names_, name) - counter_names_.begin());
  };
  std::vector<double> first_commits_s;
  std::vector<double> message_rates;
  for (const SiteProcess& process : processes_) {
    if (process.samples.size() < 2) {
      continue;
    }
    const bench::CounterSample& first = process.samples.front();
    const bench::CounterSample& last = process.samples.back();
    if (process.is_newcomer) {
      const auto commit = std::ranges::find_if(process.samples, [&](const bench::CounterSample& sample) {
        return get_column(sample, "committed_frame_count") > 0;
      });
      first_commits_s.push_back((commit == process.samples.end() ? last : *commit).time_s - process.lifetime.begin_s);
    }
    // The start of a process would dominate a short life.
    if (last.time_s - first.time_s >= kMinRateDurationS) {
      message_rates.push_back((get_column(last, "network_message_count") - get_column(first, "network_message_count")) /
                              (last.time_s - first.time_s));
    }
  }
  report["first_commit_s"] = bench::summarize_values(first_commits_s);
  report["per_site"]["messages_per_s"] = bench::summarize_values(message_rates);
}

Json SimulatedPool::build_report(double work_s, const std::vector<bench::Phase>& phases) const {
  const double makespan_s = get_elapsed_s();
  Json report = {{"correct", errors_.empty()}, {"errors", errors_}, {"makespan_s", makespan_s}};
  const double interval_s = makespan_s / bench::kCoarseIntervalCount;
  for (size_t index = 0; index < bench::kCoarseIntervalCount; ++index) {
    const double begin_s = static_cast<double>(index) * interval_s;
    report["coarse_timeline"]["end_s"].push_back(begin_s + interval_s);
    report["coarse_timeline"]["online_cores"].push_back(compute_online_core_s({begin_s, begin_s + interval_s}) /
                                                        interval_s);
  }
  bench::CounterTotals totals;
  for (const SiteProcess& process : processes_) {
    totals.add_series({counter_names_, process.samples}, process.lifetime, makespan_s);
  }
  totals.add_figures(report);
  const auto get_counter = [&](const char* name) { return report["counters"].value(name, 0.0); };
  const double online_core_s = compute_online_core_s({0, makespan_s});
  report.update(Json{{"efficiency", work_s / online_core_s},
                     {"sequential_cpu_s", work_s},
                     {"online_core_s", online_core_s},
                     {"worker_busy_s", get_counter("run_time_ns") / 1e9},
                     {"daemon_cpu_s", get_counter("daemon_cpu_ns") / 1e9},
                     {"sent_bytes", get_counter("network_sent_bytes")},
                     {"fault_points", simulator_.get_fault_point_counts()}});
  add_site_figures(report);
  if (options_.counts_messages) {
    report["messages"] = census_.list_totals();
  }
  report["time_table"] = build_time_table(report, phases);
  return report;
}

Json SimulatedPool::build_time_table(const Json& report, const std::vector<bench::Phase>& phases) const {
  const double makespan_s = report.at("makespan_s");
  const bench::UsageScale scale{makespan_s, static_cast<uint32_t>(std::ceil(makespan_s / (kSampleInterval / 1.0s))),
                                options_.benchmark.worker_count};
  std::vector<SampledProcess> processes;
  for (const SiteProcess& process : processes_) {
    const uint32_t site = sites_.at(process.host_index);
    processes.push_back(
        {site, compute_relative_speed(options_, site), process.lifetime, {counter_names_, process.samples}});
  }
  return bench::build_time_table(
      {scale, list_host_usage(scale, processes, options_.machine.stolen_fraction), events_, phases,
       report.at("sequential_cpu_s"), options_.forecast.is_verified ? 2U : 1U, options_.machine.link_mbit},
      report.at("counters"));
}

}  // namespace neap
