// The messages of the usage history: see usage_history.h.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "task/item_id.h"

namespace neap::catalog {

/// The size of kIdleCauses in platform/time_account.h, whose order the arrays below have.
inline constexpr size_t kIdleCauseCount = 7;

/// What a site's workers have done since its previous report, in worker-milliseconds.
struct ReportUsage {  // -> Done
  ShardId catalog_shard = kNoShard;
  std::string address;
  uint64_t incarnation = 0;
  uint64_t sequence_number = 0;  ///< From 1. A process has one report in flight.
  uint32_t worker_count = 0;
  uint32_t duration_ms = 0;  ///< The busy time lies within this time before the report.
  uint32_t busy_ms = 0;
  std::array<int32_t, kIdleCauseCount> idle_ms{};  ///< A negative value corrects an earlier report.
};

struct SiteUsage {
  std::string address;
  uint32_t worker_count = 0;
  int64_t busy_ms = 0;
  std::array<int64_t, kIdleCauseCount> idle_ms{};
};

struct UsageInterval {
  int64_t start_unix_ms = 0;
  uint32_t core_count = 0;  ///< It holds until the next interval that is listed.
  int64_t busy_ms = 0;
};

struct Usage {
  int64_t interval_ms = 0;
  int64_t report_interval_ms = 0;
  std::vector<UsageInterval> intervals;  ///< In time order.
  std::vector<SiteUsage> sites;
};

struct ProgramTiming {
  int64_t start_unix_ms = 0;  ///< Of its first task.
  int64_t stall_ms = 0;       ///< The later time in which it had no task.
};

}  // namespace neap::catalog
