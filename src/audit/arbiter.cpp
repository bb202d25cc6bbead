#include "audit/arbiter.h"

#include <fmt/format.h>

#include "catalog/explanation.h"
#include "membership/quarantine.h"

namespace neap {
namespace {

using catalog::AuditFinding;

constexpr std::array kPerturbations{Perturbation::kNone, Perturbation::kLargeNumbers, Perturbation::kNans};
constexpr uint64_t kMinRunCount = kPerturbations.size();
constexpr uint64_t kMaxRunCount = 9;
constexpr uint64_t kRepetitionTimeNs = 10'000'000'000;
constexpr Duration kPollInterval = std::chrono::seconds(10);

uint8_t count_runs(const RepeatableTask& task) {
  return static_cast<uint8_t>(std::clamp(kRepetitionTimeNs / (task.run_time_ns + 1), kMinRunCount, kMaxRunCount));
}

Duration compute_reply_timeout(const RepeatableTask& task) {
  return 2 * compute_repetition_timeout(task.run_time_ns * count_runs(task));
}

}  // namespace

void Arbiter::open_dispute(const AuditRequest& request, uint64_t local_digest, Callback on_reported) {
  DigestsBySite digests{{request.origin, {request.result_digest}},
                        {context_.membership.get_local_process().site, {local_digest}}};
  dispute_ = Dispute{context_.platform.loop.generate_random(), request, std::move(digests)};
  const Duration verdict_timeout = 3 * compute_reply_timeout(dispute_->request.task);
  // The verdict must not overtake this report.
  context_.send_request(
      catalog::ReportAudit{.program = dispute_->request.attempt.program,
                           .attempt_number = dispute_->request.attempt.number,
                           .dispute_id = dispute_->id,
                           .verdict_timeout_ns = verdict_timeout.count(),
                           .arbiter_site = context_.membership.get_local_process().site,
                           .arbiter_incarnation = context_.membership.get_local_process().incarnation},
      [this, on_reported = std::move(on_reported)](const catalog::Reply& /*reply*/) mutable {
        on_reported();
        const SiteId origin = dispute_->request.origin;
        request_repetitions(
            {context_.membership.get_local_process().site, origin, context_.sender.find_working_peer(origin)});
      });
  context_.platform.reach_fault_point("audit.disputed");
}

void Arbiter::request_repetitions(std::set<SiteId> sites) {
  Dispute& dispute = *dispute_;
  sites.erase(kNoSite);
  dispute.requested_sites.insert(sites.begin(), sites.end());
  dispute.awaited_sites.clear();
  for (const SiteId site : sites) {
    const SiteInfo* info = context_.membership.get_view().find_site(site);
    dispute.awaited_sites[site] = info != nullptr ? info->process : ProcessId();
    context_.sender.send_message(site, RepeatRequest{dispute.id, dispute.request.task});
  }
  timeout_timer_.start(compute_reply_timeout(dispute.request.task), [this] { end_round(); });
  poll_timer_.start(kPollInterval, [this] { poll_awaited_sites(); });
}

void Arbiter::poll_awaited_sites() {
  std::erase_if(dispute_->awaited_sites, [&view = context_.membership.get_view()](const auto& entry) {
    return !view.has_process(entry.second) || !view.is_site_live(entry.first);
  });
  dispute_->awaited_sites.empty() ? end_round() : poll_timer_.start(kPollInterval, [this] { poll_awaited_sites(); });
}

void Arbiter::end_round() {
  std::set<SiteId> further_sites;
  std::set<SiteId>& requested_sites = dispute_->requested_sites;
  while (requested_sites.size() < kMaxDisputeSiteCount &&
         (dispute_->digests.size() + further_sites.size() < 3 || may_have_two_faulty_sites(dispute_->digests))) {
    const SiteId site = context_.sender.find_next_working_site(dispute_->id, requested_sites);
    if (site == kNoSite) {
      further_sites.clear();
      break;
    }
    requested_sites.insert(site);
    further_sites.insert(site);
  }
  further_sites.empty() ? close_dispute() : request_repetitions(std::move(further_sites));
}

void Arbiter::handle_request(SiteId sender, const RepeatRequest& request) {
  const auto reply = std::make_shared<std::optional<RepeatReply>>(RepeatReply{request.dispute_id});
  const ProgramUid program = decode<TaskInputs>(request.task.inputs).task.program;
  // A very slow site replies with the runs that it has, since a late reply would leave the dispute undecided.
  const Duration max_run_time = compute_reply_timeout(request.task) / count_runs(request.task);
  for (uint8_t remaining_count = count_runs(request.task); remaining_count > 0; --remaining_count) {
    const auto on_result = [this, sender, reply, remaining_count, max_run_time](std::optional<uint64_t> digest,
                                                                                const TaskResult& result) {
      if (*reply && digest) {
        (*reply)->result_digests.push_back(*digest);
      }
      if (*reply && (remaining_count == 1 || (digest && Duration(result.run_time_ns) > max_run_time))) {
        context_.sender.send_message(sender, *std::exchange(*reply, std::nullopt));
      }
    };
    AuditRun repetition{program, request.task, kPerturbations.at(remaining_count % kPerturbations.size()), on_result};
    repetition.is_obsolete = [reply] { return !*reply; };
    context_.executor.add_repetition(std::move(repetition));
  }
}

void Arbiter::handle_reply(SiteId sender, const RepeatReply& reply) {
  if (!dispute_ || dispute_->id != reply.dispute_id || dispute_->awaited_sites.erase(sender) == 0) {
    return;
  }
  for (const uint64_t digest : reply.result_digests) {
    dispute_->digests[sender].insert(digest);
  }
  if (reply.result_digests.size() < count_runs(dispute_->request.task)) {
    dispute_->failed_sites.insert(sender);
  }
  if (dispute_->awaited_sites.empty()) {
    end_round();
  }
}

std::string Arbiter::describe_verdict(const Verdict& verdict) const {
  const View& view = context_.membership.get_view();
  const std::string& microthread = dispute_->request.microthread_name;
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
                     describe_site(view, dispute_->request.origin),
                     describe_site(view, context_.membership.get_local_process().site), microthread);
}

void Arbiter::close_dispute() {
  timeout_timer_.cancel();
  poll_timer_.cancel();
  const AuditRequest& request = dispute_->request;
  const Verdict verdict = judge_results(dispute_->digests, request.result_digest);
  const std::string description = describe_verdict(verdict);
  context_.platform.logger.warn("audit of program {}: {}", format_uid(request.attempt.program), description);
  // A run that fails on another site may have read garbage, so the module is not proved pure.
  const auto is_faulty = [&verdict](SiteId site) { return verdict.wrong_run_counts.contains(site); };
  if (std::ranges::all_of(dispute_->failed_sites, is_faulty)) {
    for (const auto& [site, wrong_run_count] : verdict.wrong_run_counts) {
      record_wrong_result(context_.membership, site, request.task.module_digest, wrong_run_count);
    }
  }
  for (const auto& [site, digests] : dispute_->digests) {
    if (!is_faulty(site) && verdict.finding != AuditFinding::kUndecided) {
      dismiss_wrong_results(context_.membership, site, request.task.module_digest);
    }
  }
  context_.send_request(catalog::ReportAudit{request.attempt.program, request.attempt.number, dispute_->id,
                                             verdict.finding, description, 0, request.origin},
                        [](const catalog::Reply& /*reply*/) {});
  const AttemptId attempt = request.attempt;
  dispute_.reset();
  context_.platform.reach_fault_point("audit.judged");
  on_verdict_(attempt, verdict.finding);
}

}  // namespace neap
