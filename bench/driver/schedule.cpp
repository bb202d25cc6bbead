#include "driver/schedule.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neap::bench {
namespace {

constexpr uint32_t kFullSiteCount = 420;
constexpr uint32_t kFullInitialSiteCount = 20;
constexpr uint32_t kFullLeaverCount = 200;
/// The smallest cluster that survives a crash.
constexpr uint32_t kMinSiteCount = 3;
constexpr double kMinDefaultTimeScale = 0.05;
// These are not scaled: a shorter outage would end before the cluster has recovered by itself, and hide the stall.
constexpr double kRestartDelayS = 3;
constexpr double kFreezeDurationS = 6;
constexpr double kMinRecoveryS = 2;
constexpr double kPowerCutDurationS = 8;
/// The share of a full drain's core time that the work fills, since the servers would take long for any remainder.
constexpr double kFullDrainLoad = 0.6;
/// An announced drain begins this much later, since a real schedule is known hours ahead.
constexpr double kLeaveNoticeS = 120;

ChurnProfile get_churn_profile(const std::string& workload) {
  if (workload == "join-storm") {
    return {.storm = Window{10, 100}, .duration_s = 120};
  }
  if (workload == "drain") {
    return {.drain = Window{15, 315}, .duration_s = 330};
  }
  if (workload == "crash") {
    return {.crash_interval_s = 10, .duration_s = 50};
  }
  if (workload == "night") {
    return {.storm = Window{2, 92},
            .drain = Window{130, 220},
            .crash_interval_s = 30,
            .duration_s = 270,
            .max_time_scale = INFINITY};
  }
  return {.duration_s = workload == "idle" || workload == "sealed-input" ? 20.0 : 5.0};
}

double get_elapsed_fraction(const std::optional<Window>& window, double time_s) {
  if (!window || time_s >= window->end_s) {
    return 1;
  }
  return time_s <= window->begin_s ? 0 : (time_s - window->begin_s) / (window->end_s - window->begin_s);
}

void add_transitions(Action action, Window window, const std::vector<uint32_t>& sites, std::mt19937_64& generator,
                     std::vector<Event>& events) {
  for (const uint32_t site : sites) {
    events.push_back({std::lerp(window.begin_s, window.end_s, generator() * 0x1p-64), site, action});
  }
}

/// Returns each site's window from its join to its leave.
std::vector<Window> list_lifetimes(uint32_t site_count, const std::vector<Event>& events) {
  std::vector<Window> lifetimes(site_count, {-kMinRecoveryS, INFINITY});
  for (const Event& event : events) {
    if (event.action == Action::kJoin || event.action == Action::kLeave) {
      (event.action == Action::kJoin ? lifetimes[event.site].begin_s : lifetimes[event.site].end_s) = event.time_s;
    }
  }
  return lifetimes;
}

}  // namespace

Event Event::make_return() const {
  return action == Action::kKill ? Event{time_s + kRestartDelayS, site, Action::kRestart}
                                 : Event{time_s + kFreezeDurationS, site, Action::kResume};
}

Schedule::Schedule(const Options& options)
    : options_(options), profile_(get_churn_profile(options.workload)), initial_site_count_(options.site_count) {
  if (!options.has_churn) {
    profile_ = {.duration_s = profile_.duration_s};
  }
  profile_.crash_interval_s = options.crash_interval_s.value_or(profile_.crash_interval_s);
  if (profile_.storm) {
    initial_site_count_ = std::max(kMinSiteCount, options.site_count * kFullInitialSiteCount / kFullSiteCount);
  }
  if (profile_.drain) {
    leaver_count_ = options.server_count > 0 ? options.site_count - options.server_count
                                             : options.site_count * kFullLeaverCount / kFullSiteCount;
  }
  if (profile_.drain && !profile_.storm && options.announces_leaves) {
    profile_.drain = {profile_.drain->begin_s + kLeaveNoticeS, profile_.drain->end_s + kLeaveNoticeS};
    profile_.duration_s += kLeaveNoticeS;
  }
  const bool has_one_window = profile_.storm.has_value() != profile_.drain.has_value();
  for (std::optional<Window>* window : {&profile_.storm, &profile_.drain}) {
    if (options.is_all_at_once && *window) {
      const double removed_s = std::exchange((*window)->end_s, (*window)->begin_s) - (*window)->begin_s;
      profile_.duration_s -= has_one_window ? 0.9 * removed_s : 0;
    }
  }
}

double Schedule::get_capacity_s(uint32_t core_count) const {
  constexpr int kSliceCount = 1000;
  const double slice_s = profile_.duration_s / kSliceCount;
  double capacity_s = 0;
  for (int slice = 0; slice < kSliceCount; ++slice) {
    const double time_s = (slice + 0.5) * slice_s;
    const double site_count =
        initial_site_count_ - leaver_count_ * get_elapsed_fraction(profile_.drain, time_s) +
        (options_.site_count - initial_site_count_) * get_elapsed_fraction(profile_.storm, time_s);
    capacity_s += std::min<double>(site_count * options_.worker_count, core_count) * slice_s;
  }
  return capacity_s * (profile_.drain && options_.server_count > 0 ? kFullDrainLoad : 1);
}

