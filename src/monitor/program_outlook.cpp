#include "monitor/program_outlook.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "monitor/finish_estimate.h"
#include "monitor/status_report.h"

namespace neap {
namespace {

using Kind = ClusterEvent::Kind;

/// Keeps an extrapolation from tiny progress within the range of a time stamp.
constexpr double kMaxRemainingMs = 1e12;
/// A program is stalled if no task has finished for both this long and this many times its mean task.
constexpr int64_t kMinStallMs = 60'000;
constexpr double kStallTaskCount = 10;
/// A program with less than this fraction of the cores that earlier deadlines use waits for them.
constexpr double kMaxQueuedShare = 0.05;
/// No program waits for cores while the use of the pool is below this fraction, both now and on average.
constexpr double kFullPoolFraction = 0.9;

std::string format_duration(int64_t duration_ms) {
  return absl::FormatDuration(absl::Seconds(std::max<int64_t>((duration_ms + 500) / 1000, 1)));
}

bool misses_deadline(const ProgramInfo& program, int64_t finish_unix_ms) {
  return program.deadline_unix_ms != 0 && finish_unix_ms > program.deadline_unix_ms;
}

ProgramProgress assess_ended_program(const ProgramInfo& program) {
  ProgramProgress progress{
      .program = program, .outlook = Outlook::kSucceeded, .is_late = misses_deadline(program, program.end_unix_ms)};
  if (program.state == ProgramInfo::State::kFailed) {
    progress.outlook = Outlook::kFailed;
    progress.note = program.error;
  } else if (program.state == ProgramInfo::State::kCancelled) {
    progress.outlook = Outlook::kCancelled;
    progress.note = program.attempt_number == 0 ? "its upload did not finish" : "a client cancelled it";
  } else if (progress.is_late) {
    progress.outlook = Outlook::kLate;
    progress.note =
        fmt::format("ended {} after its deadline", format_duration(program.end_unix_ms - program.deadline_unix_ms));
  }
  return progress;
}

std::string describe_restart(const ProgramInfo& program, const std::string& reason) {
  return fmt::format("restarted{}: {}",
                     program.total_units == 0
                         ? ""
                         : fmt::format(" at {}%", std::floor(100.0 * program.completed_units / program.total_units)),
                     reason);
}

int64_t get_last_advance_unix_ms(const OpenProgram& open, int64_t unix_ms) {
  return open.samples.empty() ? open.program.submit_unix_ms : unix_ms - open.samples.back().age_ms;
}

bool exceeds_stall_limit(const ProgramInfo& program, int64_t silence_ms) {
  const double mean_task_ms = program.run_time_ns / 1e6 / std::max<uint64_t>(program.task_count, 1);
  return program.state == ProgramInfo::State::kRunning && silence_ms > kMinStallMs &&
         silence_ms > kStallTaskCount * mean_task_ms;
}

/// A period in which the programs with later deadlines may have had no core.
struct BusyPeriod {
  int64_t start_unix_ms = 0;
  int64_t end_unix_ms = 0;
  int64_t deadline_unix_ms = INT64_MIN;
};

/// Returns the time since which some site has offered cores without a break, or 0 if that precedes `events`.
int64_t find_pool_start_unix_ms(std::span<const ClusterEvent> events, const ClusterStatus& status) {
  std::map<std::string_view, int64_t> last_event_times;
  for (const ClusterEvent& event : events) {
    last_event_times[event.address] = event.unix_ms;
  }
  int64_t start_unix_ms = INT64_MAX;
  for (const SiteStatus& site : status.sites) {
    if (count_cores({.sites = {site}}) > 0) {
      start_unix_ms = std::min(start_unix_ms, last_event_times[site.address]);
    }
  }
  return start_unix_ms;
}

/// The result is in order of the starts.
std::vector<BusyPeriod> list_busy_periods(const ClusterHistory& history, std::span<const FinishEstimate> estimates,
                                          const ClusterStatus& status, int64_t unix_ms) {
  std::vector<BusyPeriod> periods = {{0, std::min(find_pool_start_unix_ms(history.events, status), unix_ms)}};
  const auto add_period = [&](const ProgramInfo& program, int64_t end_unix_ms) {
    if (program.deadline_unix_ms != 0) {
      periods.push_back({program.submit_unix_ms, end_unix_ms, program.deadline_unix_ms});
    }
  };
  for (const ClusterEvent& event : history.events) {
    if (event.program) {
      add_period(*event.program, event.unix_ms);
    }
  }
  for (size_t index = 0; const OpenProgram& open : history.open_programs) {
    add_period(open.program, estimates[index++].core_count > 0 ? unix_ms : get_last_advance_unix_ms(open, unix_ms));
  }
  std::ranges::sort(periods, {}, &BusyPeriod::start_unix_ms);
  return periods;
}

/// Returns whether the program had stalled by the time that its present predecessors took the cores.
bool has_stalled_with_free_cores(const OpenProgram& open, std::span<const BusyPeriod> periods, int64_t unix_ms) {
  const ProgramInfo& program = open.program;
  int64_t free_unix_ms = get_last_advance_unix_ms(open, unix_ms);
  for (const BusyPeriod& period : periods) {
    if (program.deadline_unix_ms == 0 || period.deadline_unix_ms < program.deadline_unix_ms) {
      if (exceeds_stall_limit(program, period.start_unix_ms - free_unix_ms)) {
        return true;
      }
      free_unix_ms = std::max(free_unix_ms, period.end_unix_ms);
    }
  }
  return false;
}

/// The halves of the pool differ by at most one site's cores: see catalog/site_partition.h.
uint64_t count_min_half_cores(const ClusterStatus& status) {
  uint64_t max_count = 0;
  uint64_t divisor = 0;
  for (const SiteStatus& site : status.sites) {
    const uint64_t core_count = count_cores({.sites = {site}});
    max_count = std::max(max_count, core_count);
    divisor = std::gcd(divisor, core_count);
  }
  const uint64_t other_count = count_cores(status) - max_count;
  return other_count == 0 ? max_count : (other_count / divisor + 1) / 2 * divisor;
}

double count_used_cores(const PoolLoad& pool, std::span<const FinishEstimate> estimates) {
  const double mean_core_count = std::transform_reduce(estimates.begin(), estimates.end(), 0.0, std::plus(),
                                                       std::mem_fn(&FinishEstimate::core_count));
  return std::max(pool.busy_core_count, mean_core_count);
}

/// The programs with earlier deadlines than a given one.
struct Predecessors {
  double core_count = 0;
  double min_remaining_ms = 0;  ///< Until the last of them ends.
  const ProgramProgress* last_to_end = nullptr;
  double min_run_time_ms = 0;
};

Predecessors find_predecessors(const ProgramInfo& program, std::span<const ProgramProgress> assessed,
                               std::span<const FinishEstimate> estimates) {
  Predecessors predecessors;
  for (size_t index = 0;
       index < assessed.size() && assessed[index].program.deadline_unix_ms != program.deadline_unix_ms; ++index) {
    predecessors.core_count += estimates[index].core_count;
    predecessors.min_run_time_ms += estimates[index].min_run_time_ms;
    if (estimates[index].core_count > 0 && estimates[index].min_remaining_ms >= predecessors.min_remaining_ms) {
      predecessors.min_remaining_ms = estimates[index].min_remaining_ms;
      predecessors.last_to_end = &assessed[index];
    }
  }
  return predecessors;
}

/// Returns an empty string if the program is not stalled. It waits for `predecessor`, unless that is null.
std::string explain_stall(const OpenProgram& open, const ProgramProgress* predecessor, const ClusterStatus& status,
                          int64_t unix_ms) {
  const ProgramInfo& program = open.program;
  if (!status.has_quorum) {
    return "the voters have no quorum";
  }
  if (program.is_suspended) {
    return "suspended at a checkpoint until the sites have enough memory for it";
  }
  if (count_cores(status) == 0) {
    return "the pool has 0 cores";
  }
  if (predecessor != nullptr) {
    return predecessor->outlook == Outlook::kLate || (predecessor->outlook == Outlook::kStalled && predecessor->is_late)
               ? fmt::format("waits for {}, which is late", predecessor->program.name)
               : "";
  }
  if (const int64_t silence_ms = unix_ms - get_last_advance_unix_ms(open, unix_ms);
      exceeds_stall_limit(program, silence_ms)) {
    return fmt::format("no task has finished for {}; see `neap explain {}`", format_duration(silence_ms), program.id);
  }
  return "";
}

Outlook compare_with_deadline(const ProgramProgress& progress) {
  if (progress.program.total_units == 0 || progress.program.deadline_unix_ms == 0) {
    return Outlook::kRunning;
  }
  if (progress.latest_finish_unix_ms == 0) {
    return Outlook::kTooEarlyToTell;
  }
  return misses_deadline(progress.program, progress.latest_finish_unix_ms) ? Outlook::kAtRisk : Outlook::kOnTrack;
}

ProgramProgress assess_open_program(const OpenProgram& open, const FinishEstimate& estimate,
                                    const Predecessors& predecessors, const PoolLoad& pool, const ClusterStatus& status,
                                    int64_t unix_ms) {
  const auto get_finish_unix_ms = [&](double remaining_ms) {
    return unix_ms + std::llround(std::min(remaining_ms, kMaxRemainingMs));
  };
  const bool is_queued = 2 * predecessors.core_count > pool.core_count &&
                         estimate.core_count < kMaxQueuedShare * predecessors.core_count &&
                         estimate.expected_remaining_ms >= predecessors.min_remaining_ms;
  const ProgramProgress* predecessor = is_queued ? predecessors.last_to_end : nullptr;
  ProgramProgress progress{.program = open.program, .note = explain_stall(open, predecessor, status, unix_ms)};
  const bool is_stalled = !progress.note.empty();
  const int64_t earliest_unix_ms =
      get_finish_unix_ms(std::max(estimate.earliest_remaining_ms, is_queued ? predecessors.min_remaining_ms : 0));
  if ((!is_stalled || (is_queued && status.has_quorum)) && std::isfinite(estimate.max_remaining_ms)) {
    progress.earliest_finish_unix_ms = earliest_unix_ms;
    progress.expected_finish_unix_ms = get_finish_unix_ms(estimate.expected_remaining_ms);
    progress.latest_finish_unix_ms = get_finish_unix_ms(estimate.latest_remaining_ms);
  }
  progress.is_late = misses_deadline(open.program, std::max(earliest_unix_ms, progress.expected_finish_unix_ms));
  // The work with earlier deadlines delays the program only while it leaves no core free.
  const bool has_no_free_core = is_queued && predecessors.core_count >= kFullPoolFraction * pool.core_count;
  if (pool.core_count > 0) {
    progress.min_finish_unix_ms = get_finish_unix_ms(
        (estimate.min_run_time_ms + (has_no_free_core ? predecessors.min_run_time_ms : 0)) / pool.core_count);
  }
  if (is_stalled) {
    progress.outlook = Outlook::kStalled;
  } else if (misses_deadline(open.program, progress.min_finish_unix_ms)) {
    progress.outlook = Outlook::kLate;
    progress.is_late = true;
  } else if (progress.is_late) {
    progress.outlook = Outlook::kAtRisk;
  } else {
    progress.outlook = is_queued ? Outlook::kQueued : compare_with_deadline(progress);
  }
  if (!is_stalled && predecessor != nullptr) {
    progress.note = fmt::format("waits for {}, which has an earlier deadline", predecessor->program.name);
  }
  return progress;
}

bool is_reported_failure(const ProgramInfo& program) {
  return program.state == ProgramInfo::State::kFailed && program.attempt_number == 0;
}

/// Erases each reported failure whose name has been refused or submitted again. `ended` is in order of the ends.
void erase_superseded_failures(std::span<const OpenProgram> open_programs, std::vector<ProgramInfo>& ended) {
  std::map<std::string, std::pair<int64_t, std::string>> last_submissions;
  const auto add_submission = [&](const ProgramInfo& program) {
    // A cancelled program has corrected nothing.
    if (auto& last = last_submissions[program.name];
        program.state != ProgramInfo::State::kCancelled && program.submit_unix_ms >= last.first) {
      last = {program.submit_unix_ms, program.id};
    }
  };
  std::ranges::for_each(ended, add_submission);
  std::ranges::for_each(open_programs, add_submission, &OpenProgram::program);
  std::erase_if(ended, [&](const ProgramInfo& program) {
    return is_reported_failure(program) && last_submissions.at(program.name).second != program.id;
  });
}

void add_timing(const std::map<std::string, ProgramTiming>& timings, int64_t unix_ms, ProgramProgress& progress) {
  const ProgramInfo& program = progress.program;
  const int64_t end_unix_ms = std::max(program.has_ended() ? program.end_unix_ms : unix_ms, program.submit_unix_ms);
  const auto timing = timings.find(program.id);
  if (timing != timings.end()) {
    progress.start_unix_ms = std::clamp(timing->second.start_unix_ms, program.submit_unix_ms, end_unix_ms);
    progress.duration_ms = end_unix_ms - progress.start_unix_ms;
    progress.queue_ms = progress.start_unix_ms - program.submit_unix_ms;
    progress.stall_ms = std::min(timing->second.stall_ms, progress.duration_ms);
  } else if (program.run_time_ns == 0) {  // Otherwise an earlier release ran it, and the start is unknown.
    progress.queue_ms = end_unix_ms - program.submit_unix_ms;
  }
}

/// Leaves one row for a job that failed after its program had succeeded, if the reported error has the program's id.
void erase_superseded_programs(std::vector<ProgramInfo>& ended) {
  std::string reported_errors;
  for (const ProgramInfo& program : ended) {
    if (is_reported_failure(program)) {
      reported_errors += program.error + '\n';
    }
  }
  std::erase_if(ended, [&](const ProgramInfo& program) {
    return program.state == ProgramInfo::State::kSucceeded && reported_errors.find(program.id) != std::string::npos;
  });
}

void add_restart_note(std::span<const ClusterEvent> events, ProgramProgress& progress) {
  for (auto event = events.rbegin(); progress.program.attempt_number > 1 && event != events.rend(); ++event) {
    if (event->kind == Kind::kProgramRestarted && event->program && event->program->id == progress.program.id) {
      progress.note += (progress.note.empty() ? "" : "; ") + describe_restart(*event->program, event->detail);
      return;
    }
  }
}

}  // namespace

std::string_view get_outlook_name(Outlook outlook) {
  constexpr std::array kNames = {"failed", "stalled",           "late",     "at risk", "cancelled", "unavailable",
                                 "queued", "too early to tell", "on track", "running", "succeeded"};
  return kNames.at(static_cast<size_t>(outlook));
}

std::vector<ProgramProgress> assess_programs(ClusterHistory history, const ClusterStatus& status, int64_t unix_ms) {
  std::ranges::sort(history.open_programs, {}, [](const OpenProgram& open) {
    return std::tuple(open.program.deadline_unix_ms == 0, open.program.deadline_unix_ms, open.program.submit_unix_ms);
  });
  PoolLoad pool{static_cast<double>(count_cores(status)), static_cast<double>(count_busy_cores(status)),
                status.sites.size()};
  pool.min_half_core_count = static_cast<double>(count_min_half_cores(status));
  std::vector<ProgramInfo> ended;
  for (const ClusterEvent& event : history.events) {
    if (event.kind == Kind::kProgramEnded && event.program) {
      ended.push_back(*event.program);
      pool.last_end_age_ms = unix_ms - event.unix_ms;
    }
  }
  const std::vector<FinishEstimate> estimates = estimate_finishes(history.open_programs, ended, pool);
  std::vector<ProgramProgress> programs;
  programs.reserve(history.open_programs.size() + ended.size());
  const double used_core_count = count_used_cores(pool, estimates);
  const std::vector<BusyPeriod> busy_periods = list_busy_periods(history, estimates, status, unix_ms);
  for (const OpenProgram& open : history.open_programs) {
    const bool is_full = used_core_count >= kFullPoolFraction * pool.core_count;
    const Predecessors predecessors = is_full && !has_stalled_with_free_cores(open, busy_periods, unix_ms)
                                          ? find_predecessors(open.program, programs, estimates)
                                          : Predecessors{};
    programs.push_back(assess_open_program(open, estimates[programs.size()], predecessors, pool, status, unix_ms));
  }
  erase_superseded_programs(ended);
  erase_superseded_failures(history.open_programs, ended);
  std::transform(ended.rbegin(), ended.rend(), std::back_inserter(programs), assess_ended_program);
  for (ProgramProgress& progress : programs) {
    add_restart_note(history.events, progress);
    add_timing(history.program_timings, unix_ms, progress);
  }
  std::ranges::stable_sort(programs, {}, &ProgramProgress::outlook);
  return programs;
}

void add_unavailable_programs(const std::vector<ProgramProgress>& earlier, std::vector<ProgramProgress>& programs) {
  for (const ProgramProgress& progress : earlier) {
    if (std::ranges::none_of(programs,
                             [&](const ProgramProgress& other) { return other.program.id == progress.program.id; })) {
      programs.push_back(progress.program.has_ended() ? progress
                                                      : ProgramProgress{.program = progress.program,
                                                                        .outlook = Outlook::kUnavailable,
                                                                        .is_late = progress.is_late,
                                                                        .note = "this is its last known state"});
    }
  }
  std::ranges::stable_sort(programs, {}, &ProgramProgress::outlook);
}

std::string format_event(const ClusterEvent& event) {
  const auto format_sentence = [](std::string_view subject, std::string_view verb, std::string_view detail) {
    return fmt::format("{} {}{}{}", subject, verb, detail.empty() ? "" : ": ", detail);
  };
  if (event.kind == Kind::kClusterRecovered) {
    return format_sentence("the cluster", "was recovered", event.detail);
  }
  if (!event.program) {
    constexpr std::array kVerbs = {"joined",          "left",           "crashed or stopped answering",
                                   "was quarantined", "was readmitted", "was suspended"};
    return format_sentence(event.address,
                           kVerbs.at(static_cast<size_t>(event.kind) - static_cast<size_t>(Kind::kSiteJoined)),
                           event.detail);
  }
  const ProgramInfo& program = *event.program;
  if (event.kind == Kind::kProgramRestarted) {
    return format_sentence(program.name, describe_restart(program, event.detail), "");
  }
  const ProgramProgress progress = assess_ended_program(program);
  return format_sentence(program.name,
                         progress.outlook == Outlook::kLate ? "succeeded late" : get_state_name(program.state),
                         progress.note);
}

}  // namespace neap
