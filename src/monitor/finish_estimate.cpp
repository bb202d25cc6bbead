#include "monitor/finish_estimate.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>

#include "monitor/round_sharing.h"

namespace neap {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::infinity();
/// The cost of a unit is measured over this fraction of the run time so far.
constexpr double kCostWindowFraction = 0.5;
/// The use of cores is measured over this fraction of the time that the samples cover.
constexpr double kUseWindowFraction = 0.2;
constexpr double kMinUseWindowMs = 30'000;
constexpr double kMaxUseWindowMs = 600'000;
constexpr double kUseWindowMsPerSite = 30;  // Three intervals of a shard's progress reports.
/// As in execution/attempt_link.cpp, shards report progress at this fraction of a program's age, up to this interval.
constexpr int64_t kReportAgeDivisor = 8;
constexpr int64_t kMaxReportIntervalMs = 3000;
/// The first part of a young program's samples is left out, because it was still spreading over the sites.
constexpr double kMaxSampledFraction = 0.7;
/// The remaining time is uncertain by this fraction once kSettledFraction of the work is done, and by more before.
constexpr double kSettledUncertainty = 0.05;
constexpr double kSettledFraction = 0.2;
constexpr double kMaxUncertainty = 0.5;
/// The peers' cost has at most the weight of this fraction of a program's own units.
constexpr double kMaxPeerFraction = 0.1;
/// Below this use of the pool, programs are limited by their own parallelism, and gain nothing from free cores.
constexpr double kBusyPoolFraction = 0.6;
/// An end that is predicted 25% early after a quarter of the run time has this multiple of the predicted rest.
constexpr double kMaxCostFactor = 1.5;
/// The last tasks of a program take time that its remaining units do not show.
constexpr double kMaxTailMs = 3000;
/// Among programs with one deadline, one may get up to this multiple of its predicted share.
constexpr double kMaxShareFactor = 2;

struct RemainingWork {
  double run_time_ms = kUnknown;
  double uncertainty = 0;
};

struct CompletedWork {
  double run_time_ns = 0;
  double unit_count = 0;
};

/// Returns the totals by `unit_type_id`, without the programs that ended before all open ones were submitted.
std::map<uint32_t, CompletedWork> sum_completed_work(std::span<const OpenProgram> programs,
                                                     std::span<const ProgramInfo> ended_programs) {
  std::map<uint32_t, CompletedWork> totals;
  const auto add_program = [&](const ProgramInfo& program) {
    totals[program.unit_type_id].run_time_ns += program.run_time_ns;
    totals[program.unit_type_id].unit_count += program.completed_units;
  };
  int64_t first_submit_unix_ms = INT64_MAX;
  for (const OpenProgram& open : programs) {
    add_program(open.program);
    first_submit_unix_ms = std::min(first_submit_unix_ms, open.program.submit_unix_ms);
  }
  for (const ProgramInfo& program : ended_programs) {
    if (program.end_unix_ms > first_submit_unix_ms) {
      add_program(program);
    }
  }
  return totals;
}

/// Returns the part of the peers' work that counts as a measurement of `program`. `total` includes its own.
CompletedWork weigh_peer_work(const ProgramInfo& program, const CompletedWork& total) {
  const double unit_count = total.unit_count - program.completed_units;
  if (program.unit_type_id == 0 || unit_count <= 0) {
    return {};
  }
  const double weight = std::min(1.0, kMaxPeerFraction * program.total_units / unit_count);
  return {weight * (total.run_time_ns - program.run_time_ns), weight * unit_count};
}

RemainingWork estimate_remaining_work(const OpenProgram& open, const CompletedWork& peers) {
  const ProgramInfo& program = open.program;
  if (program.completed_units + peers.unit_count == 0 || program.run_time_ns + peers.run_time_ns == 0) {
    return {};
  }
  ProgressSample start;
  for (const ProgressSample& sample : open.samples) {
    if (sample.run_time_ns <= (1 - kCostWindowFraction) * program.run_time_ns &&
        sample.completed_units < program.completed_units) {
      start = sample;
    }
  }
  const double remaining_ms = (program.run_time_ns - start.run_time_ns + peers.run_time_ns) / 1e6 *
                              (program.total_units - program.completed_units) /
                              (program.completed_units - start.completed_units + peers.unit_count);
  const double done_fraction = (program.run_time_ns + peers.run_time_ns) / (program.run_time_ns + remaining_ms * 1e6);
  return {remaining_ms, kSettledUncertainty * std::max(1.0, kSettledFraction / done_fraction)};
}

double get_sampled_ms(const OpenProgram& open) { return open.samples.empty() ? 0 : open.samples.front().age_ms; }

double select_use_window_ms(const OpenProgram& open, const PoolLoad& pool) {
  const double window_ms =
      std::max(std::clamp(kUseWindowFraction * get_sampled_ms(open), kMinUseWindowMs, kMaxUseWindowMs),
               kUseWindowMsPerSite * pool.site_count);
  return std::min(window_ms, std::max<double>(kMaxSampledFraction * get_sampled_ms(open), kMaxReportIntervalMs));
}

/// Returns the samples with the ages at which their totals were true, which is half a report interval before they were
/// taken. The time for which the next report may still be pending is removed, because it is not known to be idle.
std::vector<ProgressSample> remove_report_delay(const OpenProgram& open) {
  std::vector<ProgressSample> samples = open.samples;
  const auto get_interval_ms = [&](const ProgressSample& sample) {
    return std::min((open.samples.front().age_ms - sample.age_ms) / kReportAgeDivisor, kMaxReportIntervalMs);
  };
  for (ProgressSample& sample : samples) {
    const ProgressSample& last = open.samples.back();
    sample.age_ms +=
        (get_interval_ms(sample) - get_interval_ms(last)) / 2 - std::min(last.age_ms, get_interval_ms(last));
  }
  return samples;
}

double measure_core_count(const OpenProgram& open, double window_ms) {
  const std::vector<ProgressSample> samples = remove_report_delay(open);
  const auto first =
      std::ranges::find_if(samples, [&](const ProgressSample& sample) { return sample.age_ms < window_ms; });
  if (first == samples.end()) {
    return 0;
  }
  double run_time_ms = (samples.back().run_time_ns - first->run_time_ns) / 1e6;
  if (first == samples.begin()) {
    return run_time_ms / std::max<int64_t>(first->age_ms, 1);
  }
  const ProgressSample& earlier = first[-1];
  run_time_ms +=
      (first->run_time_ns - earlier.run_time_ns) / 1e6 * (window_ms - first->age_ms) / (earlier.age_ms - first->age_ms);
  return run_time_ms / window_ms;
}

struct SimulatedProgram {
  size_t index = 0;
  int64_t deadline_unix_ms = 0;
  double core_count = 0;
  double run_time_ms = 0;     ///< That remains.
  double base_weight = 1e-6;  ///< Divides free cores among programs that have none.

