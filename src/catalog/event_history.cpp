#include "catalog/event_history.h"

#include "base/codec.h"
#include "membership/working_sites.h"
#include "memory/record_key.h"

namespace neap {
namespace {

using catalog::EventKind;

constexpr size_t kKeyPrefixLength = 2;
constexpr const char* kSiteKeyPrefix = "hs";
constexpr const char* kProgressKeyPrefix = "hp";
constexpr const char* kUnitKeyPrefix = "hu";
constexpr const char* kSubmitTimeKeyPrefix = "ht";
constexpr const char* kJoinKeyPrefix = "hj";
constexpr const char* kTimingKeyPrefix = "hw";
constexpr const char* kRecoveryKey = "hr";
constexpr const char* kLostShardsDetail = "shards were lost, so earlier programs and events may be missing";
constexpr const char* kRestartDetail = "its process restarted";
/// The usual delay from a failure to its event, which is not corrected.
constexpr int64_t kMaxDetectionDelayMs = 4000;
constexpr int64_t kMaxClockErrorMs = 60'000;
constexpr int64_t kMinSampleIntervalMs = 1000;
/// Twice the longest interval of a shard's progress reports. A shorter time without one does not show a stall.
constexpr int64_t kMinStallMs = 6000;
/// Samples are further apart than this fraction of the run time, so that the retained ones cover most of it.
constexpr uint64_t kSampleSpacingDivisor = 24;

bool is_running(const EventHistory::SiteRecord& site) {
  return site.state == SiteState::kActive || site.state == SiteState::kLeaving;
}

using NumberedEvent = std::pair<const uint64_t, catalog::Event>;

/// A site's last join, leave or failure up to some time, and its first after it. Either may be null.
struct StateChanges {
  NumberedEvent* previous = nullptr;
  NumberedEvent* next = nullptr;
};

StateChanges find_state_changes(std::map<uint64_t, catalog::Event>& events, const Address& address, int64_t unix_ms) {
  StateChanges changes;
  for (NumberedEvent& entry : events) {
    const catalog::Event& event = entry.second;
    if (event.kind > EventKind::kSiteFailed || event.address != address) {
      continue;
    }
    if (event.unix_ms <= unix_ms &&
        (changes.previous == nullptr || event.unix_ms >= changes.previous->second.unix_ms)) {
      changes.previous = &entry;
    } else if (event.unix_ms > unix_ms && (changes.next == nullptr || event.unix_ms < changes.next->second.unix_ms)) {
      changes.next = &entry;
    }
  }
  return changes;
}

bool is_failure(const NumberedEvent* event) { return event != nullptr && event->second.kind == EventKind::kSiteFailed; }

}  // namespace

EventHistory::EventHistory(EventLoop& loop, RecordJournal& journal, const RecordMap& records)
    : loop_(loop), journal_(journal), usage_(loop, journal, records) {
  for (EventLog* log : {&program_events_, &site_events_}) {
    for (const auto& [key, value] : select_records(records, log->key_prefix)) {
      log->events[read_key_part<uint64_t>(key, kKeyPrefixLength)] = decode<catalog::Event>(value);
    }
  }
  for (const auto& [key, value] : select_records(records, kSiteKeyPrefix)) {
    sites_[read_key_part<SiteId>(key, kKeyPrefixLength)] = decode<SiteRecord>(value);
  }
  for (const auto& [key, value] : select_records(records, kRecoveryKey)) {
    recovery_ = decode<RecoveryRecord>(value);
  }
  for (const auto& [key, value] : select_records(records, kProgressKeyPrefix)) {
    const auto samples = decode<std::vector<catalog::ProgressSample>>(value);
    progress_[read_key_part<ProgramUid>(key, kKeyPrefixLength)] = {samples, samples.back()};
  }
  for (const auto& [key, value] : select_records(records, kUnitKeyPrefix)) {
    unit_declarations_[read_key_part<ProgramUid>(key, kKeyPrefixLength)] = decode<catalog::UnitDeclaration>(value);
  }
  for (const auto& [key, value] : select_records(records, kSubmitTimeKeyPrefix)) {
    submit_times_unix_ms_[read_key_part<ProgramUid>(key, kKeyPrefixLength)] = decode<int64_t>(value);
  }
  for (const auto& [key, value] : select_records(records, kTimingKeyPrefix)) {
    timings_[read_key_part<ProgramUid>(key, kKeyPrefixLength)] = decode<catalog::ProgramTiming>(value);
  }
  for (const auto& [key, value] : select_records(records, kJoinKeyPrefix)) {
    join_incarnations_[read_key_part<uint64_t>(key, kKeyPrefixLength)] = decode<uint64_t>(value);
  }
}

void EventHistory::add_event(EventLog& log, catalog::Event event) {
  const uint64_t sequence_number = log.events.empty() ? 0 : log.events.rbegin()->first + 1;
  event.unix_ms = event.unix_ms != 0 ? event.unix_ms : loop_.get_unix_time_ms();
  journal_.put_record(make_record_key(log.key_prefix, sequence_number), encode(event));
  log.events[sequence_number] = std::move(event);
  if (log.events.size() > log.max_event_count) {
    const auto oldest = log.events.extract(log.events.begin());
    journal_.erase_record(make_record_key(log.key_prefix, oldest.key()));
    if (&log == &site_events_ && join_incarnations_.erase(oldest.key()) > 0) {
      journal_.erase_record(make_record_key(kJoinKeyPrefix, oldest.key()));
    }
    if (const catalog::Event& erased = oldest.mapped(); erased.kind == EventKind::kProgramEnded && erased.program) {
      forget_program(erased.program->program);
    }
  }
}

bool EventHistory::has_end_event(const ProgramUid& program) const {
  return std::ranges::any_of(program_events_.events | std::views::values, [&](const catalog::Event& event) {
    return event.kind == EventKind::kProgramEnded && event.program && event.program->program == program;
  });
}

void EventHistory::declare_units(const catalog::StartProgram& request, const Sha256Digest& module_digest) {
  if (const ProgramUid& program = request.program; request.declared_total_units > 0) {
    unit_declarations_[program] = {request.declared_total_units,
                                   std::bit_cast<std::array<uint32_t, 8>>(module_digest).front(),
                                   request.declared_round_counts};
    journal_.put_record(make_record_key(kUnitKeyPrefix, program), encode(unit_declarations_[program]));
  }
}

void EventHistory::record_submit_time(const ProgramUid& program, int64_t client_unix_ms) {
  if (client_unix_ms > loop_.get_unix_time_ms() + kMaxClockErrorMs) {
    submit_times_unix_ms_[program] = client_unix_ms;
    journal_.put_record(make_record_key(kSubmitTimeKeyPrefix, program), encode(client_unix_ms));
  }
}

int64_t EventHistory::get_event_unix_ms(const catalog::Event& event) const {
  const bool is_program_failure = event.program && event.program->phase == catalog::ProgramPhase::kFailed;
  const auto submit_time =
      is_program_failure ? submit_times_unix_ms_.find(event.program->program) : submit_times_unix_ms_.end();
  // While the time is in the future, either clock is still wrong, and the reader converts the shard's.
  return submit_time != submit_times_unix_ms_.end() &&
                 submit_time->second <= loop_.get_unix_time_ms() + kMaxClockErrorMs
             ? std::max(event.unix_ms, submit_time->second)
             : event.unix_ms;
}

void EventHistory::forget_program(const ProgramUid& program) {
  forget_progress(program);
  if (has_end_event(program)) {
    return;
  }
  const auto erase_entry = [&](auto& entries, const char* key_prefix) {
    if (entries.erase(program) > 0) {
      journal_.erase_record(make_record_key(key_prefix, program));
    }
  };
  erase_entry(submit_times_unix_ms_, kSubmitTimeKeyPrefix);
  erase_entry(unit_declarations_, kUnitKeyPrefix);
  erase_entry(timings_, kTimingKeyPrefix);
}

void EventHistory::update_timing(const ProgramUid& program, uint64_t run_time_ns) {
  const int64_t unix_ms = loop_.get_unix_time_ms();
  const auto progress = progress_.find(program);
  const catalog::ProgressSample last = progress == progress_.end() || progress->second.samples.empty()
                                           ? catalog::ProgressSample{unix_ms}
                                           : progress->second.latest;
  // A task reports only when it ends, so the time since the last report is a stall only beyond the added run time.
  const auto added_ms = static_cast<int64_t>((std::max(run_time_ns, last.run_time_ns) - last.run_time_ns) / 1'000'000);
  const int64_t stall_ms = unix_ms - last.unix_ms - added_ms;
  if (!timings_.contains(program) && run_time_ns > 0) {
    timings_[program] = {unix_ms - added_ms};
  } else if (timings_.contains(program) && stall_ms >= kMinStallMs) {
    timings_[program].stall_ms += stall_ms;
  } else {
    return;
  }
  journal_.put_record(make_record_key(kTimingKeyPrefix, program), encode(timings_[program]));
}

void EventHistory::forget_progress(const ProgramUid& program) {
  if (progress_.erase(program) > 0) {
    journal_.erase_record(make_record_key(kProgressKeyPrefix, program));
  }
}

void EventHistory::add_program_event(EventKind kind, catalog::ProgramStatus status, std::string detail) {
  update_timing(status.program, status.run_time_ns);
  forget_progress(status.program);
  if (const auto declaration = unit_declarations_.find(status.program);
      kind == EventKind::kProgramEnded && declaration != unit_declarations_.end()) {
    declaration->second.round_counts = {};
    journal_.put_record(make_record_key(kUnitKeyPrefix, status.program), encode(declaration->second));
  }
  if (!has_end_event(status.program)) {
    status.error.resize(std::min(status.error.size(), catalog::kMaxEventErrorBytes));
    // A result that another shard has adopted ended before this call.
    const int64_t unix_ms = status.end_unix_ms;
    add_event(program_events_,
              {.kind = kind, .unix_ms = unix_ms, .detail = std::move(detail), .program = std::move(status)});
  }
}

void EventHistory::record_progress(const ProgramUid& program, uint64_t run_time_ns, uint64_t completed_units) {
  auto& [samples, latest] = progress_[program];
  if (!samples.empty() && run_time_ns <= latest.run_time_ns) {
    return;
  }
  update_timing(program, run_time_ns);
  latest = {loop_.get_unix_time_ms(), run_time_ns, completed_units};
  if (samples.empty() || (latest.unix_ms - samples.back().unix_ms >= kMinSampleIntervalMs &&
                          run_time_ns - samples.back().run_time_ns >= run_time_ns / kSampleSpacingDivisor)) {
    samples.push_back(latest);
    if (samples.size() > kMaxSampleCount) {
      samples.erase(samples.begin());
    }
    journal_.put_record(make_record_key(kProgressKeyPrefix, program), encode(samples));
  }
}

void EventHistory::add_site_events(const SiteRecord& previous, const SiteRecord& current) {
  const auto add_site_event = [&](EventKind kind, std::string detail = "") {
    add_event(site_events_, {.kind = kind, .address = current.address, .detail = std::move(detail)});
    if (const uint64_t sequence_number = site_events_.events.rbegin()->first; kind == EventKind::kSiteJoined) {
      join_incarnations_[sequence_number] = current.incarnation;
      journal_.put_record(make_record_key(kJoinKeyPrefix, sequence_number), encode(current.incarnation));
    }
  };
  if (is_running(current) && current.incarnation != previous.incarnation) {
    add_site_event(EventKind::kSiteJoined, is_running(previous) ? kRestartDetail : "");
  } else if (is_running(current) && !is_running(previous)) {
    add_site_event(EventKind::kSiteJoined, "it answers again");
  } else if (!is_running(current) && is_running(previous)) {
    add_site_event(current.state == SiteState::kSuspect ? EventKind::kSiteFailed : EventKind::kSiteLeft);
  }
  if (current.is_quarantined != previous.is_quarantined) {
    add_site_event(current.is_quarantined ? EventKind::kSiteQuarantined : EventKind::kSiteReadmitted);
  }
  if (current.suspension && current.suspension != previous.suspension) {
    add_site_event(EventKind::kSiteSuspended, current.suspension->reason);
  }
}

void EventHistory::update_site(SiteId site, const SiteRecord& current) {
  if (sites_[site] != current) {
    add_site_events(std::exchange(sites_[site], current), current);
    journal_.put_record(make_record_key(kSiteKeyPrefix, site), encode(current));
  }
}

void EventHistory::record_recovery(const View& view) {
  const RecoveryRecord current{view.recovery.excluded_sites.size(), view.recovery.earlier_history_ids.size(),
                               view.recovery.reset_view_number};
  // Records of disk format 4 have sites but no RecoveryRecord, and the time of an earlier recovery is unknown.
  const RecoveryRecord previous = recovery_.value_or(sites_.empty() ? RecoveryRecord{} : current);
  if (current != previous) {
    add_event(site_events_,
              {.kind = EventKind::kClusterRecovered,
               .detail = current.reset_view_number != previous.reset_view_number ? kLostShardsDetail : ""});
  }
  if (std::exchange(recovery_, current) != current) {
    journal_.put_record(kRecoveryKey, encode(current));
  }
}

void EventHistory::record_site_changes(const View& view) {
  const bool has_lost_records = sites_.empty() && view.recovery.emptied_catalog_shards.contains(kSiteEventShard);
  record_recovery(view);
  uint32_t core_count = 0;
  for (const auto& [site, info] : view.sites) {
    core_count += is_working_site(view, site) ? info.worker_count : 0;
  }
  usage_.record_pool_size(view.sites.size(), core_count);
  for (const auto& [site, record] : *view.audit_records) {
    if (record.is_quarantined && !view.sites.contains(site) && !sites_.contains(site)) {
      sites_[site].is_quarantined = has_lost_records;  // It then preceded the recovery, and gets no event.
      update_site(site, {.address = record.address, .is_quarantined = true});
    }
  }
  for (auto entry = sites_.begin(); entry != sites_.end();) {
    const auto [site, previous] = *entry++;
    if (!view.sites.contains(site)) {
      update_site(site, {previous.incarnation, previous.address, SiteState::kOffline, is_quarantined(view, site)});
      if (!is_quarantined(view, site)) {
        sites_.erase(site);
        journal_.erase_record(make_record_key(kSiteKeyPrefix, site));
      }
    }
  }
  for (const auto& [site, info] : view.sites) {
    const SiteRecord current{info.process.incarnation, info.address, info.state, is_quarantined(view, site),
                             find_suspension(view, site)};
    if (has_lost_records) {  // These sites joined before the recovery.
      sites_[site] = current;
      journal_.put_record(make_record_key(kSiteKeyPrefix, site), encode(current));
    } else if (!info.address.empty()) {  // The first site of a new cluster has no address until it is admitted.
      update_site(site, current);
    }
  }
}

void EventHistory::save_site_event(uint64_t sequence_number) {
  journal_.put_record(make_record_key(site_events_.key_prefix, sequence_number),
                      encode(site_events_.events.at(sequence_number)));
}

void EventHistory::correct_site_leave(catalog::ReportSiteFailure report) {
  // The site's clock may have been set since the leave, so its times must not select another process.
  for (const auto& [sequence_number, incarnation] : join_incarnations_ | std::views::reverse) {
    const catalog::Event& join = site_events_.events.at(sequence_number);
    if (incarnation == report.leave_incarnation && join.address == report.address) {
      const NumberedEvent* next = find_state_changes(site_events_.events, report.address, join.unix_ms).next;
      report.leave_start_unix_ms = join.unix_ms;
      report.unix_ms = std::clamp(
          report.unix_ms, join.unix_ms,
          next != nullptr ? next->second.unix_ms - (next->second.kind == EventKind::kSiteJoined ? 1 : 0) : INT64_MAX);
      break;
    }
  }
  StateChanges changes = find_state_changes(site_events_.events, report.address, report.leave_start_unix_ms);
  // The join of the process that left can be dated after the start of its leave.
  while (changes.next != nullptr && changes.next->second.kind == EventKind::kSiteJoined &&
         changes.next->second.unix_ms <= report.unix_ms) {
    changes = find_state_changes(site_events_.events, report.address, changes.next->second.unix_ms);
  }
  if (changes.previous == nullptr || changes.previous->second.kind != EventKind::kSiteJoined ||
      changes.next == nullptr) {
    return;
  }
  auto& [sequence_number, event] = *changes.next;
  if (event.kind == EventKind::kSiteJoined) {
    event.detail.clear();
    save_site_event(sequence_number);
    add_event(site_events_, {.kind = EventKind::kSiteLeft, .unix_ms = report.unix_ms, .address = report.address});
  } else if (event.kind == EventKind::kSiteFailed || event.unix_ms > report.unix_ms) {
    event.kind = EventKind::kSiteLeft;
    event.unix_ms = std::min(event.unix_ms, report.unix_ms);
    save_site_event(sequence_number);
  }
}

void EventHistory::correct_site_failure(const catalog::ReportSiteFailure& report) {
  if (report.leave_start_unix_ms != 0) {
    return correct_site_leave(report);
  }
  const auto [previous, next] = find_state_changes(site_events_.events, report.address, report.unix_ms);
  if (is_failure(previous) || next == nullptr || next->second.unix_ms - kMaxDetectionDelayMs <= report.unix_ms) {
    return;
  }
  auto& [sequence_number, event] = *next;
  // An observer that became suspect first was cut off itself, while the site may have continued.
  const StateChanges observer = find_state_changes(site_events_.events, report.observer_address, report.unix_ms);
  if (is_failure(observer.previous) ||
      (is_failure(observer.next) && observer.next->second.unix_ms < event.unix_ms - kMaxDetectionDelayMs)) {
    return;
  }
  if (event.kind == EventKind::kSiteFailed) {
    event.unix_ms = report.unix_ms;
    save_site_event(sequence_number);
  } else if (event.detail == kRestartDetail) {
    add_event(site_events_, {.kind = EventKind::kSiteFailed, .unix_ms = report.unix_ms, .address = report.address});
  }
}

catalog::History EventHistory::get_history(int64_t since_unix_ms,
                                           std::vector<catalog::ProgramStatus> open_programs) const {
  catalog::History history{.unix_ms = loop_.get_unix_time_ms(),
                           .unit_declarations = AppendedField(unit_declarations_),
                           .program_timings = AppendedField(timings_),
                           .usage = AppendedField(usage_.get_usage(since_unix_ms))};
  for (const EventLog* log : {&program_events_, &site_events_}) {
    for (const catalog::Event& event : log->events | std::views::values) {
      if (const int64_t unix_ms = get_event_unix_ms(event); unix_ms >= since_unix_ms) {
        history.events.emplace_back(event).unix_ms = unix_ms;
      }
    }
  }
  for (catalog::ProgramStatus& status : open_programs) {
    std::vector<catalog::ProgressSample> samples;
    if (const auto progress = progress_.find(status.program); progress != progress_.end()) {
      samples = progress->second.samples;
      samples.push_back(progress->second.latest);
    }
    history.open_programs.push_back({std::move(status), std::move(samples)});
  }
  return history;
}

}  // namespace neap
