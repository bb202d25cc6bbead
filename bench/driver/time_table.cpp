#include "driver/time_table.h"

#include <fmt/format.h>

#include <utility>

#include "driver/statistics.h"
#include "platform/time_account.h"

namespace neap::bench {
namespace {

using cli::Json;

/// A site has finished after the last bin in which its tasks took this fraction of their time in its busiest bin.
constexpr double kMinComputingFraction = 0.125;
constexpr size_t kLastSiteCount = 5;
constexpr size_t kTailSenderCount = 3;
constexpr size_t kActivityIntervalCount = 60;
/// A last site is judged from the time when half had finished, and over at least this fraction of the makespan.
constexpr double kMinJudgedFraction = 0.05;
constexpr double kMaxSlowMachineSpeed = 0.85;
constexpr double kMinBusySiteShare = 0.7;

/// The kinds of bytes, and their counters. All but the first are counted before packing.
constexpr auto kByteCounters = std::to_array<std::pair<const char*, const char*>>({
    {"sent", "network_sent_bytes"},
    {"channels", "sent_channel_bytes"},
    {"log", "sent_log_bytes"},
    {"background", "sent_background_bytes"},
    {"flushes", "flushed_bytes"},
    {"checkpoints", "sent_checkpoint_bytes"},
    {"catch_up", "sent_catch_up_bytes"},
    {"audits", "audit_sent_bytes"},
    {"written_checkpoints", "written_checkpoint_bytes"},
    {"spilled", "spilled_bytes"},
});

double round_share(double share) { return std::round(share * 1e4) / 1e4; }

/// Returns {0, 0} if there is no such event.
Window find_event_window(const std::vector<Event>& events, Action action) {
  std::optional<Window> window;
  for (const Event& event : events) {
    if (event.action == action) {
      window = Window{window ? window->begin_s : event.time_s, event.time_s};
    }
  }
  return window.value_or(Window{});
}

Json summarize_phase(const Phase& phase) {
  std::vector<double> times_s(phase.end_times_s.size());
  std::ranges::transform(phase.end_times_s, times_s.begin(), [](const auto& end) { return round_figure(end.first); });
  return {{"count", times_s.size()},
          {"half_s", get_percentile(times_s, 50)},
          {"p90_s", get_percentile(times_s, 90)},
          {"last_s", get_percentile(times_s, 100)},
          {"last", std::ranges::max(phase.end_times_s).second}};
}

class TimeTableBuilder {
 public:
  explicit TimeTableBuilder(const TimeTableInput& input)
      : input_(input),
        scale_(input.scale),
        totals_(sum_usage(input.hosts)),
        whole_run_{0, scale_.makespan_s},
        work_s_(input.sequential_s * input.execution_count) {
    for (const HostUsage& host : input.hosts) {
      for (const SiteUsage& usage : host.sites) {
        sites_.push_back({&host, &usage, find_finish_s(usage)});
      }
    }
    std::ranges::stable_sort(sites_, std::greater(), &Site::finish_s);
  }

  Json build_table(const Json& counters) const {
    Json phases = summarize_phases();
    const Json site_phase = phases.value("sites_finished", Json::object());
    const double half_s = site_phase.value("half_s", scale_.makespan_s);
    const Window tail{site_phase.value("p90_s", scale_.makespan_s), scale_.makespan_s};
    uint32_t spare_core_count = 0;
    for (const HostUsage& host : input_.hosts) {
      spare_core_count += host.spare_core_count;
    }
    return {{"makespan_s", scale_.makespan_s},
            {"sequential_cpu_s", input_.sequential_s},
            {"execution_count", input_.execution_count},
            {"limit_s", find_limit_s(work_s_)},
            {"one_execution_limit_s", find_limit_s(input_.sequential_s)},
            {"makespan_to_limit", scale_.makespan_s / find_limit_s(work_s_)},
            {"long_tail_s", std::max(0.0, round_figure(tail.end_s - tail.begin_s))},
            {"spare_core_count", spare_core_count},
            {"link_mbit", input_.link_mbit},
            {"phases", std::move(phases)},
            {"periods", summarize_periods(tail)},
            {"per_sequential_s", summarize_costs()},
            {"bytes", list_bytes(counters)},
            {"last_sites", describe_last_sites(half_s)},
            {"tail_senders", list_senders(tail)},
            {"sites", list_sites()}};
  }

