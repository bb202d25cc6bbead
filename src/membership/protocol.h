// The messages of Service::kMembership. Each travels in an envelope that names its sender and the sender's view number.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "membership/membership.h"
#include "membership/raft_node.h"

namespace neap {

/// Tests one path to a site. The ProbeReply returns on the same path.
struct Probe {
  /// The sender has heard from the receiver recently, so this probe is as good as a reply.
  bool confirms_contact = false;
};

struct ProbeReply {};

/// See latency_monitor.h.
struct LatencyProbe {
  uint64_t incarnation = 0;  ///< Of the sender, whose clock gave the time.
  int64_t send_time_ns = 0;
};

struct LatencyReply {
  LatencyProbe probe;
};

/// Sent to an address whose site may be unknown. It is answered by an empty ViewUpdate, so both sides learn which of
/// them has the newer view.
struct Hello {};

/// Answers the Hello of a site with no view, and names the member from which it should request its first one.
struct Referral {
  SiteId site = kNoSite;
  Address address;
};

/// See sole_voter_guard.h.
struct SoleVoterQuery {
  Address address;  ///< The seed address that the sender dialled, or empty in a query to a member.
  uint64_t round_id = 0;
};

/// The sender knows of no second voter.
struct SoleVoterConfirmation {
  SoleVoterQuery query;
};

/// See conflict_guard.h. It is answered by a ConflictNotice or else by an IdentityReply.
struct IdentityQuery {
  Address address;  ///< The address that the sender dialled.
};

struct IdentityReply {
  IdentityQuery query;
};

struct ConflictNotice {
  ProcessId refused_process;
  SiteId other_site = kNoSite;
  Address other_address;
};

/// Tells a site that its view and the sender's have forked, which the site with the older view may not see.
struct ForkNotice {};

/// Asks for a ViewUpdate that starts at the sender's view.
struct ViewRequest {};

/// Committed state: either a whole view, or the log entries that produce the views from `first_number` on.
struct ViewUpdate {
  uint64_t first_number = 0;
  std::vector<RaftEntry> entries;
  std::optional<View> snapshot;
};

struct FailureReport {
  ProcessId process;
  bool is_refused = false;  ///< Its host refused a connection; otherwise it is only silent.
};

/// Asks the leader for changes. There is no reply: the sender repeats each part until a view shows the outcome.
struct ChangeRequest {
  std::vector<ViewProposal> proposals;
  std::vector<FailureReport> failures;
  std::optional<SiteInfo> announcement;  ///< The entry that the sender should have: this joins, refutes and leaves.
};

struct ForwardedRequest {
  uint64_t sender_view_number = 0;  ///< Of the site that made the request.
  uint8_t hop_count = 0;
  ChangeRequest request;
};

/// Requests on their way up the dissemination tree: see request_forwarder.h.
struct RequestBatch {
  std::vector<ForwardedRequest> requests;
};

struct ReadRequest {
  uint64_t read_id = 0;
};

/// The view number in its envelope is at least that of every view committed before the ReadRequest was sent.
struct ReadReply {
  uint64_t read_id = 0;
};

using MembershipMessage =
    std::variant<Probe, ProbeReply, Hello, ViewRequest, ViewUpdate, ChangeRequest, ReadRequest, ReadReply, RaftMessage,
                 Referral, RequestBatch, SoleVoterQuery, SoleVoterConfirmation, IdentityQuery, IdentityReply,
                 ConflictNotice, ForkNotice, LatencyProbe, LatencyReply>;

}  // namespace neap
