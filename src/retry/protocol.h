// Retries: a task that has failed or is overdue on its site, the *origin*, runs on another, the *server*. Over
// Service::kRetry.
//
//   Offer          To a few sites. Each keeps it until it has a free worker and, by its own run times, finds the task
//                  overdue.
//   Acceptance     The origin answers the first with Start, and sends Cancellation to the other sites.
//   Start          The task's inputs.
//   ItemRequest -> ItemSnapshot   For each undeclared access.
//   Completion     The task's result, or its error.
//   Heartbeat      Each second from the origin, and echoed by the server.
//   Cancellation   From either side.
//
// The frame and its transaction never leave the origin, which commits the first successful result and drops all others.
// So effects count once, and all of this is soft state: if a message is lost, the heartbeats stop or disagree, and the
// origin makes new offers.
#pragma once

#include "execution/sampling/audit_protocol.h"
#include "membership/messenger.h"

namespace neap::retry {

struct Offer {
  ProgramUid program;
  uint32_t microthread = 0;
  int64_t age_ns = 0;       ///< For how long the task's current run has lasted.
  bool has_no_run = false;  ///< It has failed, so the server need not find it overdue.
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

struct Start {
  Sha256Digest module_digest{};
  int64_t timeout_ns = 0;  ///< Between two heartbeats.
  bool is_only_run = false;
  Payload task;
};

struct ItemRequest {
  abi::Access access;
};

struct Completion {
  Payload result;
};

struct Heartbeat {
  uint64_t sent_count = 0;  ///< Of the sender's requests or snapshots.
  bool is_queued = false;   ///< From the server: the run waits for a worker.
};

struct Cancellation {};

using Content =
    std::variant<Offer, Acceptance, Fragment, Start, ItemRequest, ItemSnapshot, Completion, Heartbeat, Cancellation>;

struct Envelope {
  TaskId task = 0;      ///< The origin's id.
  uint64_t run_id = 0;  ///< Random for each Start, and 0 before it.
  bool is_from_server = false;
  Content content;
};

inline constexpr Duration kPollInterval = std::chrono::milliseconds(20);
/// An origin renews or cancels each offer within this time.
inline constexpr Duration kMaxOfferInterval = std::chrono::seconds(5);

/// One side's end of the messages about one task.
struct Channel {
  Messenger& messenger;
  SiteId peer = kNoSite;
  TaskId task = 0;
  uint64_t run_id = 0;
  bool is_server = false;

  void send_content(Content content) const;
  /// Sends what does not fit into one message, and returns the rest.
  Payload send_fragments(Message message) const;
};

class PayloadAssembler {
 public:
  void add_fragment(Fragment fragment);
  /// Returns nullopt if a fragment is missing.
  std::optional<Message> complete_payload(Payload payload);

 private:
  std::vector<Buffer> attachments_;
};

}  // namespace neap::retry