 private:
  struct Site {
    const HostUsage* host;
    const SiteUsage* usage;
    double finish_s;  ///< 0 if it ran no task.

    bool has_stayed_and_computed() const { return usage->stays && finish_s > 0; }
  };

  double sum_total(const std::string& name, Window window) const { return scale_.sum_window(totals_, name, window); }

  double find_finish_s(const SiteUsage& usage) const {
    const auto column = std::ranges::find(usage.columns, "run_time_ns", &UsageColumn::name);
    if (column == usage.columns.end()) {
      return 0;
    }
    const std::vector<float>& times_ns = column->increases;
    const double min_ns = kMinComputingFraction * std::ranges::max(times_ns);
    const auto last = std::find_if(times_ns.rbegin(), times_ns.rend(), [&](float ns) { return ns >= min_ns; });
    return static_cast<double>(times_ns.rend() - last) * scale_.get_bin_s();
  }

  /// Returns when the cores online add up to `work_s`. After the run, they stay as they were at its end.
  double find_limit_s(double work_s) const {
    for (size_t index = 0; work_s > 0; ++index) {
      const double core_s = sum_total(kOnlineCoreColumn, scale_.get_bin(index));
      if (core_s >= work_s || index + 1 == scale_.bin_count) {
        return (static_cast<double>(index) + work_s / core_s) * scale_.get_bin_s();
      }
      work_s -= core_s;
    }
    return NAN;
  }

  Json summarize_phases() const {
    Phase site_phase{"sites_finished"};
    for (const Site& site : sites_) {
      if (site.has_stayed_and_computed()) {
        site_phase.end_times_s.emplace_back(site.finish_s, fmt::format("site {}", site.usage->site));
      }
    }
    std::vector<Phase> phases = input_.phases;
    phases.push_back(std::move(site_phase));
    Json summaries = Json::object();
    for (const Phase& phase : phases) {
      if (!phase.end_times_s.empty()) {
        summaries[phase.name] = summarize_phase(phase);
      }
    }
    return summaries;
  }

  Json summarize_periods(Window tail) const {
    Json periods = {{"up_to_90", summarize_period({0, tail.begin_s})}};
    const Window storm = find_event_window(input_.events, Action::kJoin);
    const Window drain = find_event_window(input_.events, Action::kLeave);
    double begin_s = 0;
    const auto add_period = [&](const char* name, double end_s) {
      end_s = std::min(end_s, tail.begin_s);
      if (end_s > begin_s && (begin_s > 0 || end_s < tail.begin_s)) {
        periods[name] = summarize_period({std::exchange(begin_s, end_s), end_s});
      }
    };
    add_period("storm", storm.end_s);
    add_period("steady", drain.end_s > 0 ? drain.begin_s : INFINITY);
    add_period("drain", drain.end_s);
    add_period("after_drain", INFINITY);
    if (tail.end_s - tail.begin_s > scale_.get_bin_s() / 2) {
      periods["tail"] = summarize_period(tail);
    }
    periods["whole_run"] = summarize_period(whole_run_);
    return periods;
  }

  double compute_other_cpu_s(Window window) const {
    double other_s = -sum_total(kWorkerCpuColumn, window) - sum_total("daemon_cpu_ns", window) / 1e9;
    for (const char* state : {"user", "nice", "system", "irq", "softirq"}) {
      other_s += sum_total(state, window);
    }
    return std::max(0.0, other_s);
  }

  double compute_link_share(const UsageColumns& columns, Window window, double online_s) const {
    return round_share(scale_.sum_window(columns, "network_sent_bytes", window) * 8e-6 / input_.link_mbit / online_s);
  }