  double get_remaining_ms() const { return run_time_ms <= 0 ? 0 : run_time_ms / core_count; }
};

/// Adds `core_count` to the programs with the earliest deadline, in proportion to what they have.
void distribute_cores(std::span<SimulatedProgram> programs, double core_count) {
  const auto get_weight = [&](const SimulatedProgram& program) {
    return program.deadline_unix_ms == programs.front().deadline_unix_ms ? program.core_count + program.base_weight : 0;
  };
  double total_weight = 0;
  for (const SimulatedProgram& program : programs) {
    total_weight += get_weight(program);
  }
  for (SimulatedProgram& program : programs) {
    program.core_count += core_count * get_weight(program) / total_weight;
  }
}

/// Returns the runs of programs with one deadline.
std::vector<std::span<SimulatedProgram>> group_by_deadline(std::span<SimulatedProgram> programs) {
  std::vector<std::span<SimulatedProgram>> groups;
  for (auto first = programs.begin(); first != programs.end(); first = groups.back().end()) {
    groups.emplace_back(first, std::find_if(first, programs.end(), [&](const SimulatedProgram& other) {
                          return other.deadline_unix_ms != first->deadline_unix_ms;
                        }));
  }
  return groups;
}

double sum_cores(std::span<const SimulatedProgram> programs) {
  return std::transform_reduce(programs.begin(), programs.end(), 0.0, std::plus(),
                               std::mem_fn(&SimulatedProgram::core_count));
}

/// Divides the cores of `group` as over all the time in which its programs have samples, because their shares
/// fluctuate more than their total.
void average_shares(std::span<SimulatedProgram> group, std::span<const OpenProgram> programs) {
  double window_ms = kUnknown;
  for (const SimulatedProgram& program : group) {
    window_ms = std::min(window_ms, get_sampled_ms(programs[program.index]));
  }
  const double recent_core_count = sum_cores(group);
  if (window_ms <= kMinUseWindowMs) {
    return;
  }
  for (SimulatedProgram& program : group) {
    program.core_count = program.core_count > 0 ? measure_core_count(programs[program.index], window_ms) : 0;
  }
  for (const double factor = recent_core_count / std::max(sum_cores(group), 1e-9); SimulatedProgram & program : group) {
    program.core_count *= factor;
  }
}

/// Reduces the total of `group` to `core_count`. Returns the total.
double limit_cores(std::span<SimulatedProgram> group, double core_count) {
  const double demand = sum_cores(group);
  for (SimulatedProgram& program : group) {
    program.core_count *= demand > core_count ? core_count / demand : 1;
  }
  return std::min(demand, core_count);
}

/// Redivides the cores of the programs of `group` that have declared their rounds.
void share_by_rounds(std::span<SimulatedProgram> group, std::span<const OpenProgram> programs,
                     std::span<const RemainingWork> work) {
  std::vector<SimulatedProgram*> selected;
  std::vector<SharingProgram> sharing;
  SimulatedProgram total{.base_weight = 0};
  for (SimulatedProgram& program : group) {
    const OpenProgram& open = programs[program.index];
    if (const double run_time_ms = work[program.index].run_time_ms;
        !open.round_counts.empty() && run_time_ms > 0 && run_time_ms != kUnknown) {
      selected.push_back(&program);
      sharing.push_back({RoundProfile(open.round_counts), 1.0 * open.program.completed_units / open.program.total_units,
                         run_time_ms});
      total.core_count += program.core_count;
      total.base_weight += program.base_weight;
    }
  }
  for (auto program = selected.begin(); const double share : compute_equivalent_shares(sharing)) {
    (*program)->core_count = share * total.core_count;
    (*program++)->base_weight = share * total.base_weight;
  }
}

/// Returns the time until each program ends.
std::vector<double> simulate_pool(std::vector<SimulatedProgram> programs, bool is_pool_busy) {
  std::vector<double> remaining_ms(programs.size(), kUnknown);
  for (double time_ms = 0; !programs.empty();) {
    const auto next = std::ranges::min_element(programs, {}, &SimulatedProgram::get_remaining_ms);
    const SimulatedProgram ended = *next;
    if (ended.get_remaining_ms() == kUnknown) {
      break;
    }
    programs.erase(next);
    time_ms += ended.get_remaining_ms();
    remaining_ms[ended.index] = time_ms;
    for (SimulatedProgram& program : programs) {
      program.run_time_ms -= program.core_count * ended.get_remaining_ms();
    }
    distribute_cores(programs, is_pool_busy ? ended.core_count : 0);
  }
  return remaining_ms;
}

double compute_latest_ms(double remaining_ms) { return kMaxCostFactor * remaining_ms + kMaxTailMs; }

/// Widens the range of a verified program, since it ends with the run that has fewer cores.
void widen_verified_range(const ProgramInfo& program, const PoolLoad& pool, FinishEstimate& estimate) {
  if (program.verification_run_count >= 2 && program.total_units > program.completed_units &&
      pool.min_half_core_count > 0) {
    const double run_unit_count = 1.0 * program.total_units / program.verification_run_count;
    // The two runs have done their work in proportion to their cores.
    const double slower_share = std::min(pool.min_half_core_count / pool.core_count, 0.5);
    const double remaining_unit_count = program.total_units - program.completed_units;
    const double done_unit_count = std::max(2 * run_unit_count - remaining_unit_count, 0.0);
    const double slower_fraction =
        std::min((run_unit_count - slower_share * done_unit_count) / remaining_unit_count, 1.0);
    estimate.latest_remaining_ms *= std::max(slower_fraction * estimate.core_count / pool.min_half_core_count, 1.0);
  }
}

/// Widens the ranges of programs that compete for cores. Their shares are hard to predict, but the end of the last one
/// does not depend on the shares, and none is faster than with all the cores of `group`.
void widen_shared_ranges(std::span<const SimulatedProgram> group, std::span<const RemainingWork> work,
                         std::span<FinishEstimate> estimates) {
  double group_end_ms = 0;
  for (const SimulatedProgram& program : group) {
    const FinishEstimate& estimate = estimates[program.index];
    for (const double end_ms : {estimate.expected_remaining_ms, estimate.max_remaining_ms}) {
      group_end_ms = end_ms == kUnknown ? group_end_ms : std::max(group_end_ms, end_ms);
    }
  }
  const double core_count = sum_cores(group);
  for (const SimulatedProgram& program : group) {
    FinishEstimate& estimate = estimates[program.index];
    const auto [run_time_ms, uncertainty] = work[program.index];
    const double alone_ms = core_count > 0 ? run_time_ms / (1 + uncertainty) / core_count : 0;
    estimate.earliest_remaining_ms =
        std::min(estimate.earliest_remaining_ms, std::max(alone_ms, estimate.min_remaining_ms / kMaxShareFactor));
    estimate.latest_remaining_ms = std::max(estimate.latest_remaining_ms, compute_latest_ms(group_end_ms));
  }
}

/// Widens the ranges for the programs with earlier deadlines. A program that has cores beside them may still lose all
/// to them, and one that has few may gain theirs and the idle ones, whatever the pool's use is now.
void widen_for_predecessors(std::span<const std::span<SimulatedProgram>> groups, std::span<const RemainingWork> work,
                            double idle_core_count, std::span<FinishEstimate> estimates) {
  double min_run_time_ms = 0;
  double max_run_time_ms = 0;
  double core_count = 0;
  for (const std::span<SimulatedProgram> group : groups) {
    const double predecessor_core_count = core_count;
    const double predecessor_run_time_ms = min_run_time_ms;
    core_count += sum_cores(group);
    for (const SimulatedProgram& program : group) {
      if (const auto [run_time_ms, uncertainty] = work[program.index]; run_time_ms != kUnknown) {
        min_run_time_ms += run_time_ms / (1 + uncertainty);
        max_run_time_ms += run_time_ms * (1 + std::min(uncertainty, kMaxUncertainty));
      }
    }
    for (const SimulatedProgram& program : group) {
      const auto [run_time_ms, uncertainty] = work[program.index];
      if (predecessor_core_count == 0 || run_time_ms == kUnknown) {
        continue;
      }
      FinishEstimate& estimate = estimates[program.index];
      estimate.earliest_remaining_ms =
          std::min(estimate.earliest_remaining_ms,
                   (predecessor_run_time_ms + run_time_ms / (1 + uncertainty)) / (core_count + idle_core_count));
      // With many idle cores, the predecessors have no use for those of this program.
      if (core_count >= idle_core_count / 2) {
        estimate.latest_remaining_ms =
            std::max(estimate.latest_remaining_ms, compute_latest_ms(max_run_time_ms / core_count));
      }
    }
  }
}

}  // namespace

