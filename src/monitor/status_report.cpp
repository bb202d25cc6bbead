#include "monitor/status_report.h"

#include <absl/time/clock.h>

#include <algorithm>
#include <span>

namespace neap {
namespace {

constexpr std::chrono::milliseconds kProgramListTimeout = std::chrono::seconds(3);
constexpr size_t kMaxEndedProgramCount = 5;
/// Keeps an extrapolation from tiny progress within the range of a time stamp.
constexpr double kMaxRemainingMs = 1e12;

uint64_t count_site_cores(const SiteStatus& site) {
  return site.state == SiteStatus::State::kActive && !site.is_quarantined ? site.worker_count : 0;
}

std::optional<double> estimate_remaining_run_time_ms(const ProgramInfo& program) {
  if (program.has_ended() || program.completed_units == 0) {
    return std::nullopt;
  }
  return program.run_time_ns / 1e6 * (program.total_units - program.completed_units) / program.completed_units;
}

}  // namespace

StatusReader::StatusReader(const ConnectOptions& options)
    : status_client_(Client::connect(options)),
      program_client_(
          Client::connect({options.addresses, options.key_file, std::min(options.timeout, kProgramListTimeout)})) {}

StatusReport StatusReader::read_report() {
  StatusReport report{.status = status_client_.get_status()};
  report.unix_ms = absl::ToUnixMillis(absl::Now());
  try {
    if (report.status.has_quorum) {
      report.programs = estimate_progress(program_client_.list_programs(), report.status, report.unix_ms);
    }
  } catch (const ClientError&) {
    report.programs.reset();
  }
  return report;
}

uint64_t get_counter(const SiteStatus& site, const std::string& name) {
  const auto counter = site.counters.find(name);
  return counter == site.counters.end() ? 0 : counter->second;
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

std::vector<ProgramProgress> estimate_progress(std::vector<ProgramInfo> programs, const ClusterStatus& status,
                                               int64_t unix_ms) {
  std::ranges::sort(programs, {}, [](const ProgramInfo& program) {
    return std::tuple(program.has_ended(), -program.end_unix_ms, program.deadline_unix_ms == 0,
                      program.deadline_unix_ms, program.submit_unix_ms);
  });
  const size_t open_count = programs.size() - std::ranges::count_if(programs, &ProgramInfo::has_ended);
  programs.resize(std::min(programs.size(), open_count + kMaxEndedProgramCount));

  // The busy cores are one sample, which may fall between two rounds of a program. Its mean use is the lower bound.
  double mean_core_count = 0;
  for (const ProgramInfo& program : std::span(programs).first(open_count)) {
    mean_core_count += program.run_time_ns / 1e6 / std::max<int64_t>(unix_ms - program.submit_unix_ms, 1);
  }
  const double core_count = std::clamp<double>(mean_core_count, count_busy_cores(status), count_cores(status));

  std::vector<ProgramProgress> result;
  for (const ProgramInfo& program : programs) {
    ProgramProgress& progress = result.emplace_back(ProgramProgress{program});
    if (const std::optional<double> run_time_ms = estimate_remaining_run_time_ms(program);
        run_time_ms && core_count > 0) {
      // Earlier deadlines run first, and programs with the same one share the cores equally.
      double queued_run_time_ms = 0;
      for (const ProgramInfo& other : programs) {
        const double other_run_time_ms = estimate_remaining_run_time_ms(other).value_or(0);
        if (other.deadline_unix_ms == program.deadline_unix_ms) {
          queued_run_time_ms += std::min(other_run_time_ms, *run_time_ms);
        } else if (&other < &program) {
          queued_run_time_ms += other_run_time_ms;
        }
      }
      progress.expected_finish_unix_ms =
          unix_ms + std::llround(std::min(queued_run_time_ms / core_count, kMaxRemainingMs));
    }
    const int64_t finish_unix_ms =
        program.has_ended() ? program.end_unix_ms : std::max(unix_ms, progress.expected_finish_unix_ms);
    progress.is_late = program.deadline_unix_ms != 0 && finish_unix_ms > program.deadline_unix_ms;
  }
  return result;
}

Json describe_program(const ProgramInfo& program) {
  return {{"id", program.id},
          {"name", program.name},
          {"state", get_state_name(program.state)},
          {"error", program.error},
          {"attempt_number", program.attempt_number},
          {"deadline_unix_ms", program.deadline_unix_ms},
          {"submit_unix_ms", program.submit_unix_ms},
          {"end_unix_ms", program.end_unix_ms},
          {"task_count", program.task_count},
          {"run_time_ns", program.run_time_ns},
          {"completed_units", program.completed_units},
          {"total_units", program.total_units},
          {"shard_count", program.shard_count}};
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
          {"hot_items", hot_items},
          {"sites", sites}};
}

std::string format_json(const Json& object) {
  return object.dump(/*indent=*/-1, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace);
}

}  // namespace neap
