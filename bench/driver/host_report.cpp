#include "driver/host_report.h"

#include <algorithm>

#include "driver/worker_fault.h"

namespace neap::bench {
namespace {

constexpr double kMaxBinCount = 500;
/// A site that had been idle for longer when a fault occurred is not stalled by that fault.
constexpr double kMaxIdleS = 2;

/// From a kill or a freeze to the site's return.
struct Outage {
  uint32_t site = 0;
  Window window;
};

std::vector<Outage> list_outages(const std::vector<Event>& events, double makespan_s) {
  std::vector<Outage> outages;
  for (auto event = events.begin(); event != events.end() && event->time_s < makespan_s; ++event) {
    if (event->is_fault()) {
      const auto recovery = std::ranges::find(event + 1, events.end(), event->site, &Event::site);
      outages.push_back({event->site, {event->time_s, recovery->time_s}});
    }
  }
  return outages;
}

/// A gap counts only if a commit ends it, since a site that has finished its work is not stalled.
void add_fault_effects(const CounterSeries& series, Window outage, FaultReport& report) {
  const std::vector<CounterSample>& samples = series.get_samples();
  double last_commit_s = INFINITY;
  for (size_t index = 1; index < samples.size(); ++index) {
    const CounterSample& sample = samples[index];
    if (sample.time_s > outage.begin_s && sample.promotion_count > samples[index - 1].promotion_count) {
      report.failover_s = std::min(report.failover_s, sample.time_s - outage.begin_s);
    }
    if (sample.task_count > samples[index - 1].task_count) {
      if (last_commit_s > outage.begin_s - kMaxIdleS && last_commit_s < outage.end_s) {
        report.commit_gap_s = std::max(report.commit_gap_s, sample.time_s - std::max(last_commit_s, outage.begin_s));
      }
      last_commit_s = sample.time_s;
    }
  }
}

ProcessReport summarize_process(const ProcessHistory& history, const CounterSeries& series, double start_s,
                                double makespan_s) {
  // Tasks run only inside the timed run, so their counts come from whole samples and are exact.
  const auto after_start = std::ranges::upper_bound(series.get_samples(), 0.0, {}, &CounterSample::time_s);
  const auto after_end = std::ranges::upper_bound(series.get_samples(), makespan_s, {}, &CounterSample::time_s);
  const double first_s = after_start == series.get_samples().begin() ? -INFINITY : after_start[-1].time_s;
  const double last_s = after_end == series.get_samples().end() ? INFINITY : after_end->time_s;
  const double initial_task_count = series.get_value(&CounterSample::task_count, first_s);
  return {.site = history.site,
          .is_newcomer = history.is_newcomer,
          .start_s = history.start_s - start_s,
          .end_s = std::min(history.exit_s - start_s, makespan_s),
          .resumption_s = history.resumption_s ? std::optional(*history.resumption_s - start_s) : std::nullopt,
          .first_commit_s = series.find_time_above(&CounterSample::task_count, initial_task_count),
          .second_commit_s = series.find_time_above(&CounterSample::task_count, initial_task_count + 1),
          .task_count = series.get_increase(&CounterSample::task_count, first_s, last_s),
          .busy_s = series.get_increase(&CounterSample::busy_s, first_s, last_s),
          .daemon_cpu_s = series.get_increase(&CounterSample::daemon_cpu_s, 0, makespan_s),
          .message_count = series.get_increase(&CounterSample::message_count, 0, makespan_s),
          .sent_bytes = series.get_increase(&CounterSample::sent_bytes, 0, makespan_s),
          .received_bytes = series.get_increase(&CounterSample::received_bytes, 0, makespan_s),
          .resident_bytes = static_cast<double>(history.resident_bytes),
          .peak_resident_bytes = static_cast<double>(history.peak_resident_bytes)};
}

}  // namespace

UsageScale choose_usage_scale(const Options& options, double makespan_s) {
  return {makespan_s, static_cast<uint32_t>(std::clamp(makespan_s * 1e3 / *options.sample_ms, 1.0, kMaxBinCount)),
          options.worker_count};
}

HostReport build_host_report(const Options& options, const std::vector<ProcessHistory>& histories,
                             const CounterSeries& machine_series, const std::vector<Event>& events, double start_s,
                             double makespan_s) {
  const std::vector<Outage> outages = list_outages(events, makespan_s);
  const uint32_t core_count = options.get_local_core_count();
  const auto usable_core_count = static_cast<uint32_t>(get_usable_cores(options).size());
  HostReport report{.usage = {options.host_index, core_count, std::max(usable_core_count, core_count) - core_count}};
  report.faults.resize(outages.size());
  const UsageScale scale = choose_usage_scale(options, makespan_s);
  for (const ProcessHistory& history : histories) {
    if (!history.error.empty()) {
      report.errors.push_back(history.error);
    }
    // A host learns late that the run has ended, and follows the schedule until then.
    if (history.start_s - start_s >= makespan_s) {
      continue;
    }
    const CounterSeries series(history.counter_file, start_s);
    report.processes.push_back(summarize_process(history, series, start_s, makespan_s));
    const Window lifetime{history.start_s - start_s, history.exit_s - start_s};
    SiteUsage& usage = scale.add_process(history.site, series, lifetime, report.usage);
    usage.has_faulty_workers = get_worker_fault(options, history.site) != WorkerFault::kNone;
    report.counters.add_series(series, lifetime, makespan_s);
    if (const double leave_s = history.leave_s - start_s; leave_s < makespan_s) {
      usage.stays = false;
      report.leaves.push_back({history.site, leave_s, history.last_worker_run_s - history.leave_s,
                               history.exit_s - history.leave_s,
                               series.get_value(&CounterSample::held_bytes, leave_s - *options.sample_ms / 1e3),
                               series.get_value(&CounterSample::frame_count, leave_s - *options.sample_ms / 1e3)});
    }
    for (size_t index = 0; index < outages.size(); ++index) {
      if (outages[index].site != history.site) {
        add_fault_effects(series, outages[index].window, report.faults[index]);
      }
    }
  }
  scale.add_machine(machine_series, report.usage);
  return report;
}

}  // namespace neap::bench
