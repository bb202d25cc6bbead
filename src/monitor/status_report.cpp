#include "monitor/status_report.h"

#include <absl/time/clock.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

namespace neap {
namespace {

constexpr std::chrono::milliseconds kProgramListTimeout = std::chrono::seconds(3);

uint64_t count_site_cores(const SiteStatus& site) {
  return site.state == SiteStatus::State::kActive && !site.is_quarantined && site.suspension_period_s == 0
             ? site.worker_count
             : 0;
}

void add_missing_events(std::span<const ClusterEvent> earlier_events, std::vector<ClusterEvent>& events) {
  const auto get_key = [](const ClusterEvent& event) {
    return std::tuple(event.unix_ms, event.kind, event.program ? event.program->id : event.address);
  };
  std::set<decltype(get_key(ClusterEvent{}))> keys;
  std::ranges::transform(events, std::inserter(keys, keys.end()), get_key);
  std::ranges::copy_if(earlier_events, std::back_inserter(events),
                       [&](const ClusterEvent& event) { return !keys.contains(get_key(event)); });
  std::ranges::stable_sort(events, {}, &ClusterEvent::unix_ms);
}

/// Adds the failures that the history cannot record until an outage ends. `events` are in order of time.
void add_unsaved_failures(const ClusterStatus& status, std::vector<ClusterEvent>& events) {
  std::map<std::string, ClusterEvent::Kind> last_kinds;
  for (const ClusterEvent& event : events) {
    last_kinds[event.address] = event.kind;
  }
  for (const SiteStatus& site : status.sites) {
    if (site.failure_unix_ms != 0 && last_kinds[site.address] != ClusterEvent::Kind::kSiteFailed) {
      events.push_back({ClusterEvent::Kind::kSiteFailed, site.failure_unix_ms, site.address});
    }
  }
  std::ranges::stable_sort(events, {}, &ClusterEvent::unix_ms);
}

double round_to_thousandths(double value) { return std::round(value * 1e3) / 1e3; }

Json describe_worker_time(const WorkerTime& time) {
  Json idle_s;
  for (size_t cause = 0; cause < kIdleCauses.size(); ++cause) {
    idle_s[kIdleCauses[cause].name] = round_to_thousandths(time.idle_s[cause]);
  }
  return {{"busy_s", round_to_thousandths(time.busy_s)}, {"idle_s", std::move(idle_s)}};
}

Json describe_usage(const StatusReport& report) {
  Json samples = Json::array();
  for (const CoreSample& sample : report.core_samples) {
    samples.push_back({{"unix_ms", sample.unix_ms},
                       {"busy_core_count", round_to_thousandths(sample.busy_core_count)},
                       {"core_count", round_to_thousandths(sample.core_count)}});
  }
  Json sites = Json::array();
  for (const SiteTime& site : report.site_times) {
    sites.emplace_back(Json{{"address", site.address}}).update(describe_worker_time(site.time));
  }
  return {{"history", std::move(samples)},
          {"pool_time", describe_worker_time(sum_site_times(report.site_times))},
          {"site_times", std::move(sites)}};
}

}  // namespace

StatusReader::StatusReader(const ConnectOptions& options)
    : status_client_(Client::connect(options)),
      program_client_(
          Client::connect({options.addresses, options.key_file, std::min(options.timeout, kProgramListTimeout)})) {}

StatusReport StatusReader::read_report(std::chrono::hours history_duration) {
  StatusReport report{.status = status_client_.get_status()};
  ClusterHistory history;
  try {
    history = program_client_.get_history(std::chrono::system_clock::now() - history_duration);
  } catch (const ClientError&) {
    history.is_complete = false;
  }
  report.unix_ms = absl::ToUnixMillis(absl::Now());
  if (!history.is_complete) {
    add_missing_events(last_events_, history.events);
  }
  last_events_ = history.events;
  report.programs = assess_programs(history, report.status, report.unix_ms);
  report.events = std::move(history.events);
  add_unsaved_failures(report.status, report.events);
  if (history.is_complete || !history.usage.intervals.empty()) {
    last_usage_ = std::move(history.usage);
  }
  report.core_samples = list_core_samples(
      last_usage_, report.unix_ms - std::chrono::milliseconds(history_duration).count(), report.unix_ms);
  report.site_times = list_site_times(last_usage_, report.events, report.status, report.unix_ms);
  report.is_history_complete = history.is_complete;
  if (!history.is_complete) {
    add_unavailable_programs(last_programs_, report.programs);
  }
  last_programs_ = report.programs;
  return report;
}

uint64_t get_counter(const SiteStatus& site, const std::string& name) {
  const auto counter = site.counters.find(name);
  return counter == site.counters.end() ? 0 : counter->second;
}

WorkerTime get_worker_time(const SiteStatus& site) {
  return compute_worker_time([&site](const std::string& name) { return static_cast<double>(get_counter(site, name)); });
}

uint64_t count_cores(const ClusterStatus& status) {
  uint64_t count = 0;
  for (const SiteStatus& site : status.sites) {
    count += count_site_cores(site);
  }
  return count;
}

uint64_t count_busy_cores(const SiteStatus& site) {
  return std::min(get_counter(site, "running_task_count"), count_site_cores(site));
}

uint64_t count_busy_cores(const ClusterStatus& status) {
  uint64_t count = 0;
  for (const SiteStatus& site : status.sites) {
    count += count_busy_cores(site);
  }
  return count;
}

std::map<SiteStatus::State, size_t> count_sites_by_state(const ClusterStatus& status) {
  using enum SiteStatus::State;
  std::map<SiteStatus::State, size_t> counts;
  for (const SiteStatus::State state : {kActive, kJoining, kLeaving, kSuspect, kOffline}) {
    counts[state] = std::ranges::count(status.sites, state, &SiteStatus::state);
  }
  return counts;
}

std::vector<std::string> list_cluster_warnings(const ClusterStatus& status) {
  const auto count = std::ranges::count_if(status.sites, [](const SiteStatus& site) {
    return site.is_always_on && site.state == SiteStatus::State::kActive;
  });
  if (count >= 3) {
    return {};
  }
  return {
      fmt::format("{}, so results may be unavailable while the other machines are off. Run 3 sites with --always-on.",
                  count < 2 ? "No always-on sites hold the data" : "Only 2 always-on sites are active")};
}

Json describe_program(const ProgramInfo& program) {
  return {{"id", program.id},
          {"name", program.name},
          {"state", get_state_name(program.state)},
          {"error", program.error},
          {"attempt_number", program.attempt_number},
          {"checkpoint_unix_ms", program.checkpoint_unix_ms},
          {"checkpoint_task_count", program.checkpoint_task_count},
          {"rollback_count", program.rollback_count},
          {"verification_run_count", program.verification_run_count},
          {"is_verified", program.is_verified},
          {"is_suspended", program.is_suspended},
          {"deadline_unix_ms", program.deadline_unix_ms},
          {"submit_unix_ms", program.submit_unix_ms},
          {"end_unix_ms", program.end_unix_ms},
          {"task_count", program.task_count},
          {"run_time_ns", program.run_time_ns},
          {"completed_units", program.completed_units},
          {"total_units", program.total_units},
          {"shard_count", program.shard_count}};
}

Json describe_history(const StatusReport& report) {
  constexpr std::array kKindNames = {"program_ended",   "program_restarted", "site_joined",
                                     "site_left",       "site_failed",       "site_quarantined",
                                     "site_readmitted", "site_suspended",    "cluster_recovered"};
  Json programs = Json::array();
  for (const ProgramProgress& progress : report.programs) {
    programs.emplace_back(describe_program(progress.program))
        .update(Json{{"outlook", get_outlook_name(progress.outlook)},
                     {"note", progress.note},
                     {"earliest_finish_unix_ms", progress.earliest_finish_unix_ms},
                     {"expected_finish_unix_ms", progress.expected_finish_unix_ms},
                     {"latest_finish_unix_ms", progress.latest_finish_unix_ms},
                     {"min_finish_unix_ms", progress.min_finish_unix_ms},
                     {"is_late", progress.is_late},
                     {"start_unix_ms", progress.start_unix_ms},
                     {"duration_ms", progress.duration_ms},
                     {"queue_ms", progress.queue_ms},
                     {"stall_ms", progress.stall_ms}});
  }
  Json events = Json::array();
  for (const ClusterEvent& event : report.events) {
    events.push_back({{"unix_ms", event.unix_ms},
                      {"kind", kKindNames.at(static_cast<size_t>(event.kind))},
                      {"address", event.address},
                      {"program_id", event.program ? event.program->id : ""},
                      {"text", format_event(event)}});
  }
  Json history = {{"unix_ms", report.unix_ms},
                  {"is_history_complete", report.is_history_complete},
                  {"programs", programs},
                  {"events", events}};
  history.update(describe_usage(report));
  return history;
}

Json describe_cluster(const ClusterStatus& status) {
  Json sites = Json::array();
  for (const SiteStatus& site : status.sites) {
    sites.push_back({{"address", site.address},
                     {"state", get_state_name(site.state)},
                     {"zone", site.zone},
                     {"is_always_on", site.is_always_on},
                     {"is_voter", site.is_voter},
                     {"is_quarantined", site.is_quarantined},
                     {"suspension_period_s", site.suspension_period_s},
                     {"suspension_reason", site.suspension_reason},
                     {"wrong_result_count", site.wrong_result_count},
                     {"worker_count", site.worker_count},
                     {"primary_shard_count", site.primary_shard_count},
                     {"backup_shard_count", site.backup_shard_count},
                     {"busy_core_count", count_busy_cores(site)},
                     {"held_bytes", site.counters.empty() ? Json() : Json(get_counter(site, "held_bytes"))},
                     {"counters", site.counters}});
  }
  Json hot_items = Json::array();
  for (const HotItem& item : status.hot_items) {
    hot_items.push_back({{"description", item.description}, {"requests_per_s", item.requests_per_s}});
  }
  return {{"cluster_id", status.cluster_id},
          {"view_number", status.view_number},
          {"has_quorum", status.has_quorum},
          {"shard_count", status.shard_count},
          {"under_replicated_shard_count", status.under_replicated_shard_count},
          {"unavailable_shard_count", status.unavailable_shard_count},
          {"awaited_addresses", status.awaited_addresses},
          {"core_count", count_cores(status)},
          {"busy_core_count", count_busy_cores(status)},
          {"warnings", list_cluster_warnings(status)},
          {"hot_items", hot_items},
          {"sites", sites}};
}

std::string format_json(const Json& object) {
  return object.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace neap
