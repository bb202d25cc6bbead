#include "driver/report.h"

#include <fmt/format.h>

#include "cli/text_output.h"
#include "driver/disturbance_report.h"
#include "driver/statistics.h"

namespace neap::bench {
namespace {

/// The efficiency of a storm or a drain covers at least this long, which matters if all sites move at once.
constexpr double kMinWindowS = 5;

template <class T>
double sum_field(const std::vector<T>& records, double T::*field) {
  double sum = 0;
  for (const T& record : records) {
    sum += record.*field;
  }
  return sum;
}

HostReport merge_hosts(const std::vector<HostReport>& hosts) {
  HostReport merged;
  merged.faults.resize(hosts[0].faults.size());
  for (const HostReport& host : hosts) {
    merged.usage.core_count += host.usage.core_count;
    merged.counters.add_totals(host.counters);
    merged.processes.insert(merged.processes.end(), host.processes.begin(), host.processes.end());
    merged.leaves.insert(merged.leaves.end(), host.leaves.begin(), host.leaves.end());
    merged.errors.insert(merged.errors.end(), host.errors.begin(), host.errors.end());
    for (size_t index = 0; index < merged.faults.size(); ++index) {
      FaultReport& fault = merged.faults[index];
      fault.commit_gap_s = std::max(fault.commit_gap_s, host.faults.at(index).commit_gap_s);
      fault.failover_s = std::min(fault.failover_s, host.faults.at(index).failover_s);
    }
  }
  std::ranges::sort(merged.leaves, {}, &LeaveReport::time_s);
  return merged;
}

/// Returns the usage of the hosts that ran sites.
std::vector<HostUsage> list_usage(const std::vector<HostReport>& hosts) {
  std::vector<HostUsage> usages;
  for (const HostReport& host : hosts) {
    if (host.usage.core_count > 0) {
      usages.push_back(host.usage);
    }
  }
  return usages;
}

class ReportBuilder {
 public:
  ReportBuilder(const Options& options, const RunResult& result)
      : options_(options),
        result_(result),
        cluster_(merge_hosts(result.hosts)),
        scale_(choose_usage_scale(options, result.makespan_s)),
        totals_(sum_usage(list_usage(result.hosts))),
        sequential_s_(result.has_finished && result.hosts.size() == options.host_count
                          ? std::lerp(result.initial_sequential_s, result.final_sequential_s,
                                      result.is_initial_time_an_estimate ? 1 : 0.5)
                          : NAN) {}

  Json build_report(const Workload& workload) {
    add_totals();
    add_costs();
    add_site_spreads();
    add_storm();
    add_drain();
    add_faults();
    add_disturbances(options_, result_, cluster_.processes, report_);
    cluster_.counters.add_figures(report_);
    workload.add_figures(report_);
    report_["tasks_per_s"] = report_["task_count"].get<double>() / result_.makespan_s;
    report_["mean_task_ms"] = sequential_s_ * 1e3 / report_["task_count"].get<double>();
    cluster_.errors.insert(cluster_.errors.begin(), result_.errors.begin(), result_.errors.end());
    report_["errors"] = cluster_.errors;
    add_coarse_timeline();
    add_timeline();
    report_["time_table"] = build_time_table({scale_, list_usage(result_.hosts), result_.events, workload.list_phases(),
                                              sequential_s_, options_.runs_forecasts_twice ? 2U : 1U, get_link_mbit()},
                                             report_["counters"]);
    return report_;
  }

 private:
  double get_link_mbit() const { return options_.link_mbit > 0 ? options_.link_mbit : kOfficeLinkMbit; }

  double sum_window(const std::string& column_name, Window window = {0, INFINITY}) const {
    return scale_.sum_window(totals_, column_name, window);
  }

