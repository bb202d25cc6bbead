// What the dashboard and the command line show of the usage history.
#pragma once

#include <neap/history.h>

#include <span>

#include "platform/time_account.h"

namespace neap {

struct CoreSample {
  int64_t unix_ms = 0;
  double busy_core_count = 0;
  double core_count = 0;
};

struct SiteTime {
  std::string address;
  WorkerTime time;  ///< Only `busy_s` and `idle_s` are set.
};

inline constexpr size_t kMaxCoreSampleCount = 720;

/// Returns at most kMaxCoreSampleCount means over equal periods, from `since_unix_ms` or the first that is known, up to
/// those that the sites have not yet reported at `unix_ms`.
std::vector<CoreSample> list_core_samples(const ClusterUsage& usage, int64_t since_unix_ms, int64_t unix_ms);

/// Returns the sites that have worked or are active, by address. A site counts as without frames only in the intervals
/// in which it was online, by `events`, and some site worked.
std::vector<SiteTime> list_site_times(const ClusterUsage& usage, std::span<const ClusterEvent> events,
                                      const ClusterStatus& status, int64_t unix_ms);

WorkerTime sum_site_times(std::span<const SiteTime> sites);

}  // namespace neap
