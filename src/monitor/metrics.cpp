#include "monitor/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace neap {
namespace {

struct SiteMetric {
  const char* counter_name;
  const char* metric_name;
  const char* description;
  double scale = 1;
};

constexpr auto kSiteMetrics = std::to_array<SiteMetric>({
    {"committed_frame_count", "site_committed_frames_total", "Frames committed"},
    {"run_time_ns", "site_run_seconds_total", "Run time of committed frames", 1e-9},
    {"stolen_frame_count", "site_stolen_frames_total", "Ready frames received from other shards"},
    {"migrated_item_count", "site_migrated_items_total", "Items whose ownership arrived"},
    {"sent_batch_bytes", "site_replicated_bytes_total", "Bytes of changes sent to backups"},
    {"sent_catch_up_bytes", "site_catch_up_bytes_total", "Bytes of shard copies sent"},
    {"audited_task_count", "site_audited_tasks_total", "Tasks of other sites that were repeated and compared"},
    {"audit_run_time_ns", "site_audit_seconds_total", "Run time of audits", 1e-9},
    {"audit_sent_bytes", "site_audit_bytes_total", "Bytes sent for audits"},
    {"audit_mismatch_count", "site_audit_mismatches_total", "Audits that gave another result"},
    {"checksum_mismatch_count", "site_checksum_mismatches_total", "Checks that found a damaged value"},
    {"repaired_record_count", "site_repaired_records_total", "Damaged records replaced by an intact copy"},
    {"frame_count", "site_frames", "Frames in the shards of which the site is the primary"},
    {"held_bytes", "site_held_bytes", "Bytes of replicas and recent task outputs, which a leave must move"},
});

std::string format_label(std::string_view name, std::string_view value) {
  // The round trip replaces invalid UTF-8, for which Prometheus would refuse the whole scrape.
  const std::string text = Json::parse(format_json(value));
  return fmt::format("{}=\"{}\"", name, absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

/// Groups samples by metric, as the format requires.
class MetricSet {
 public:
  void add_sample(const std::string& name, std::string_view description, double value, std::string_view labels = {}) {
    std::string& text = families_[name];
    if (text.empty()) {
      text = fmt::format("# HELP neap_{0} {1}\n# TYPE neap_{0} {2}\n", name, description,
                         name.ends_with("_total") ? "counter" : "gauge");
    }
    text += fmt::format("neap_{}{} {}\n", name, labels.empty() ? "" : fmt::format("{{{}}}", labels), value);
  }

  std::string format_text() const {
    std::string text;
    for (const auto& [name, family] : families_) {
      text += family;
    }
    return text;
  }

 private:
  std::map<std::string, std::string> families_;
};

void add_program_samples(MetricSet& metrics, const ProgramProgress& progress) {
  const ProgramInfo& program = progress.program;
  const std::string labels = format_label("id", program.id) + ',' + format_label("name", program.name);
  metrics.add_sample("program_tasks_total", "Tasks of the current attempt", program.task_count, labels);
  metrics.add_sample("program_run_seconds_total", "Run time of its tasks", program.run_time_ns / 1e9, labels);
  metrics.add_sample("program_queue_seconds_total", "Time from its submission to its first task",
                     progress.queue_ms / 1e3, labels);
  metrics.add_sample("program_stall_seconds_total", "Ended periods without a task, after the first",
                     progress.stall_ms / 1e3, labels);
  if (progress.start_unix_ms != 0) {
    metrics.add_sample("program_start_timestamp_seconds", "Start of its first task", progress.start_unix_ms / 1e3,
                       labels);
  }
  metrics.add_sample("program_late", "1 if the deadline is missed or is expected to be", progress.is_late, labels);
  metrics.add_sample("program_stalled", "1 if the program makes no progress", progress.outlook == Outlook::kStalled,
                     labels);
  metrics.add_sample("program_rollbacks_total", "Returns to a checkpoint or to the start", program.rollback_count,
                     labels);
  if (program.checkpoint_unix_ms != 0) {
    metrics.add_sample("program_checkpoint_timestamp_seconds", "Last checkpoint", program.checkpoint_unix_ms / 1e3,
                       labels);
  }
  if (program.total_units != 0) {
    metrics.add_sample("program_progress_ratio", "Completed fraction, as the program reports it",
                       static_cast<double>(program.completed_units) / program.total_units, labels);
  }
  if (program.deadline_unix_ms != 0) {
    metrics.add_sample("program_deadline_timestamp_seconds", "Deadline", program.deadline_unix_ms / 1e3, labels);
  }
  if (progress.expected_finish_unix_ms != 0) {
    metrics.add_sample("program_expected_finish_timestamp_seconds", "Expected finish",
                       progress.expected_finish_unix_ms / 1e3, labels);
  }
}

void add_worker_samples(MetricSet& metrics, const SiteStatus& site, const std::string& site_label) {
  const WorkerTime time = get_worker_time(site);
  metrics.add_sample("site_busy_seconds_total", "Time of workers with a task or a parallel loop", time.busy_s,
                     site_label);
  // A parallel loop turns idle time into busy time when its task ends, so these can fall and are no counters.
  for (size_t cause = 0; cause < kIdleCauses.size(); ++cause) {
    metrics.add_sample("site_idle_seconds", "Time of workers without a task since the site started, by cause",
                       time.idle_s[cause], site_label + ',' + format_label("cause", kIdleCauses[cause].name));
  }
}

}  // namespace

std::string format_metrics(const StatusReport& report) {
  const ClusterStatus& status = report.status;
  MetricSet metrics;
  metrics.add_sample("has_quorum", "1 if the voters confirmed this status", status.has_quorum);
  metrics.add_sample("shards", "Shards of the cluster", status.shard_count);
  metrics.add_sample("under_replicated_shards", "0 when any one site may die", status.under_replicated_shard_count);
  metrics.add_sample("unavailable_shards", "Shards that cannot acknowledge a write", status.unavailable_shard_count);
  metrics.add_sample("cores", "Workers of active sites", count_cores(status));
  metrics.add_sample("busy_cores", "Workers that have a task", count_busy_cores(status));
  for (const auto& [state, count] : count_sites_by_state(status)) {
    metrics.add_sample("sites", "Sites by state", count, format_label("state", get_state_name(state)));
  }
  for (const SiteStatus& site : status.sites) {
    const std::string label = format_label("site", site.address);
    metrics.add_sample("site_quarantined", "1 if the site runs no tasks because of wrong results", site.is_quarantined,
                       label);
    metrics.add_sample("site_suspended", "1 if the site runs no tasks because it has failed or delayed them",
                       site.suspension_period_s > 0, label);
    metrics.add_sample("site_wrong_results", "Wrong results that audits have found since the last readmission",
                       site.wrong_result_count, label);
    if (!site.counters.empty()) {
      add_worker_samples(metrics, site, label);
    }
    for (const SiteMetric& metric : kSiteMetrics) {
      if (const auto counter = site.counters.find(metric.counter_name); counter != site.counters.end()) {
        metrics.add_sample(metric.metric_name, metric.description, counter->second * metric.scale, label);
      }
    }
  }
  for (const ProgramProgress& progress : report.programs) {
    if (!progress.program.has_ended()) {
      add_program_samples(metrics, progress);
    }
  }
  metrics.add_sample("failed_programs", "Failures of programs in the last 24 hours, also repeated and corrected ones",
                     std::ranges::count_if(report.events, [](const ClusterEvent& event) {
                       return event.kind == ClusterEvent::Kind::kProgramEnded && event.program &&
                              event.program->state == ProgramInfo::State::kFailed;
                     }));
  return metrics.format_text();
}

}  // namespace neap