  void add_totals() {
    const double online_core_s = sum_window(kOnlineCoreColumn);
    report_ = {{"workload", options_.workload},
               {"variant", options_.variant},
               {"correct", result_.is_correct},
               {"task_count", std::llround(sum_field(cluster_.processes, &ProcessReport::task_count))},
               {"makespan_s", result_.makespan_s},
               {"tasks_per_s", nullptr},
               {"efficiency", sequential_s_ / online_core_s},
               {"mean_task_ms", nullptr},
               {"sequential_cpu_s", sequential_s_},
               {"sequential_drift", result_.final_sequential_s / result_.initial_sequential_s - 1},
               {"online_core_s", online_core_s},
               {"worker_busy_s", sum_field(cluster_.processes, &ProcessReport::busy_s)},
               {"daemon_cpu_s", sum_field(cluster_.processes, &ProcessReport::daemon_cpu_s)},
               {"sent_bytes", std::llround(sum_field(cluster_.processes, &ProcessReport::sent_bytes))},
               {"sizes",
                {{"host_count", options_.host_count},
                 {"site_count", options_.site_count},
                 {"workers_per_site", options_.worker_count},
                 {"core_count", cluster_.usage.core_count},
                 {"confined", options_.is_confined},
                 {"client_host", options_.has_client_host},
                 {"seed", options_.seed},
                 {"task_ms", options_.task_ms},
                 {"link_mbit", options_.link_mbit},
                 {"link_rtt_ms", options_.link_rtt_ms},
                 {"site_options", options_.site_arguments},
                 {"sample_ms", *options_.sample_ms}}}};
    if (!result_.events.empty()) {
      report_["sizes"].update(Json{{"time_scale", result_.time_scale}, {"all_at_once", options_.is_all_at_once}});
    }
  }

  void add_costs() {
    const auto divide_by_work = [this](const char* name) { return report_[name].get<double>() / sequential_s_; };
    report_.update(Json{{"task_time_ratio", divide_by_work("worker_busy_s")},
                        {"daemon_cpu_ratio", divide_by_work("daemon_cpu_s")},
                        {"sent_bytes_per_useful_s", divide_by_work("sent_bytes")}});
    for (const char* state : kCpuStateNames) {
      report_["counted_cores_s"][state] = round_figure(sum_window(state));
    }
  }

  /// Returns `field` for each site, times `factor`. `combine` merges the processes of a site that was restarted.
  template <class Combine = std::plus<>>
  std::vector<double> list_by_site(double ProcessReport::*field, double factor, Combine combine = {}) const {
    std::map<uint32_t, double> sites;
    for (const ProcessReport& process : cluster_.processes) {
      sites[process.site] = combine(sites[process.site], process.*field * factor);
    }
    std::vector<double> values(sites.size());
    std::ranges::transform(sites, values.begin(), [](const auto& site) { return site.second; });
    return values;
  }

  void add_site_spreads() {
    const double per_second = 1 / result_.makespan_s;
    const std::vector<double> messages = list_by_site(&ProcessReport::message_count, per_second);
    report_["per_site"] = {
        {"task_count", summarize_values(list_by_site(&ProcessReport::task_count, 1))},
        {"daemon_cpu_percent", summarize_values(list_by_site(&ProcessReport::daemon_cpu_s, 100 * per_second))},
        {"peak_resident_mib",
         summarize_values(list_by_site(&ProcessReport::peak_resident_bytes, 1 / kMebibyte, std::ranges::max))},
        {"final_resident_mib",
         summarize_values(list_by_site(&ProcessReport::resident_bytes, 1 / kMebibyte, std::ranges::max))},
        {"messages_per_s", summarize_values(messages)},
        {"sent_bytes_per_s", summarize_values(list_by_site(&ProcessReport::sent_bytes, per_second))},
        {"received_bytes_per_s", summarize_values(list_by_site(&ProcessReport::received_bytes, per_second))}};
    report_["message_max_to_median"] = get_percentile(messages, 100) / get_percentile(messages, 50);
    double ramp_up_s = 0;
    for (const ProcessReport& process : cluster_.processes) {
      ramp_up_s = std::max(ramp_up_s, process.start_s < 0 ? process.second_commit_s : 0);
    }
    report_["ramp_up_s"] = ramp_up_s;
  }

