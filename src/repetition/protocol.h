// How a site, the *requester*, has a task repeated on another, the *server*. Over Service::kRetry.
//
//   Offer          To a few sites, for a retry or the required audit of a long task. Each keeps it until it has a
//                  worker and, for a second run, finds the task overdue by its own run times.
//   Acceptance     The requester answers with Start, and sends Cancellation to the other sites.
//   Start          The task's inputs. A short audit and an arbitration have no offer.
//   ItemRequest -> ItemSnapshot   For each undeclared access of a retry. Other runs have all answers in their inputs.
//   Completion     The result of a retry, or the digests of any other run.
//   Heartbeat      From the requester, and echoed by the server.
//   Cancellation   From either side.
//
// A sample is only a Start, which a SampleReport may answer. A GroupContent belongs to group_protocol.h.
//
// The frame and its transaction never leave the requester of a retry, which commits the first successful result and
// drops all others. So effects count once, and all of this is soft state: if a message is lost, the heartbeats stop or
// disagree, and the requester tries again.
#pragma once

#include "membership/messenger.h"
#include "program/shard_messages.h"
#include "repetition/group_protocol.h"
#include "repetition/purpose.h"
#include "repetition/task_inputs.h"

namespace neap::repetition {

/// One passed audit stands for all of an attempt's required audits with its origin, its microthread and no further kind
/// of effect.
struct AuditClass {
  SiteId origin = kNoSite;
  uint32_t microthread = 0;
  uint32_t effect_bits = 0;  ///< 0 if the audit is of no class.

  bool includes_class(const AuditClass& other) const {
    return origin == other.origin && microthread == other.microthread && other.effect_bits != 0 &&
           (other.effect_bits & ~effect_bits) == 0;
  }
};

struct Offer {
  RepetitionPurpose purpose = RepetitionPurpose::kRetry;
  AttemptId attempt;  ///< A retry gives only the program.
  uint32_t microthread = 0;
  int64_t time_ns = 0;     ///< The age of a second run's task, or the run time of an audit's.
  AuditClass audit_class;  ///< Unless it is empty, a server that has passed an audit of it sends a Completion at once.
  int64_t delay_ns = 0;    ///< An audit is not accepted sooner, except by the first choice if it has no class.
  bool is_first_choice = false;
};

struct Acceptance {
  int64_t run_time_ns = 0;  ///< The server's estimate for itself, or 0.
};

/// Carries attachments of the next Payload ahead of it, since one message cannot hold all that a task may use.
struct Fragment {
  uint64_t first_index = 0;
  std::vector<Buffer> attachments;
};

struct Payload {
  uint64_t first_index = 0;  ///< The number of attachments that came in fragments.
  Message rest;
  uint32_t header_part_count = 0;  ///< If not 0, the header is the concatenation of this many last attachments.
};

/// What an audit compares its run with.
struct AuditTerms {
  AuditClass audit_class;  ///< After a retry or a failover, its origin is not the requester.
  std::string microthread_name;
  uint64_t run_time_ns = 0;
  uint64_t input_digest = 0;
  uint64_t result_digest = kNoDigest;
  /// A reference in the inputs is to a body under `body_key_prefix` in the server's replica of `shard`, or to an output
  /// of an earlier sample, which serves once.
  ShardId shard = kNoShard;
  std::string body_key_prefix;
  BodyId first_output_id = 0;
  bool is_speed_sample = false;
};

struct Start {
  RepetitionPurpose purpose = RepetitionPurpose::kRetry;
  AttemptId attempt;
  Sha256Digest module_digest{};
  Payload inputs;                   ///< An encoded TaskInputs.
  std::optional<AuditTerms> terms;  ///< If is_audit(purpose).
  int64_t timeout_ns = 0;           ///< The server drops the run after this time without a heartbeat.
};

struct ItemRequest {
  abi::Access access;
};

struct Completion {
  /// An audit has AuditTerms::result_digest here, or another digest once the coordinator has saved the dispute. A run
  /// that has failed has none.
  std::vector<uint64_t> digests;
  std::optional<Payload> result;  ///< Of a retry: an encoded TaskResult, which may be a failure.
};

struct Heartbeat {
  uint64_t sent_count = 0;  ///< Of the sender's requests or snapshots.
  bool is_queued = false;   ///< From the server: the run waits for a worker.
  bool is_awaited = false;  ///< From the requester: a kRequiredAudit has become a kAwaitedAudit.
};

struct Cancellation {};

struct SampleReport {
  uint64_t origin_time_ns = 0;
  uint64_t auditor_time_ns = 0;
  /// The task writes no item, so any site could have taken it, and the auditor had an idle worker while it ran.
  bool was_auditor_available = false;
  bool is_speed_sample = false;
};

using Content = std::variant<Offer, Acceptance, Fragment, Start, ItemRequest, ItemSnapshot, Completion, Heartbeat,
                             Cancellation, SampleReport, GroupContent>;

struct Envelope {
  uint64_t request_id = 0;  ///< The same for all offers and runs of one task.
  uint64_t run_id = 0;      ///< Random for each Start, and 0 before it.
  bool is_from_server = false;
  bool is_audit = false;  ///< All messages of a run have one priority, so that none overtakes another.
  Content content;
};

inline constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// A requester renews or cancels each offer within this time.
inline constexpr Duration kMaxOfferInterval = std::chrono::seconds(5);

/// Totals since the process started. See EngineCounters.
struct AuditCounters {
  uint64_t task_count = 0;
  uint64_t mismatch_count = 0;
  uint64_t run_time_ns = 0;
  uint64_t sent_bytes = 0;
};

/// One side's end of the messages about one task.
struct Channel {
  Messenger& messenger;
  SiteId peer = kNoSite;
  uint64_t request_id = 0;
  uint64_t run_id = 0;
  bool is_server = false;
  AuditCounters* audit_counters = nullptr;  ///< Set for an audit, whose messages have the lowest priority.

  Priority get_priority() const { return audit_counters != nullptr ? Priority::kBackground : Priority::kBulk; }
  void send_content(Content content) const;
  /// Sends what does not fit into one message, and returns the rest.
  Payload send_fragments(Message message) const;
  /// The inputs of `start` are whole.
  void send_start(Start start) const;
};

class PayloadAssembler {
 public:
  void add_fragment(Fragment fragment);
  /// Returns nullopt if a fragment is missing.
  std::optional<Message> complete_payload(Payload payload);

 private:
  std::vector<Buffer> attachments_;
};

}  // namespace neap::repetition