  Json summarize_period(Window window) const {
    const double core_s = sum_total(kOnlineCoreColumn, window);
    const double worker_share = sum_total(kWorkerCpuColumn, window) / core_s;
    // The sequential work is spread over the run as the workers' CPU time is.
    const double work_share = work_s_ == 0 ? 0 : worker_share * work_s_ / sum_total(kWorkerCpuColumn, whole_run_);
    const double daemon_share = sum_total("daemon_cpu_ns", window) / 1e9 / core_s;
    const double other_share = compute_other_cpu_s(window) / core_s;
    const double stolen_share = sum_total("steal", window) / core_s;
    const double duration_s = window.end_s - window.begin_s;
    double busiest_link_share = 0;
    for (const Site& site : sites_) {
      busiest_link_share = std::max(busiest_link_share, compute_link_share(site.usage->columns, window, duration_s));
    }
    return {{"begin_s", round_figure(window.begin_s)},
            {"end_s", round_figure(window.end_s)},
            {"online_core_s", round_figure(core_s)},
            {"cores",
             {{"sequential_work", round_share(work_share)},
              {"further_worker_time", round_share(worker_share - work_share)},
              {"daemons", round_share(daemon_share)},
              {"other_kernel_time", round_share(other_share)},
              {"hypervisor", round_share(stolen_share)},
              {"idle", round_share(std::max(0.0, 1 - worker_share - daemon_share - other_share - stolen_share))}}},
            {"workers", summarize_workers(totals_, window)},
            {"devices",
             {{"links", compute_link_share(totals_, window, sum_total(kOnlineColumn, window))},
              {"busiest_link", busiest_link_share},
              {"disks", round_share(sum_total(kDiskBusyColumn, window) / duration_s / input_.hosts.size())}}}};
  }

  WorkerTime sum_worker_time(const UsageColumns& columns, Window window) const {
    return compute_worker_time([&](const std::string& name) { return scale_.sum_window(columns, name, window); });
  }

  Json summarize_workers(const UsageColumns& columns, Window window) const {
    const WorkerTime time = sum_worker_time(columns, window);
    const double online_s = scale_.sum_window(columns, kOnlineColumn, window) * scale_.worker_count;
    Json shares = {{"tasks", round_share(time.task_s / online_s)}, {"checks", round_share(time.check_s / online_s)}};
    for (size_t cause = 0; cause < kIdleCauses.size(); ++cause) {
      shares[kIdleCauses[cause].name] = round_share(time.idle_s[cause] / online_s);
    }
    shares["remainder"] = round_share(1 - (time.task_s + time.check_s + time.sum_idle_s()) / online_s);
    return shares;
  }

  Json summarize_costs() const {
    const auto divide_total = [this](const char* name, double unit = 1) {
      return sum_total(name, whole_run_) / unit / work_s_;
    };
    return {{"worker_cpu_s", divide_total(kWorkerCpuColumn)},
            {"daemon_cpu_s", divide_total("daemon_cpu_ns", 1e9)},
            {"other_kernel_s", compute_other_cpu_s(whole_run_) / work_s_},
            {"task_s", divide_total("run_time_ns", 1e9)},
            {"parallel_helper_s", divide_total("parallel_helper_time_ns", 1e9)},
            {"task_count", divide_total("committed_frame_count")},
            {"message_count", divide_total("network_sent_message_count")},
            {"sent_bytes", divide_total("network_sent_bytes")}};
  }

  Json list_bytes(const Json& counters) const {
    Json bytes;
    for (const auto& [kind, counter_name] : kByteCounters) {
      bytes[kind] = counters.value(counter_name, uint64_t{0});
    }
    bytes["written_to_disks"] = std::llround(sum_total(kDiskWriteColumn, whole_run_));
    return bytes;
  }