  /// The window's share of the sequential time is its share of the tasks' run time. With more workers than cores, run
  /// times include waits for a core, so it is its share of the tasks.
  double compute_efficiency(Window window) const {
    window.end_s = std::max(window.end_s, window.begin_s + kMinWindowS * std::min(result_.time_scale, 1.0));
    const char* progress = options_.site_count * options_.worker_count > cluster_.usage.core_count
                               ? "committed_frame_count"
                               : "run_time_ns";
    return sequential_s_ * sum_window(progress, window) / sum_window(progress) / sum_window(kOnlineCoreColumn, window);
  }

  void add_storm() {
    Window window{INFINITY, 0};
    std::vector<double> delays_s;
    for (const ProcessReport& process : cluster_.processes) {
      if (process.is_newcomer) {
        window = {std::min(window.begin_s, process.start_s), std::max(window.end_s, process.start_s)};
        // A newcomer with no commit has waited until the end at least.
        delays_s.push_back(std::min(process.first_commit_s, result_.makespan_s) - process.start_s);
      }
    }
    if (has_event(Action::kJoin)) {
      const auto is_unused = [](const ProcessReport& process) {
        return process.is_newcomer && process.task_count == 0;
      };
      report_.update(Json{{"newcomer_count", delays_s.size()},
                          {"unused_newcomer_count", std::ranges::count_if(cluster_.processes, is_unused)},
                          {"first_commit_p95_s", get_percentile(delays_s, 95)},
                          {"first_commit_s", summarize_values(delays_s)},
                          {"storm_window_s", {{"begin", window.begin_s}, {"end", window.end_s}}},
                          {"storm_efficiency", compute_efficiency(window)}});
    }
  }

  void add_drain() {
    Window window{INFINITY, 0};
    std::vector<double> durations_s;
    std::vector<double> worker_stops_s;
    size_t late_count = 0;
    double on_time_mbit = INFINITY;
    Json leaves = Json::array();
    for (const LeaveReport& leave : cluster_.leaves) {
      window = {std::min(window.begin_s, leave.time_s), std::max(window.end_s, leave.time_s + leave.duration_s)};
      durations_s.push_back(leave.duration_s);
      worker_stops_s.push_back(leave.worker_stop_s);
      const double transfer_s = leave.held_bytes * 8e-6 / get_link_mbit();
      late_count += leave.duration_s > 3 + 1.5 * transfer_s;
      if (leave.duration_s > 3) {
        on_time_mbit = std::min(on_time_mbit, 1.5 * leave.held_bytes * 8e-6 / (leave.duration_s - 3));
      }
      leaves.push_back({{"site", leave.site},
                        {"time_s", leave.time_s},
                        {"worker_stop_s", leave.worker_stop_s},
                        {"duration_s", leave.duration_s},
                        {"held_bytes", std::llround(leave.held_bytes)},
                        {"frame_count", std::llround(leave.frame_count)}});
    }
    if (has_event(Action::kLeave)) {
      report_.update(Json{{"leaver_count", leaves.size()},
                          {"late_leave_count", late_count},
                          {"on_time_link_mbit", std::isinf(on_time_mbit) ? Json() : Json(on_time_mbit)},
                          {"leave_p95_s", get_percentile(durations_s, 95)},
                          {"leave_s", summarize_values(durations_s)},
                          {"worker_stop_s", summarize_values(worker_stops_s)},
                          {"drain_window_s", {{"begin", window.begin_s}, {"end", window.end_s}}},
                          {"drain_efficiency", compute_efficiency(window)},
                          {"leaves", leaves}});
    }
  }

