// How much the pool and each site have worked, for operators (journal/usage-history.md).
//
// 1. A site that has had a task sends ReportUsage, once in each report interval and when it leaves
//    (site/usage_reporter.h). An idle pool sends and writes nothing.
// 2. The shard that has the events of sites adds the report to the site's record of this hour, and its busy time to the
//    pool's records of the intervals that it covers. The site's record identifies the last report, so a repeated one
//    changes nothing.
// 3. The same shard notes the pool's core count in the present interval whenever a view changes it.
#pragma once

#include <map>

#include "catalog/usage_protocol.h"
#include "platform/event_loop.h"
#include "program/record_journal.h"

namespace neap {

/// It grows with the pool, so that the shard receives about ten reports a second at most.
Duration get_usage_report_interval(size_t site_count);

class UsageHistory {
 public:
  static constexpr int64_t kIntervalMs = 10'000;
  /// A day of continuous work, and 39 hours of 420 sites.
  static constexpr size_t kMaxIntervalCount = 8640;
  static constexpr size_t kMaxSiteHourCount = 16384;

  struct SiteHour {
    int64_t start_unix_ms = 0;
    catalog::SiteUsage usage;
    uint64_t last_incarnation = 0;
    uint64_t last_sequence_number = 0;
  };

  UsageHistory(EventLoop& loop, RecordJournal& journal, const RecordMap& records);

  void record_pool_size(size_t site_count, uint32_t core_count);
  void add_report(const catalog::ReportUsage& report);
  /// The sites' totals begin at the full hour before `since_unix_ms`.
  catalog::Usage get_usage(int64_t since_unix_ms) const;

 private:
  /// Creates the interval if it is absent.
  catalog::UsageInterval& get_interval(int64_t unix_ms);
  void save_interval(const catalog::UsageInterval& interval);
  bool has_report(const catalog::ReportUsage& report, int64_t hour_unix_ms) const;
  void erase_oldest_records();

  EventLoop& loop_;
  RecordJournal& journal_;
  size_t site_count_ = 0;
  std::map<int64_t, catalog::UsageInterval> intervals_;             ///< By start.
  std::map<std::pair<int64_t, std::string>, SiteHour> site_hours_;  ///< By start and address.
};

}  // namespace neap
