#include "monitor/pool_usage.h"

#include <utility>

namespace neap {
namespace {

using Kind = ClusterEvent::Kind;

/// The time in which some site worked, as a function of the wall clock.
class WorkingClock {
 public:
  explicit WorkingClock(const ClusterUsage& usage) : interval_ms_(usage.interval_ms) {
    for (const UsageInterval& interval : usage.intervals) {
      if (interval.busy_core_count > 0) {
        starts_unix_ms_.push_back(interval.start_unix_ms);
      }
    }
  }

  double get_working_s(int64_t unix_ms) const {
    const auto next = std::ranges::upper_bound(starts_unix_ms_, unix_ms);
    if (next == starts_unix_ms_.begin()) {
      return 0;
    }
    return ((next - starts_unix_ms_.begin() - 1) * interval_ms_ + std::min(unix_ms - next[-1], interval_ms_)) / 1e3;
  }

 private:
  int64_t interval_ms_;
  std::vector<int64_t> starts_unix_ms_;
};

struct Presence {
  double online_s = 0;
  std::optional<double> join_s = 0;  ///< Set while the site is online, which it is assumed to be before its events.
  bool has_event = false;
};

/// Returns the working time for which each site with an event was online, up to `end_unix_ms`.
std::map<std::string, double> sum_online_s(std::span<const ClusterEvent> events, const WorkingClock& clock,
                                           int64_t end_unix_ms) {
  std::map<std::string, Presence> presences;
  for (const ClusterEvent& event : events) {
    if (event.kind != Kind::kSiteJoined && event.kind != Kind::kSiteLeft && event.kind != Kind::kSiteFailed) {
      continue;
    }
    Presence& presence = presences[event.address];
    const double time_s = clock.get_working_s(std::min(event.unix_ms, end_unix_ms));
    if (presence.join_s && (presence.has_event || event.kind != Kind::kSiteJoined)) {
      presence.online_s += time_s - *presence.join_s;
    }
    presence.join_s = event.kind == Kind::kSiteJoined ? std::optional(time_s) : std::nullopt;
    presence.has_event = true;
  }
  std::map<std::string, double> totals_s;
  for (const auto& [address, presence] : presences) {
    totals_s[address] = presence.online_s + (presence.join_s ? clock.get_working_s(end_unix_ms) - *presence.join_s : 0);
  }
  return totals_s;
}

}  // namespace

std::vector<CoreSample> list_core_samples(const ClusterUsage& usage, int64_t since_unix_ms, int64_t unix_ms) {
  if (usage.intervals.empty() || usage.interval_ms <= 0) {
    return {};
  }
  const int64_t first_unix_ms = usage.intervals.front().start_unix_ms;
  const int64_t begin_unix_ms =
      first_unix_ms + std::max<int64_t>(since_unix_ms - first_unix_ms, 0) / usage.interval_ms * usage.interval_ms;
  const int64_t interval_count = (unix_ms - usage.report_interval_ms - begin_unix_ms) / usage.interval_ms;
  const int64_t group_size = std::max<int64_t>(interval_count - 1, 0) / int64_t{kMaxCoreSampleCount} + 1;
  const int64_t period_ms = group_size * usage.interval_ms;
  std::vector<CoreSample> samples;
  auto next = usage.intervals.begin();
  uint32_t core_count = 0;
  for (int64_t index = 0; index < interval_count / group_size; ++index) {
    const int64_t period_unix_ms = begin_unix_ms + index * period_ms;
    const int64_t end_unix_ms = period_unix_ms + period_ms;
    CoreSample& sample = samples.emplace_back(CoreSample{period_unix_ms + period_ms / 2});
    int64_t counted_unix_ms = period_unix_ms;
    const auto add_cores_until = [&](int64_t until_unix_ms) {
      sample.core_count +=
          1.0 * core_count * (until_unix_ms - std::exchange(counted_unix_ms, until_unix_ms)) / period_ms;
    };
    for (; next != usage.intervals.end() && next->start_unix_ms < end_unix_ms; ++next) {
      if (next->start_unix_ms >= period_unix_ms) {
        add_cores_until(next->start_unix_ms);
        sample.busy_core_count += next->busy_core_count / group_size;
      }
      core_count = next->core_count;
    }
    add_cores_until(end_unix_ms);
  }
  return samples;
}

std::vector<SiteTime> list_site_times(const ClusterUsage& usage, std::span<const ClusterEvent> events,
                                      const ClusterStatus& status, int64_t unix_ms) {
  const WorkingClock clock(usage);
  // On average, half a report interval of a site's work is still unreported.
  const int64_t end_unix_ms = unix_ms - usage.report_interval_ms / 2;
  std::map<std::string, double> online_s = sum_online_s(events, clock, end_unix_ms);
  std::map<std::string, SiteWork> sites;
  for (const SiteWork& site : usage.sites) {
    sites[site.address] = site;
  }
  for (const SiteStatus& site : status.sites) {
    if (site.state == SiteStatus::State::kActive && site.worker_count > 0 && !usage.sites.empty()) {
      sites.try_emplace(site.address, SiteWork{site.address, site.worker_count});
      online_s.try_emplace(site.address, clock.get_working_s(end_unix_ms));
    }
  }
  std::vector<SiteTime> times;
  for (auto& [address, site] : sites) {
    WorkerTime& time = times.emplace_back(SiteTime{address, {.busy_s = site.busy_s}}).time;
    for (size_t cause = 0; cause < kIdleCauses.size(); ++cause) {
      time.idle_s[cause] = site.wait_s[kIdleCauses[cause].name];
    }
    time.idle_s[kWithoutFramesCause] =
        std::max(0.0, online_s[address] * site.worker_count - time.busy_s - time.sum_idle_s());
  }
  return times;
}

WorkerTime sum_site_times(std::span<const SiteTime> sites) {
  WorkerTime total;
  for (const SiteTime& site : sites) {
    total.busy_s += site.time.busy_s;
    std::ranges::transform(total.idle_s, site.time.idle_s, total.idle_s.begin(), std::plus());
  }
  return total;
}

}  // namespace neap
