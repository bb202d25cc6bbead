// The part of ProgramCoordinator that keeps wrong results out of the output: audit verdicts and quarantines.
#include <fmt/core.h>

#include "base/injected_defect.h"
#include "catalog/explanation.h"
#include "catalog/program_coordinator.h"

namespace neap {
namespace {

using catalog::AuditFinding;
using catalog::ProgramPhase;

constexpr uint32_t kMaxUndecidedCount = 3;
constexpr Duration kArbiterTimeout = std::chrono::seconds(20);
constexpr Duration kThirdSiteTimeout = std::chrono::minutes(5);

bool has_third_site(const View& view) { return list_working_sites(view).size() >= 3; }

}  // namespace

void ProgramCoordinator::handle_audit(const catalog::ReportAudit& report) {
  // The results of an earlier attempt live on in a checkpoint.
  if (report.attempt_number < checkpointer_.get_state().first_attempt_number ||
      report.attempt_number > get_attempt().number || (record_.stop && !is_closing())) {
    return;
  }
  const bool is_suspect = report.finding != AuditFinding::kDisputed && report.finding != AuditFinding::kConfirmed;
  const auto checkpoint_sites = list_checkpoint_sites();
  const bool has_wrong_origin = report.finding == AuditFinding::kWrongResult && report.origin != kNoSite;
  const bool is_discarded = has_wrong_origin && report.attempt_number < get_attempt().number && checkpoint_sites &&
                            !checkpoint_sites->contains(report.origin);
  if (has_ended() || is_closing()) {
    // `output_sites` is empty in the records of releases that lack the field.
    const bool is_origin_unused = has_wrong_origin && report.attempt_number < get_attempt().number &&
                                  !record_.output_sites->empty() && !record_.output_sites->contains(report.origin);
    if (is_suspect && !is_origin_unused &&
        (record_.stop ? record_.stop->phase : record_.status.phase) == ProgramPhase::kSucceeded &&
        !is_output_verified()) {
      context_.platform.logger.error("the published output of program {} may be wrong: {}", format_uid(report.program),
                                     report.description);
      record_.log.add_line("an audit after the program's end shows that its output may be wrong: " +
                           report.description);
      *record_.late_verdict = report.description;
      save_record();
      checkpointer_.invalidate_result_copy();
    }
  } else if (report.finding == AuditFinding::kImpureModule) {
    decide_outcome(ProgramPhase::kFailed, report.description);
  } else if (report.finding == AuditFinding::kUndecided) {
    handle_undecided_verdict(report.description);
  } else if (has_wrong_origin && !is_discarded) {
    record_.dispute_timeouts_ns->erase(report.dispute_id);
    discard_site_results(report.origin, report.description);
  } else if (is_suspect && !is_discarded) {
    discard_results(report.description);
  } else {
    if (report.finding == AuditFinding::kDisputed) {
      record_.dispute_timeouts_ns->emplace(report.dispute_id, report.verdict_timeout_ns);
      record_.arbiters->emplace(report.dispute_id, ProcessId{report.arbiter_site, report.arbiter_incarnation});
      std::erase_if(*record_.arbiters,
                    [this](const auto& entry) { return !record_.dispute_timeouts_ns->contains(entry.first); });
    } else {
      record_.dispute_timeouts_ns->erase(report.dispute_id);
    }
    save_record();
    schedule_dispute_timeout();
    if (record_.pending_outcome) {
      confirm_outcome();
    }
  }
}

void ProgramCoordinator::handle_undecided_verdict(const std::string& description) {
  const bool is_repeated = ++*record_.undecided_count >= kMaxUndecidedCount;
  // A broken third site works for a moment after each suspension, so further waits might never end.
  const bool has_waited = *record_.undecided_count > kMaxUndecidedCount;
  // Another attempt of a durable program on the same two sites could write wrong values to named items.
  const bool is_unsafe = record_.spec.is_durable && !has_third_site(context_.membership.get_view());
  // If the third site has returned since the dispute began, the wait ends at once.
  if ((is_repeated || is_unsafe) && !has_waited) {
    *record_.undecided_verdict = description;
    *record_.undecided_sites = list_working_sites(context_.membership.get_view());
  } else if (is_repeated) {
    return decide_outcome(ProgramPhase::kFailed, description);
  }
  discard_results(description);
}

bool ProgramCoordinator::wait_for_third_site() {
  if (record_.undecided_verdict->empty()) {
    return false;
  }
  // The third site may also replace one of the two.
  const std::vector<SiteId> sites = list_working_sites(context_.membership.get_view());
  if (has_third_site(context_.membership.get_view()) ||
      (sites.size() == 2 && record_.undecided_sites->size() == 2 && sites != *record_.undecided_sites)) {
    record_.undecided_verdict->clear();
    *record_.undecided_count = kMaxUndecidedCount;
    third_site_timer_.cancel();
    save_record();
    return false;
  }
  if (!third_site_timer_.is_pending()) {
    third_site_timer_.start(kThirdSiteTimeout,
                            [this] { decide_outcome(ProgramPhase::kFailed, *record_.undecided_verdict); });
    context_.platform.reach_fault_point("audit.third_site_awaited");
  }
  return true;
}

bool ProgramCoordinator::has_absent_arbiter() const {
  const View& view = context_.membership.get_view();
  return std::ranges::any_of(*record_.arbiters, [&](const auto& entry) {
    const auto& [dispute_id, arbiter] = entry;
    return record_.dispute_timeouts_ns->contains(dispute_id) && arbiter.site != kNoSite &&
           !(view.has_process(arbiter) && view.is_site_live(arbiter.site));
  });
}

void ProgramCoordinator::schedule_arbiter_timeout() {
  if (!has_absent_arbiter()) {
    arbiter_timer_.cancel();
  } else if (!arbiter_timer_.is_pending()) {
    arbiter_timer_.start(kArbiterTimeout, [this] {
      if (has_absent_arbiter()) {
        discard_results("an audit found a mismatch, and the auditing site crashed or left before its verdict");
      }
    });
  }
}

void ProgramCoordinator::schedule_dispute_timeout() {
  schedule_arbiter_timeout();
  if (record_.dispute_timeouts_ns->empty()) {
    dispute_timer_.cancel();
  } else {
    dispute_timer_.start(Duration(std::ranges::max(std::views::values(*record_.dispute_timeouts_ns))),
                         [this] { discard_results("an audit found a mismatch, and its verdict did not arrive"); });
  }
}

bool ProgramCoordinator::awaits_audits() const {
  return !record_.dispute_timeouts_ns->empty() ||
         (has_pending_failure() && !std::ranges::includes(audited_shards_, record_.participants) &&
          !NEAP_HAS_DEFECT("unaudited_failure"));
}

void ProgramCoordinator::handle_halt_state(ShardId shard, HaltState state) {
  if (!has_pending_failure()) {
    return;
  }
  if (state == HaltState::kRunning) {
    context_.shard.send_message(shard, encode_shard_message(AttemptProbe{get_attempt(), 0, AppendedField(true)}));
  } else if (state == HaltState::kAudited && audited_shards_.insert(shard).second) {
    confirm_outcome();
    context_.platform.reach_fault_point("attempt.shard_audited");
  }
}

std::string ProgramCoordinator::describe_suspect_output() const {
  const View& view = context_.membership.get_view();
  const SiteId site = find_quarantined_site(view, *record_.output_sites);
  return site == kNoSite || !record_.late_verdict->empty()
             ? *record_.late_verdict
             : fmt::format("it used results of {}, which is quarantined", view.audit_records->at(site).address);
}

void ProgramCoordinator::discard_results(const std::string& reason) {
  if (record_.spec.is_durable) {
    *record_.is_restart_pending = true;
    decide_outcome(ProgramPhase::kFailed, reason + kDurableFailureSuffix);
    context_.platform.reach_fault_point("attempt.restart_pending");
  } else {
    recompute_program(reason);
  }
}

void ProgramCoordinator::add_task_sites(const std::set<SiteId>& sites) {
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  LaterSites& later = *record_.later_sites;
  for (const SiteId site : sites) {
    // A shard reports its sites before its cut, so the checkpoint has no result of a site that is new here.
    if (record_.task_sites->insert(site).second && checkpoint) {
      if (later.checkpoint_number != checkpoint->number) {
        later = {checkpoint->number};
      }
      later.sites.insert(site);
    }
  }
}

std::optional<std::set<SiteId>> ProgramCoordinator::list_checkpoint_sites() const {
  const std::optional<Checkpoint>& checkpoint = checkpointer_.get_state().checkpoint;
  if (!checkpoint) {
    return std::nullopt;
  }
  std::set<SiteId> sites = *record_.task_sites;
  if (record_.later_sites->checkpoint_number == checkpoint->number) {
    std::erase_if(sites, [this](SiteId site) { return record_.later_sites->sites.contains(site); });
  }
  return sites;
}

bool ProgramCoordinator::is_keeping_checkpoint() const {
  return !record_.dispute_timeouts_ns->empty() &&
         list_checkpoint_sites().value_or(*record_.task_sites) != *record_.task_sites;
}

void ProgramCoordinator::discard_site_results(SiteId site, const std::string& reason) {
  const std::optional<std::set<SiteId>> sites = list_checkpoint_sites();
  // If the attempt has avoided the site, the checkpoint has brought the audit back, and would do so again.
  const bool is_audit_in_checkpoint = record_.blamed_sites->contains(site) && !record_.task_sites->contains(site);
  if (sites && is_audit_in_checkpoint) {
    context_.platform.reach_fault_point("rollback.checkpoint_disputed");
  }
  const bool keeps_checkpoint = sites && !is_audit_in_checkpoint && !sites->contains(site) &&
                                find_quarantined_site(context_.membership.get_view(), *sites) == kNoSite;
  // Otherwise its further wrong results lead to its quarantine, and cost the program little.
  if (keeps_checkpoint || *record_.verification || record_.spec.is_durable) {
    record_.blamed_sites->insert(site);
  }
  if (keeps_checkpoint) {
    *record_.task_sites = *sites;
    roll_back_program(reason);
    context_.platform.reach_fault_point("rollback.checkpoint_kept");
  } else {
    discard_results(reason);
  }
}

SiteFilter ProgramCoordinator::get_site_filter() const {
  SiteFilter filter = *record_.verification ? (*record_.verification)->site_filter : SiteFilter();
  if (!record_.blamed_sites->empty()) {
    bar_sites(context_.membership.get_view(), *record_.blamed_sites, filter);
  }
  return filter;
}

void ProgramCoordinator::correct_site_filter(ShardId shard, const AttemptReport& report) {
  // A shard that has yet to receive the attempt's first message reports 0.
  if (SiteFilter filter = get_site_filter();
      *report.site_filter_hash != 0 && *report.site_filter_hash != filter.compute_hash()) {
    context_.shard.send_message(shard, encode_shard_message(AttemptFilter{get_attempt(), std::move(filter)}));
  }
}

void ProgramCoordinator::check_task_sites() {
  schedule_arbiter_timeout();
  if (record_.participants.empty() || record_.stop) {
    return;
  }
  const View& view = context_.membership.get_view();
  if (const SiteId site = find_quarantined_site(view, *record_.task_sites); site != kNoSite) {
    discard_site_results(site, fmt::format("it used results of {}, which is quarantined", describe_site(view, site)));
  } else if (*record_.verification && !record_.pending_outcome && update_site_filter()) {
    save_record();
    probe_participants();  // Their reports show that they have the previous filter.
    context_.platform.reach_fault_point("attempt.filter_changed");
  } else if (!record_.blamed_sites->empty()) {
    probe_participants();  // Whether it can avoid these sites depends on the view.
  }
}

}  // namespace neap