  Json describe_last_sites(double half_s) const {
    Json descriptions = Json::array();
    for (const Site& site : sites_) {
      if (site.has_stayed_and_computed() && descriptions.size() < kLastSiteCount) {
        const double begin_s = std::clamp(site.finish_s - kMinJudgedFraction * scale_.makespan_s, 0.0, half_s);
        descriptions.push_back(describe_site(site, {begin_s, site.finish_s}));
      }
    }
    return descriptions;
  }

  Json describe_site(const Site& site, Window window) const {
    const UsageColumns& columns = site.usage->columns;
    const Json workers = summarize_workers(columns, window);
    const double duration_s = window.end_s - window.begin_s;
    const double stolen_share = scale_.sum_window(site.host->columns, "steal", window) / duration_s /
                                (site.host->core_count + site.host->spare_core_count);
    const bool has_crashed = std::ranges::any_of(input_.events, [&](const Event& event) {
      return event.site == site.usage->site && event.is_fault() && event.time_s < window.end_s &&
             event.make_return().time_s > window.begin_s;
    });
    std::string reason = fmt::format("waiting: {}", sum_worker_time(columns, window).get_main_idle_cause().description);
    if (has_crashed || site.usage->has_faulty_workers) {
      reason = "a fault";
    } else if (workers["tasks"].get<double>() + workers["checks"].get<double>() >= kMinBusySiteShare) {
      reason = site.host->relative_speed * (1 - stolen_share) < kMaxSlowMachineSpeed ? "a slower machine" : "more work";
    }
    return {{"site", site.usage->site},
            {"host", site.host->host_index},
            {"begin_s", round_figure(window.begin_s)},
            {"finish_s", round_figure(site.finish_s)},
            {"reason", reason},
            {"relative_speed", round_figure(site.host->relative_speed)},
            {"hypervisor", round_share(stolen_share)},
            {"daemon_cores", round_share(scale_.sum_window(columns, "daemon_cpu_ns", window) / 1e9 / duration_s)},
            {"link", compute_link_share(columns, window, duration_s)},
            {"workers", workers}};
  }

  Json list_senders(Window window) const {
    std::vector<std::pair<int64_t, uint32_t>> senders;
    senders.reserve(sites_.size());
    for (const Site& site : sites_) {
      senders.emplace_back(std::llround(scale_.sum_window(site.usage->columns, "network_sent_bytes", window)),
                           site.usage->site);
    }
    std::ranges::sort(senders, std::greater());
    Json entries = Json::array();
    for (const auto& [sent_bytes, site] : senders) {
      if (sent_bytes > 0 && entries.size() < kTailSenderCount) {
        entries.push_back({{"site", site}, {"sent_bytes", sent_bytes}});
      }
    }
    return entries;
  }

  Json list_sites() const {
    const double interval_s = scale_.makespan_s / kActivityIntervalCount;
    Json entries = Json::array();
    for (const Site& site : sites_) {
      std::vector<int64_t> busy_percents(kActivityIntervalCount);
      for (size_t index = 0; index < busy_percents.size(); ++index) {
        const double task_ns =
            scale_.sum_window(site.usage->columns, "run_time_ns", {index * interval_s, (index + 1) * interval_s});
        busy_percents[index] = std::llround(100 * task_ns / 1e9 / interval_s / scale_.worker_count);
      }
      entries.push_back({{"site", site.usage->site},
                         {"host", site.host->host_index},
                         {"stays", site.usage->stays},
                         {"finish_s", round_figure(site.finish_s)},
                         {"relative_speed", round_figure(site.host->relative_speed)},
                         {"busy_percent", busy_percents}});
    }
    return entries;
  }

  const TimeTableInput& input_;
  UsageScale scale_;
  UsageColumns totals_;
  Window whole_run_;
  double work_s_;
  std::vector<Site> sites_;  ///< The last to finish first.
};

}  // namespace

Json build_time_table(const TimeTableInput& input, const Json& counters) {
  return TimeTableBuilder(input).build_table(counters);
}

}  // namespace neap::bench
