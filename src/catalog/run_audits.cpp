// The part of RunCoordinator that keeps wrong results out of the output: audit verdicts and quarantines.
#include <fmt/core.h>

#include "base/injected_defect.h"
#include "catalog/explanation.h"
#include "catalog/run_coordinator.h"

namespace neap {
namespace {

using catalog::AuditFinding;
using catalog::ProgramPhase;

constexpr uint32_t kMaxUndecidedCount = 3;
constexpr Duration kThirdSiteTimeout = std::chrono::minutes(5);

bool has_third_site(const View& view) { return list_working_sites(view).size() >= 3; }

Dispute make_dispute(const catalog::ReportAudit& report) {
  return {report.verdict_timeout_ns, {report.arbiter_site, report.arbiter_incarnation}};
}

}  // namespace

bool RunCoordinator::is_subject_of(const catalog::ReportAudit& report) const {
  return get_run_role(report.attempt_number) == record_.role &&
         checkpointer_.get_state().first_attempt_number <= report.attempt_number &&
         report.attempt_number <= get_attempt().number;
}

void RunCoordinator::handle_audit(const catalog::ReportAudit& report) {
  if (record_.state == RunState::kStopping) {
    return;
  }
  if (has_active_backups()) {
    return handle_backup_audit(report);
  }
  const bool has_wrong_origin = report.finding == AuditFinding::kWrongResult && report.origin != kNoSite;
  const auto checkpoint_sites = list_checkpoint_sites();
  const bool is_rolled_back = has_wrong_origin && report.attempt_number < get_attempt().number && checkpoint_sites &&
                              !checkpoint_sites->contains(report.origin);
  switch (is_rolled_back ? AuditFinding::kConfirmed : report.finding) {
    case AuditFinding::kImpureModule:
      return abort_run({ProgramPhase::kFailed, report.description});
    case AuditFinding::kUndecided:
      return handle_undecided_verdict(report.description);
    case AuditFinding::kWrongResult:
      record_.disputes.erase(report.dispute_id);
      return has_wrong_origin ? discard_site_results(report.origin, report.description)
                              : discard_results(report.description);
    case AuditFinding::kDisputed:
      record_.disputes.emplace(report.dispute_id, make_dispute(report));
      break;
    case AuditFinding::kConfirmed:
      record_.disputes.erase(report.dispute_id);
      break;
  }
  handle_dispute_change();
}

void RunCoordinator::handle_backup_audit(const catalog::ReportAudit& report) {
  if (report.finding == AuditFinding::kImpureModule) {
    return abort_run({ProgramPhase::kFailed, report.description});
  }
  if (report.finding == AuditFinding::kWrongResult && report.origin != kNoSite) {
    program_.blamed_sites.insert(report.origin);
  }
  // A checkpoint has only confirmed results, so a rollback has discarded the disputed ones of earlier attempts.
  const bool is_current = report.attempt_number == get_attempt().number;
  if (!is_current || report.finding == AuditFinding::kConfirmed) {
    record_.disputes.erase(report.dispute_id);
  } else if (report.finding == AuditFinding::kDisputed) {
    record_.disputes.emplace(report.dispute_id, make_dispute(report));
  } else if (report.finding == AuditFinding::kUndecided) {
    return abandon_active_backups(report.description);
  } else {
    services_.platform.reach_fault_point("verification.primary_outvoted");
    return discard_results(report.description);
  }
  handle_dispute_change();
}

void RunCoordinator::handle_dispute_change() {
  save_record();
  dispute_tracker_.restart_timers();
  if (record_.state == RunState::kConfirming) {
    confirm_outcome();
  }
}

void RunCoordinator::handle_undecided_verdict(const std::string& description) {
  RunRecord::UndecidedVerdicts& verdicts = record_.undecided_verdicts;
  const bool is_repeated = ++verdicts.count >= kMaxUndecidedCount;
  // A broken third site works for a moment after each suspension, so further waits might never end.
  const bool has_waited = verdicts.count > kMaxUndecidedCount;
  // Another attempt of a durable program on the same two sites could write wrong values to named items.
  const bool is_unsafe = program_.spec.is_durable && !has_third_site(get_view());
  // If the third site has returned since the dispute began, the wait ends at once.
  if ((is_repeated || is_unsafe) && !has_waited) {
    verdicts.description = description;
    verdicts.sites = list_working_sites(get_view());
  } else if (is_repeated) {
    return abort_run({ProgramPhase::kFailed, description});
  }
  discard_results(description);
}

bool RunCoordinator::wait_for_third_site() {
  RunRecord::UndecidedVerdicts& verdicts = record_.undecided_verdicts;
  if (verdicts.description.empty()) {
    return false;
  }
  // The third site may also replace one of the two.
  const std::vector<SiteId> sites = list_working_sites(get_view());
  if (has_third_site(get_view()) || (sites.size() == 2 && verdicts.sites.size() == 2 && sites != verdicts.sites)) {
    verdicts = {kMaxUndecidedCount};
    third_site_timer_.cancel();
    save_record();
    return false;
  }
  if (!third_site_timer_.is_pending()) {
    third_site_timer_.start(kThirdSiteTimeout, [this] {
      abort_run({ProgramPhase::kFailed, record_.undecided_verdicts.description});
    });
    services_.platform.reach_fault_point("audit.third_site_awaited");
  }
  return true;
}

bool RunCoordinator::awaits_audits() const {
  return !record_.disputes.empty() ||
         (has_pending_failure() && !std::ranges::includes(audited_shards_, record_.participants) &&
          !NEAP_HAS_DEFECT("unaudited_failure"));
}

void RunCoordinator::handle_halt_state(ShardId shard, HaltState state) {
  if (!has_pending_failure()) {
    return;
  }
  if (state == HaltState::kRunning) {
    services_.shard.send_message(shard, encode_shard_message(AttemptProbe{get_attempt(), 0, AppendedField(true)}));
  } else if (state == HaltState::kAudited && audited_shards_.insert(shard).second) {
    confirm_outcome();
    services_.platform.reach_fault_point("attempt.shard_audited");
  }
}

std::optional<std::set<SiteId>> RunCoordinator::list_checkpoint_sites() const {
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  return checkpoint ? std::optional(record_.task_sites.list_checkpoint_sites(checkpoint->number)) : std::nullopt;
}

bool RunCoordinator::is_keeping_checkpoint() const {
  const std::set<SiteId>& sites = record_.task_sites.sites;
  return !record_.disputes.empty() && list_checkpoint_sites().value_or(sites) != sites;
}

void RunCoordinator::discard_results(const std::string& reason) {
  if (!program_.spec.is_durable) {
    return restart_attempt(reason, has_active_backups() ? ResumePoint::kCheckpoint : ResumePoint::kEntry);
  }
  record_.restart_reason = reason;
  abort_run({ProgramPhase::kFailed, reason + kDurableFailureSuffix});
  services_.platform.reach_fault_point("attempt.restart_pending");
}

void RunCoordinator::discard_site_results(SiteId site, const std::string& reason) {
  const std::optional<std::set<SiteId>> sites = list_checkpoint_sites();
  // If the attempt has avoided the site, the checkpoint has brought the audit back, and would do so again.
  const bool is_audit_in_checkpoint = program_.blamed_sites.contains(site) && !record_.task_sites.sites.contains(site);
  if (sites && is_audit_in_checkpoint) {
    services_.platform.reach_fault_point("rollback.checkpoint_disputed");
  }
  const bool keeps_checkpoint = sites && !is_audit_in_checkpoint && !sites->contains(site) &&
                                find_quarantined_site(get_view(), *sites) == kNoSite;
  // Otherwise its further wrong results lead to its quarantine, and cost the program little.
  if (keeps_checkpoint || program_.verification || program_.spec.is_durable) {
    program_.blamed_sites.insert(site);
  }
  if (keeps_checkpoint) {
    record_.task_sites.sites = *sites;
    restart_attempt(reason, ResumePoint::kCheckpoint);
    services_.platform.reach_fault_point("rollback.checkpoint_kept");
  } else {
    discard_results(reason);
  }
}

void RunCoordinator::check_quarantines() {
  if (has_active_backups()) {
    return;  // Another site confirms each result of a quarantined one.
  }
  if (const SiteId site = find_quarantined_site(get_view(), record_.task_sites.sites);
      site != kNoSite && record_.state != RunState::kStopping) {
    discard_site_results(site,
                         fmt::format("it used results of {}, which is quarantined", describe_site(get_view(), site)));
  }
}

}  // namespace neap
