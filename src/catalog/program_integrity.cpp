// The part of ProgramCoordinator that keeps wrong results out of the output: audit verdicts and quarantines.
#include <fmt/core.h>

#include "catalog/explanation.h"
#include "catalog/program_coordinator.h"

namespace neap {
namespace {

using catalog::AuditFinding;
using catalog::ProgramPhase;

constexpr uint32_t kMaxUndecidedCount = 3;

}  // namespace

void ProgramCoordinator::handle_audit(const catalog::ReportAudit& report) {
  // The results of an earlier attempt live on in a checkpoint.
  if (report.attempt_number < checkpointer_.get_state().first_attempt_number ||
      report.attempt_number > get_attempt().number || (record_.stop && !is_closing())) {
    return;
  }
  const bool is_suspect = report.finding != AuditFinding::kDisputed && report.finding != AuditFinding::kConfirmed;
  if (has_ended() || is_closing()) {
    if (is_suspect && (record_.stop ? record_.stop->phase : record_.status.phase) == ProgramPhase::kSucceeded &&
        !get_status().verification->is_confirmed) {
      context_.platform.logger.error("the published output of program {} may be wrong: {}", format_uid(report.program),
                                     report.description);
      record_.log.add_line("an audit after the program's end shows that its output may be wrong: " +
                           report.description);
      *record_.late_verdict = report.description;
      save_record();
    }
  } else if (report.finding == AuditFinding::kImpureModule ||
             (report.finding == AuditFinding::kUndecided && ++undecided_count_ >= kMaxUndecidedCount)) {
    decide_outcome(ProgramPhase::kFailed, report.description);
  } else if (is_suspect) {
    discard_results(report.description);
  } else {
    if (report.finding == AuditFinding::kDisputed) {
      record_.dispute_timeouts_ns->emplace(report.dispute_id, report.verdict_timeout_ns);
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

void ProgramCoordinator::schedule_dispute_timeout() {
  if (record_.dispute_timeouts_ns->empty()) {
    dispute_timer_.cancel();
  } else {
    dispute_timer_.start(Duration(std::ranges::max(std::views::values(*record_.dispute_timeouts_ns))),
                         [this] { discard_results("an audit found a mismatch, and its verdict did not arrive"); });
  }
}

void ProgramCoordinator::discard_results(const std::string& reason) {
  if (record_.spec.is_durable) {
    decide_outcome(ProgramPhase::kFailed,
                   reason + "; a durable program is not recomputed, and the named items that it wrote may be wrong");
  } else {
    recompute_program(reason);
  }
}

void ProgramCoordinator::check_task_sites() {
  if (record_.participants.empty() || record_.stop) {
    return;
  }
  const View& view = context_.membership.get_view();
  if (const SiteId site = find_quarantined_site(view, *record_.task_sites); site != kNoSite) {
    discard_results(fmt::format("it used results of {}, which is quarantined", describe_site(view, site)));
  } else if (*record_.verification && !record_.pending_outcome && update_site_filter()) {
    save_record();
    probe_participants();  // Their reports show that they have the previous filter.
    context_.platform.reach_fault_point("attempt.filter_changed");
  }
}

}  // namespace neap
