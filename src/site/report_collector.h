// Gathers a report from many sites over Service::kStatus.
//
// A Query names the sites for which its receiver is responsible. The receiver divides them among up to kFanOut of them,
// with half of its own timeout, and returns one Response when all have answered or the timeout passes. After two
// thirds of the timeout, it divides the sites below its silent children once more.
#pragma once

#include <set>

#include "execution/engine_counters.h"
#include "membership/messenger.h"
#include "membership/site_failure.h"
#include "platform/event_loop.h"
#include "platform/memory_usage.h"
#include "replication/replication_counters.h"

namespace neap {

struct SiteReport {
  ProcessId process;
  EngineCounters engine;
  ReplicationCounters replication;
  MemoryUsage memory;
  uint64_t full_successor_count = 0;  ///< The full sites for which the leave of this site waits.
  std::map<std::string, uint64_t> trace_totals;
  std::vector<SiteFailure> unsaved_failures;  ///< See FailureReporter.
  std::set<SiteId> relayed_peers;             ///< The sites to which this one has no direct link.
  bool is_disk_stalled = false;
  std::set<ShardId> shards_awaiting_result_copies;
};

using SiteReports = std::map<SiteId, SiteReport>;

class ReportCollector {
 public:
  /// Two levels reach 1,056 other sites.
  static constexpr size_t kFanOut = 32;

  using ReportSource = std::function<SiteReport()>;
  using ResultHandler = absl::AnyInvocable<void(SiteReports)>;

  ReportCollector(EventLoop& loop, Messenger& messenger, ReportSource get_local_report);

  /// Calls `on_result` within `timeout`, never inside this call, with the reports of the local site and of those
  /// `other_sites` that answered. The first kFanOut of them are asked directly.
  void collect_reports(const std::vector<SiteId>& other_sites, Duration timeout, ResultHandler on_result);

 private:
  struct Collection {
    explicit Collection(EventLoop& loop) : timer(loop), retry_timer(loop) {}

    Timer timer;
    Timer retry_timer;
    std::map<SiteId, std::vector<SiteId>> awaited_children;  ///< With their descendants.
    SiteReports reports;
    ResultHandler on_result;
  };

  void query_sites(uint64_t id, const std::vector<SiteId>& sites, Duration timeout);
  void query_missing_descendants(uint64_t id, Duration timeout);
  void handle_message(const ProcessId& sender, const Message& message);
  void finish_collection(uint64_t id);

  EventLoop& loop_;
  Messenger& messenger_;
  ReportSource get_local_report_;
  std::map<uint64_t, Collection> collections_;  ///< Bounded, since each site starts one at a time.
};

}  // namespace neap