double Schedule::get_default_work_s(uint32_t core_count) const {
  double time_scale = 1;
  if (options_.duration_s) {
    time_scale = *options_.duration_s / profile_.duration_s;
  } else if (options_.time_scale) {
    time_scale = *options_.time_scale;
  } else if (profile_.storm || profile_.drain) {
    time_scale = std::clamp(static_cast<double>(options_.site_count) / kFullSiteCount, kMinDefaultTimeScale, 1.0);
  }
  return time_scale * get_capacity_s(core_count);
}

double Schedule::choose_time_scale(double work_s, uint32_t core_count) const {
  return options_.time_scale.value_or(work_s / get_capacity_s(core_count));
}

std::vector<Event> Schedule::generate_events(double time_scale, const std::vector<uint32_t>& preferred_leavers,
                                             const std::vector<uint32_t>& voters) const {
  std::mt19937_64 generator(options_.seed);
  std::vector<Event> events;
  if (profile_.storm) {
    std::vector<uint32_t> joiners(options_.site_count - initial_site_count_);
    std::iota(joiners.begin(), joiners.end(), initial_site_count_);
    add_transitions(Action::kJoin, *profile_.storm, joiners, generator, events);
  }
  if (profile_.drain) {
    // Site 0 leaves only if it is preferred, since a storm joins through it.
    std::vector<uint32_t> leavers(options_.site_count - 1);
    std::iota(leavers.begin(), leavers.end(), 1);
    std::ranges::shuffle(leavers, generator);
    leavers.push_back(0);
    std::stable_partition(leavers.begin(), leavers.end(),
                          [&](uint32_t site) { return std::ranges::count(preferred_leavers, site) > 0; });
    std::erase_if(leavers, [this](uint32_t site) { return site < options_.server_count; });
    leavers.resize(leaver_count_);
    add_transitions(Action::kLeave, *profile_.drain, leavers, generator, events);
  }
  for (Event& event : events) {
    event.time_s *= options_.time_scale.value_or(std::min(time_scale, profile_.max_time_scale));
  }
  if (profile_.crash_interval_s > 0) {
    add_crashes(time_scale, voters, generator, events);
  }
  add_power_cuts(generator, events);
  std::ranges::stable_sort(events, {}, &Event::time_s);
  return events;
}

void Schedule::add_power_cuts(std::mt19937_64& generator, std::vector<Event>& events) const {
  const std::vector<Window> lifetimes = list_lifetimes(options_.site_count, events);
  for (const auto& [time_s, site_count] : options_.power_cuts) {
    std::vector<uint32_t> sites;
    for (uint32_t site = 0; site < options_.site_count; ++site) {
      if (lifetimes[site].begin_s < time_s && time_s < lifetimes[site].end_s) {
        sites.push_back(site);
      }
    }
    std::ranges::shuffle(sites, generator);
    sites.resize(std::min<size_t>(sites.size(), site_count));
    for (const uint32_t site : sites) {
      events.push_back({time_s, site, Action::kKill});
      events.push_back({time_s + kPowerCutDurationS, site, Action::kRestart});
    }
  }
}

void Schedule::add_crashes(double time_scale, const std::vector<uint32_t>& voters, std::mt19937_64& generator,
                           std::vector<Event>& events) const {
  const double interval_s =
      options_.crash_interval_s.value_or(profile_.crash_interval_s * std::min(time_scale, profile_.max_time_scale));
  const std::vector<Window> lifetimes = list_lifetimes(options_.site_count, events);
  // A storm joins through site 0 alone, so it would stop while that site is down.
  std::vector<uint32_t> victims(profile_.storm ? 0 : 1, 0);
  std::ranges::copy_if(voters, std::back_inserter(victims),
                       [&](uint32_t site) { return site != 0 && victims.size() < 3; });
  // Crashes go on for as long as the run lasts.
  double time_s = interval_s;
  for (size_t crash_count = 0; crash_count < options_.max_crash_count; ++crash_count) {
    const bool is_kill = options_.variant == "kill" || (options_.variant != "freeze" && crash_count % 2 == 0);
    Event fault{time_s, 0, is_kill ? Action::kKill : Action::kFreeze};
    const double return_s = fault.make_return().time_s;
    std::vector<uint32_t> candidates;
    for (uint32_t site = profile_.storm ? 1 : 0; site < options_.site_count; ++site) {
      if (lifetimes[site].begin_s + kMinRecoveryS <= time_s && return_s + kMinRecoveryS <= lifetimes[site].end_s) {
        candidates.push_back(site);
      }
    }
    if (crash_count < victims.size() && std::ranges::count(candidates, victims[crash_count]) > 0) {
      candidates = {victims[crash_count]};
    }
    if (!candidates.empty()) {
      fault.site = candidates[generator() % candidates.size()];
      events.insert(events.end(), {fault, fault.make_return()});
    }
    time_s = std::max(time_s + interval_s, return_s + kMinRecoveryS);
  }
}

}  // namespace neap::bench
