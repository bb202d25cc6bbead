// Resolves the mismatches of audits (see execution/sampling/audit_protocol.h), one *dispute* at a time.
//
//  1. The auditor reports the dispute to the program's coordinator, which then publishes no output.
//  2. The auditor, the origin and a third site each run the task several times, in new processes on different garbage.
//     A module that depends on addresses or uninitialized memory then disagrees with itself on healthy sites.
//     If two of the three may be faulty, two more sites follow. So does one if the third has no result.
//  3. The verdict (verdict.h) goes to the coordinator, and that of a faulty site to the view.
#pragma once

#include "audit/repeating_executor.h"
#include "audit/verdict.h"
#include "execution/sampling/audit_sender.h"

namespace neap {

struct AuditContext {
  Platform& platform;
  Membership& membership;
  AuditSender& sender;
  RepeatingExecutor& executor;
  EngineCounters& counters;
  CatalogRequester send_request;
};

class Arbiter {
 public:
  using VerdictHandler = std::function<void(const AttemptId& attempt, catalog::AuditFinding finding)>;

  Arbiter(const AuditContext& context, VerdictHandler on_verdict)
      : context_(context), on_verdict_(std::move(on_verdict)) {}

  bool is_busy() const { return dispute_.has_value(); }
  /// Requires !is_busy(). The inputs of `request` have no references. `on_reported` is called after step 1.
  void open_dispute(const AuditRequest& request, uint64_t local_digest, Callback on_reported);
  void handle_request(SiteId sender, const RepeatRequest& request);
  void handle_reply(SiteId sender, const RepeatReply& reply);

 private:
  struct Dispute {
    uint64_t id = 0;
    AuditRequest request;
    DigestsBySite digests;
    std::set<SiteId> requested_sites;
    std::map<SiteId, ProcessId> awaited_sites;
    std::set<SiteId> failed_sites;  ///< Those on which a run has failed.
  };

  void request_repetitions(std::set<SiteId> sites);
  /// Stops waiting for the sites that have crashed, restarted or left.
  void poll_awaited_sites();
  void end_round();
  void close_dispute();
  std::string describe_verdict(const Verdict& verdict) const;

  const AuditContext& context_;
  VerdictHandler on_verdict_;
  std::optional<Dispute> dispute_;
  Timer timeout_timer_{context_.platform.loop};
  Timer poll_timer_{context_.platform.loop};
};

}  // namespace neap