std::vector<FinishEstimate> estimate_finishes(std::span<const OpenProgram> programs,
                                              std::span<const ProgramInfo> ended_programs, const PoolLoad& pool) {
  const std::map<uint32_t, CompletedWork> totals = sum_completed_work(programs, ended_programs);
  std::vector<SimulatedProgram> simulated;
  std::vector<RemainingWork> work;
  bool has_recent_end = false;
  for (const OpenProgram& open : programs) {
    const double window_ms = select_use_window_ms(open, pool);
    simulated.push_back({simulated.size(), open.program.deadline_unix_ms, measure_core_count(open, window_ms)});
    work.push_back(estimate_remaining_work(open, weigh_peer_work(open.program, totals.at(open.program.unit_type_id))));
    has_recent_end |= pool.last_end_age_ms - kMaxReportIntervalMs < window_ms;
  }
  double used_core_count = 0;
  for (const std::span<SimulatedProgram> group : group_by_deadline(simulated)) {
    average_shares(group, programs);
    // The windows may cover sites that have left since.
    used_core_count += limit_cores(group, std::max(pool.core_count - used_core_count, 0.0));
  }
  // They may also cover a program that has ended, whose cores the others have taken since.
  if (has_recent_end && pool.busy_core_count > used_core_count) {
    distribute_cores(simulated, pool.busy_core_count - used_core_count);
    used_core_count = pool.busy_core_count;
  }
  const bool is_pool_busy = used_core_count >= kBusyPoolFraction * pool.core_count;
  const std::vector<SimulatedProgram> measured = simulated;
  if (is_pool_busy) {
    for (const std::span<SimulatedProgram> group : group_by_deadline(simulated)) {
      share_by_rounds(group, programs, work);
    }
  }
  const auto simulate_case = [&](const auto& get_run_time_ms) {
    for (SimulatedProgram& program : simulated) {
      program.run_time_ms = get_run_time_ms(work[program.index]);
    }
    return simulate_pool(simulated, is_pool_busy);
  };
  const std::vector<double> min_ms = simulate_case(
      [](RemainingWork rest) { return rest.run_time_ms == kUnknown ? 0 : rest.run_time_ms / (1 + rest.uncertainty); });
  const std::vector<double> expected_ms = simulate_case([](RemainingWork rest) { return rest.run_time_ms; });
  const std::vector<double> max_ms = simulate_case([](RemainingWork rest) {
    return rest.uncertainty > kMaxUncertainty ? kUnknown : rest.run_time_ms * (1 + rest.uncertainty);
  });
  std::vector<FinishEstimate> estimates(programs.size());
  for (size_t index = 0; index < programs.size(); ++index) {
    estimates[index] = {min_ms[index] == kUnknown ? 0 : min_ms[index], expected_ms[index], max_ms[index],
                        measured[index].core_count};
    estimates[index].earliest_remaining_ms = estimates[index].min_remaining_ms;
    estimates[index].latest_remaining_ms = compute_latest_ms(max_ms[index]);
    if (const auto [run_time_ms, uncertainty] = work[index]; run_time_ms != kUnknown) {
      estimates[index].min_run_time_ms = run_time_ms / (1 + uncertainty) / kMaxCostFactor;
    }
  }
  widen_for_predecessors(group_by_deadline(simulated), work, std::max(pool.core_count - used_core_count, 0.0),
                         estimates);
  for (const std::span<SimulatedProgram> group : group_by_deadline(simulated)) {
    if (is_pool_busy && group.size() > 1) {
      widen_shared_ranges(group, work, estimates);
    }
  }
  for (size_t index = 0; index < programs.size(); ++index) {
    widen_verified_range(programs[index].program, pool, estimates[index]);
  }
  return estimates;
}

}  // namespace neap