  void add_faults() {
    std::map<Action, std::vector<double>> stalls_s;
    Json faults = Json::array();
    for (const Event& event : result_.events) {
      if (event.is_fault() && faults.size() < cluster_.faults.size()) {
        const FaultReport& fault = cluster_.faults[faults.size()];
        stalls_s[event.action].push_back(
            std::max(fault.commit_gap_s, std::isinf(fault.failover_s) ? 0 : fault.failover_s));
        faults.push_back({{"site", event.site},
                          {"time_s", event.time_s},
                          {"action", event.action == Action::kKill ? "kill" : "freeze"},
                          {"failover_s", fault.failover_s},
                          {"commit_gap_s", fault.commit_gap_s}});
      }
    }
    if (has_event(Action::kKill) || has_event(Action::kFreeze) || options_.workload == "crash") {
      const double kill_stall_s = get_percentile(stalls_s[Action::kKill], 100);
      const double freeze_stall_s = get_percentile(stalls_s[Action::kFreeze], 100);
      report_.update(Json{{"fault_count", faults.size()},
                          {"stall_max_s", std::fmax(kill_stall_s, freeze_stall_s)},
                          {"kill_stall_max_s", kill_stall_s},
                          {"freeze_stall_max_s", freeze_stall_s},
                          {"faults", faults}});
    }
  }

  bool has_event(Action action) const { return std::ranges::count(result_.events, action, &Event::action) > 0; }

  void add_coarse_timeline() {
    Json& timeline = report_["coarse_timeline"];
    const double interval_s = result_.makespan_s / kCoarseIntervalCount;
    for (size_t index = 0; index < kCoarseIntervalCount; ++index) {
      const Window window{index * interval_s, (index + 1) * interval_s};
      timeline["end_s"].push_back(round_figure(window.end_s));
      timeline["online_cores"].push_back(round_figure(sum_window(kOnlineCoreColumn, window) / interval_s));
      timeline["busy_workers"].push_back(round_figure(sum_window("run_time_ns", window) / 1e9 / interval_s));
    }
  }

  void add_timeline() {
    Json& timeline = report_["timeline"];
    const double bin_s = scale_.get_bin_s();
    for (size_t index = 0; index < scale_.bin_count; ++index) {
      const auto get_rate = [&](const char* name) { return sum_window(name, scale_.get_bin(index)) / bin_s; };
      timeline["time_s"].push_back(round_figure((index + 0.5) * bin_s));
      timeline["online_sites"].push_back(round_figure(get_rate(kOnlineColumn)));
      timeline["busy_sites"].push_back(round_figure(get_rate("run_time_ns") / 1e9 / options_.worker_count));
      timeline["tasks_per_s"].push_back(std::llround(get_rate("committed_frame_count")));
    }
  }

  const Options& options_;
  const RunResult& result_;
  HostReport cluster_;
  UsageScale scale_;
  UsageColumns totals_;
  double sequential_s_;
  Json report_;
};

std::string format_value(const Json& value) {
  if (value.is_object()) {
    std::vector<std::string> fields;
    for (const auto& field : value.items()) {
      fields.push_back(field.key() + " " + format_value(field.value()));
    }
    return fmt::to_string(fmt::join(fields, ", "));
  }
  if (value.is_number_float()) {
    const double number = value;
    if (!std::isfinite(number)) {
      return "null";
    }
    return std::abs(number) >= 1000 ? fmt::format("{:.0f}", number) : fmt::format("{:.4g}", number);
  }
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace

Json build_report(const Options& options, const RunResult& result, const Workload& workload) {
  return ReportBuilder(options, result).build_report(workload);
}

std::string format_report(const Json& report) {
  std::vector<cli::TableRow> rows;
  for (const auto& figure : report.items()) {
    if (figure.key().ends_with("timeline") || figure.key() == "leaves" || figure.key() == "forecasts" ||
        figure.key() == "time_table") {
      continue;
    }
    if (figure.key() == "per_site" || figure.key() == "counters" || figure.key() == "gauges" ||
        figure.value().is_array()) {
      for (const auto& part : figure.value().items()) {
        rows.push_back({figure.key() + "." + part.key(), format_value(part.value())});
      }
    } else {
      rows.push_back({figure.key(), format_value(figure.value())});
    }
  }
  return cli::format_table(rows) + "\n" + format_time_table(report.at("time_table"));
}

}  // namespace neap::bench
