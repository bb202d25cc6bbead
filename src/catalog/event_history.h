// What one catalog shard remembers for operators: recent events, and how its running programs have progressed.
//
// A program's events are in its own catalog shard. Those of sites are in the first catalog shard, which compares each
// view with the states that it recorded last, so a failover neither repeats nor drops one. Other sites report
// the times of the failures that this shard could not observe (site/failure_reporter.h), and a site that returns
// reports its own leaves (site/leave_reporter.h).
#pragma once

#include <map>

#include "catalog/catalog_protocol.h"
#include "catalog/usage_history.h"
#include "membership/view.h"
#include "platform/event_loop.h"
#include "program/record_journal.h"

namespace neap {

class EventHistory {
 public:
  /// Programs and sites have separate limits, so that a join storm does not displace a failure.
  static constexpr size_t kMaxProgramEventCount = 64;
  static constexpr size_t kMaxSiteEventCount = 4096;
  static constexpr size_t kMaxSampleCount = 32;
  static constexpr ShardId kSiteEventShard = 1;

  struct SiteRecord {
    uint64_t incarnation = 0;
    Address address;
    SiteState state = SiteState::kOffline;
    bool is_quarantined = false;
    std::optional<Suspension> suspension;

    bool operator==(const SiteRecord&) const = default;
  };

  /// Changes with every recovery.
  struct RecoveryRecord {
    uint64_t excluded_site_count = 0;
    uint64_t forced_recovery_count = 0;
    uint64_t reset_view_number = 0;

    bool operator==(const RecoveryRecord&) const = default;
  };

  EventHistory(EventLoop& loop, RecordJournal& journal, const RecordMap& records);

  /// Forgets the program's progress. An end is recorded only once.
  void add_program_event(catalog::EventKind kind, catalog::ProgramStatus status, std::string detail = "");
  void record_progress(const ProgramUid& program, uint64_t run_time_ns, uint64_t completed_units);
  /// Does nothing if `request` has no units. The declaration lasts as long as the program, or the event of its end.
  void declare_units(const catalog::StartProgram& request, const Sha256Digest& module_digest);
  /// A failure of `program` is listed no earlier than this time of its submitter, whatever the shard's clock showed.
  void record_submit_time(const ProgramUid& program, int64_t client_unix_ms);
  /// Keeps the program's events.
  void forget_program(const ProgramUid& program);
  void record_site_changes(const View& view);
  /// Backdates or adds the event of the failure or leave. A repeated `report` changes nothing.
  void correct_site_failure(const catalog::ReportSiteFailure& report);
  void add_usage(const catalog::ReportUsage& report) { usage_.add_report(report); }

  /// `open_programs` are those of the shard that have not ended.
  catalog::History get_history(int64_t since_unix_ms, std::vector<catalog::ProgramStatus> open_programs) const;

 private:
  struct EventLog {
    const char* key_prefix;
    size_t max_event_count;
    std::map<uint64_t, catalog::Event> events;  ///< By sequence number.
  };

  struct Progress {
    std::vector<catalog::ProgressSample> samples;
    catalog::ProgressSample latest;  ///< It is not saved.
  };

  bool has_end_event(const ProgramUid& program) const;
  /// Notes that the run time of `program` is `run_time_ns` now, before `progress_` has that.
  void update_timing(const ProgramUid& program, uint64_t run_time_ns);
  void forget_progress(const ProgramUid& program);
  /// An `event` with no time happens now.
  void add_event(EventLog& log, catalog::Event event);
  void add_site_events(const SiteRecord& previous, const SiteRecord& current);
  void update_site(SiteId site, const SiteRecord& current);
  void record_recovery(const View& view);
  void correct_site_leave(catalog::ReportSiteFailure report);
  int64_t get_event_unix_ms(const catalog::Event& event) const;
  void save_site_event(uint64_t sequence_number);

  EventLoop& loop_;
  RecordJournal& journal_;
  UsageHistory usage_;
  EventLog program_events_{"he", kMaxProgramEventCount};
  EventLog site_events_{"hf", kMaxSiteEventCount};
  std::map<SiteId, SiteRecord> sites_;  ///< The members, and the absent sites that are quarantined.
  std::optional<RecoveryRecord> recovery_;
  std::map<ProgramUid, Progress> progress_;
  std::map<ProgramUid, catalog::UnitDeclaration> unit_declarations_;
  std::map<ProgramUid, catalog::ProgramTiming> timings_;  ///< Each lasts as long as the unit declarations do.
  std::map<ProgramUid, int64_t> submit_times_unix_ms_;    ///< Only those that were far ahead of the shard's clock.
  std::map<uint64_t, uint64_t> join_incarnations_;        ///< By the sequence number of the event.
};

}  // namespace neap
