#include "repetition/audit/arbiter.h"

#include <fmt/format.h>

#include "base/assert.h"
#include "catalog/explanation.h"
#include "membership/quarantine.h"
#include "repetition/audit/remote_audit.h"

namespace neap {
namespace {

using catalog::AuditFinding;

constexpr std::array kPerturbations{Perturbation::kNone, Perturbation::kLargeNumbers, Perturbation::kNans};
constexpr uint64_t kMinRunCount = kPerturbations.size();
constexpr uint64_t kMaxRunCount = 9;
constexpr uint64_t kRepetitionTimeNs = 10'000'000'000;
/// A verdict against an attempt ends it, but a quarantine needs this many.
constexpr ptrdiff_t kMaxVerdictCountPerAttempt = 3;
constexpr size_t kMaxDiscardedAttemptCount = 256;

}  // namespace

std::vector<Perturbation> list_perturbations(Duration run_time) {
  std::vector<Perturbation> perturbations;
  for (uint64_t count = std::clamp(kRepetitionTimeNs / (run_time.count() + 1), kMinRunCount, kMaxRunCount); count > 0;
       --count) {
    perturbations.push_back(kPerturbations.at(count % kPerturbations.size()));
  }
  return perturbations;
}

Duration compute_arbitration_timeout(Duration run_time) {
  return 2 * compute_audit_timeout(run_time * std::ssize(list_perturbations(run_time)));
}

Arbiter::Handle Arbiter::confirm_result(ClaimedResult claim, std::function<void(uint64_t digest)> on_done) {
  // The handle outlives the audit, whose other runs must end with the first comparison.
  const auto audit = std::make_shared<std::optional<RemoteAudit>>();
  RemoteAudit::Options options{.input_digest = compute_digest(claim.task.inputs),
                               .on_end = [&ended = *audit, on_done = std::move(on_done)](uint64_t digest) {
                                 ended.reset();
                                 on_done(digest);
                               }};
  audit->emplace(placer_, std::move(claim), std::move(options)).mark_awaited();
  return audit;
}

Arbiter::Handle Arbiter::dispute_result(ClaimedResult claim, uint64_t local_digest, std::function<void()> on_saved,
                                        std::function<void(bool is_origin_right)> on_verdict) {
  NEAP_ASSERT(local_digest != kNoDigest && local_digest != claim.result_digest);
  ++counters_.mismatch_count;
  const auto handlers = std::make_shared<Handlers>(std::move(on_saved), std::move(on_verdict));
  DigestsBySite digests{{claim.origin, {claim.result_digest}}};
  digests[placer_.get_local_site()].insert(local_digest);
  disputes_.push_back({placer_.get_platform().loop.generate_random(), std::move(claim), std::move(digests), handlers});
  if (disputes_.size() == 1) {
    queue_.set_has_dispute(true);
    timer_.start({}, [this] { open_next_dispute(); });
  }
  return handlers;
}

bool Arbiter::is_obsolete(const AttemptId& attempt) const {
  return std::ranges::count(discarded_attempts_, attempt) >= kMaxVerdictCountPerAttempt;
}

void Arbiter::open_next_dispute() {
  const Dispute& dispute = disputes_.front();
  const ClaimedResult& claim = dispute.claim;
  if (is_obsolete(claim.attempt)) {
    return remove_dispute(/*is_origin_right=*/false);
  }
  const Duration verdict_timeout = 3 * compute_arbitration_timeout(Duration(claim.task.run_time_ns));
  // The verdict must not overtake this report.
  send_request_(catalog::ReportAudit{.program = claim.attempt.program,
                                     .attempt_number = claim.attempt.number,
                                     .dispute_id = dispute.id,
                                     .verdict_timeout_ns = verdict_timeout.count(),
                                     .arbiter_site = placer_.get_local_site(),
                                     .arbiter_incarnation = membership_.get_local_process().incarnation},
                [this, &dispute](const catalog::Reply& /*reply*/) {
                  if (const auto handlers = dispute.handlers.lock()) {
                    handlers->on_saved();
                  }
                  const SiteId local_site = placer_.get_local_site();
                  const SiteId origin = dispute.claim.origin;
                  start_round({local_site, origin, placer_.find_next_working_site(local_site, {local_site, origin})});
                });
  placer_.get_platform().reach_fault_point("audit.disputed");
}

void Arbiter::start_round(std::set<SiteId> sites) {
  Dispute& dispute = disputes_.front();
  sites.erase(kNoSite);
  dispute.requested_sites.insert(sites.begin(), sites.end());
  round_.emplace(placer_, static_cast<RemoteRepetition::Listener&>(*this), /*is_audit=*/true);
  for (const SiteId site : sites) {
    request_runs(site);
  }
  timer_.start(compute_arbitration_timeout(Duration(dispute.claim.task.run_time_ns)), [this] { end_round(); });
}

void Arbiter::request_runs(SiteId server) {
  const ClaimedResult& claim = disputes_.front().claim;
  round_->start_run(server, {.purpose = RepetitionPurpose::kArbitration,
                             .attempt = claim.attempt,
                             .module_digest = claim.task.module_digest,
                             .inputs = {.rest = claim.task.inputs},
                             .terms = repetition::AuditTerms{.run_time_ns = claim.task.run_time_ns}});
}

void Arbiter::handle_completion(SiteId server, std::vector<uint64_t> digests, std::optional<Message> /*result*/) {
  Dispute& dispute = disputes_.front();
  for (const uint64_t digest : digests) {
    dispute.digests[server].insert(digest);
  }
  if (digests.size() < list_perturbations(Duration(dispute.claim.task.run_time_ns)).size()) {
    dispute.failed_sites.insert(server);
  }
  if (round_->get_run_count() == 0) {
    end_round();
  }
}

void Arbiter::handle_loss(SiteId server) {
  if (is_working_site(placer_.get_view(), server) && disputes_.front().lost_sites.insert(server).second) {
    request_runs(server);
  } else if (round_->get_run_count() == 0) {
    end_round();
  }
}

void Arbiter::end_round() {
  round_.reset();
  Dispute& dispute = disputes_.front();
  std::set<SiteId> further_sites;
  while (dispute.requested_sites.size() < kMaxDisputeSiteCount &&
         (dispute.digests.size() + further_sites.size() < 3 || may_have_two_faulty_sites(dispute.digests))) {
    const SiteId site = placer_.find_next_working_site(dispute.id, dispute.requested_sites);
    if (site == kNoSite) {
      further_sites.clear();
      break;
    }
    dispute.requested_sites.insert(site);
    further_sites.insert(site);
  }
  further_sites.empty() ? close_dispute() : start_round(std::move(further_sites));
}

std::string Arbiter::describe_verdict(const Verdict& verdict) const {
  const View& view = placer_.get_view();
  const std::string& microthread = disputes_.front().claim.microthread_name;
  if (!verdict.wrong_run_counts.empty()) {
    std::vector<std::string> site_names;
    for (const SiteId site : std::views::keys(verdict.wrong_run_counts)) {
      site_names.push_back(describe_site(view, site));
    }
    return fmt::format("{} computed a wrong result of {}", fmt::join(site_names, " and "), microthread);
  }
  if (verdict.finding == AuditFinding::kImpureModule) {
    return fmt::format(
        "{} is impure: it gives different results for the same inputs on several sites; look for uninitialized memory "
        "or addresses used as data with `neap run --local --check`",
        microthread);
  }
  return fmt::format("{} and {} disagree on a result of {}, and no third site could run it",
                     describe_site(view, disputes_.front().claim.origin), describe_site(view, placer_.get_local_site()),
                     microthread);
}

void Arbiter::close_dispute() {
  const Dispute& dispute = disputes_.front();
  const ClaimedResult& claim = dispute.claim;
  const Verdict verdict = judge_results(dispute.digests, claim.result_digest);
  const std::string description = describe_verdict(verdict);
  placer_.get_platform().logger.warn("audit of program {}: {}", format_uid(claim.attempt.program), description);
  // A run that fails on another site may have read garbage, so the module is not proved pure.
  const auto is_faulty = [&verdict](SiteId site) { return verdict.wrong_run_counts.contains(site); };
  if (std::ranges::all_of(dispute.failed_sites, is_faulty)) {
    for (const auto& [site, wrong_run_count] : verdict.wrong_run_counts) {
      record_wrong_result(membership_, site, claim.task.module_digest, wrong_run_count);
    }
  }
  for (const auto& [site, digests] : dispute.digests) {
    if (!is_faulty(site) && verdict.finding != AuditFinding::kUndecided) {
      dismiss_wrong_results(membership_, site, claim.task.module_digest);
    }
  }
  send_request_(catalog::ReportAudit{claim.attempt.program, claim.attempt.number, dispute.id, verdict.finding,
                                     description, 0, claim.origin, placer_.get_local_site()},
                [](const catalog::Reply& /*reply*/) {});
  if (verdict.finding != AuditFinding::kConfirmed) {
    // Without a third site, further disputes could blame no site, and would only hold up other programs' audits.
    const size_t verdict_count = verdict.finding == AuditFinding::kUndecided ? kMaxVerdictCountPerAttempt : 1;
    discarded_attempts_.insert(discarded_attempts_.end(), verdict_count, claim.attempt);
    while (discarded_attempts_.size() > kMaxDiscardedAttemptCount) {
      discarded_attempts_.pop_front();
    }
  }
  placer_.get_platform().reach_fault_point("audit.judged");
  remove_dispute(verdict.finding == AuditFinding::kConfirmed);
}

void Arbiter::remove_dispute(bool is_origin_right) {
  const auto handlers = disputes_.front().handlers.lock();
  disputes_.pop_front();
  queue_.set_has_dispute(!disputes_.empty());
  disputes_.empty() ? timer_.cancel() : timer_.start({}, [this] { open_next_dispute(); });
  if (handlers) {
    handlers->on_verdict(is_origin_right);
  }
}

}  // namespace neap
