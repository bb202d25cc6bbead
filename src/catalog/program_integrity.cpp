// The part of ProgramCoordinator that keeps wrong results out of the output: audit verdicts, quarantines, verification.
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
      report.attempt_number > get_attempt().number || record_.stop) {
    return;
  }
  const bool is_suspect = report.finding != AuditFinding::kDisputed && report.finding != AuditFinding::kConfirmed;
  if (has_ended()) {
    if (is_suspect && record_.status.phase == ProgramPhase::kSucceeded && !*record_.verification) {
      context_.platform.logger.error("the published output of program {} may be wrong: {}", format_uid(report.program),
                                     report.description);
      record_.log.add_line("an audit after the program's end shows that its output may be wrong: " +
                           report.description);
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
  } else if (const auto& verification = *record_.verification;
             verification && !record_.pending_outcome && list_working_sites(view, verification->site_filter).empty() &&
             list_working_sites(view).size() >= 2) {
    recompute_program("no site remains in its part of the pool");
  }
}

bool ProgramCoordinator::verify_output() {
  std::optional<Verification>& verification = *record_.verification;
  if (!verification || verification->add_run({output_.compute_digest(), *record_.task_sites})) {
    return true;
  }
  const size_t run_count = verification->runs.size();
  const std::string reason = fmt::format("no two of {} runs on disjoint sets of sites gave the same output", run_count);
  if (run_count == 1) {
    start_next_attempt("a second run verifies the first");
  } else if (run_count < Verification::kMaxRunCount) {
    recompute_program(reason);
  } else {
    publish_outcome(ProgramPhase::kFailed,
                    reason + ": the module is impure, its named items changed, or sites compute wrongly");
  }
  return false;
}

}  // namespace neap
