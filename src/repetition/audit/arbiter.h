// Resolves the mismatches that a site has found, one *dispute* at a time. The site starts no audit meanwhile.
//
//  1. The site reports the dispute to the program's coordinator, which then publishes no output.
//  2. It, the origin and a third site each run the task several times, in new processes on different garbage.
//     A module that depends on addresses or uninitialized memory then disagrees with itself on healthy sites.
//     If two of the three may be faulty, two more sites follow. So does one if the third has no result.
//  3. The verdict (verdict.h) goes to the coordinator, and that of a faulty site to the view.
#pragma once

#include "repetition/audit/verdict.h"
#include "repetition/repetition_placer.h"
#include "repetition/repetition_queue.h"
#include "repetition/result_checker.h"

namespace neap {

/// Returns one entry for each run that a site makes of a disputed task of `run_time`.
std::vector<Perturbation> list_perturbations(Duration run_time);
/// Returns how long an arbiter waits for those runs.
Duration compute_arbitration_timeout(Duration run_time);

class Arbiter final : public ResultChecker, private RemoteRepetition::Listener {
 public:
  Arbiter(Membership& membership, RepetitionPlacer& placer, RepetitionQueue& queue, repetition::AuditCounters& counters,
          CatalogRequester send_request)
      : membership_(membership),
        placer_(placer),
        queue_(queue),
        counters_(counters),
        send_request_(std::move(send_request)) {}

  Handle confirm_result(ClaimedResult claim, std::function<void(uint64_t digest)> on_done) override;
  Handle dispute_result(ClaimedResult claim, uint64_t local_digest, std::function<void()> on_saved,
                        std::function<void(bool is_origin_right)> on_verdict) override;
  /// Returns whether further audits of `attempt` would only delay those of others.
  bool is_obsolete(const AttemptId& attempt) const;

 private:
  struct Handlers {
    std::function<void()> on_saved;
    std::function<void(bool is_origin_right)> on_verdict;
  };

  struct Dispute {
    uint64_t id = 0;
    ClaimedResult claim;
    DigestsBySite digests;
    std::weak_ptr<Handlers> handlers;
    std::set<SiteId> requested_sites;
    std::set<SiteId> failed_sites;  ///< Those on which a run has failed.
    std::set<SiteId> lost_sites;    ///< Their first request was lost.
  };

  void handle_completion(SiteId server, std::vector<uint64_t> digests, std::optional<Message> result) override;
  void handle_loss(SiteId server) override;

  void open_next_dispute();
  void start_round(std::set<SiteId> sites);
  void request_runs(SiteId server);
  void end_round();
  void close_dispute();
  /// Ends the first of `disputes_`.
  void remove_dispute(bool is_origin_right);
  std::string describe_verdict(const Verdict& verdict) const;

  Membership& membership_;
  RepetitionPlacer& placer_;
  RepetitionQueue& queue_;
  repetition::AuditCounters& counters_;
  CatalogRequester send_request_;
  /// The first is open. Only backups add many, and each of their attempts stops at a mismatch.
  std::deque<Dispute> disputes_;
  std::optional<RemoteRepetition> round_;
  std::deque<AttemptId> discarded_attempts_;  ///< One entry for each of the last verdicts against an attempt.
  Timer timer_{placer_.get_platform().loop};
};

}  // namespace neap
