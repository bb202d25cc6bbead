// The one service that runs a task again: for a replay, an active backup, a retry, an audit or an arbitration.
//
//   repetition_group.h    The input type, and the interface for a site's own replicas.
//   repetition_queue.h    Runs every repetition of the site, by the rules of its purpose.
//   protocol.h            Has another site run one. repetition_placer.h and repetition_server.h are its two sides.
//   group_protocol.h      Has another site run a whole group, for precopy.h and replay_delegation.h.
//   retry/                Decides when and where a failed or overdue task runs again, and suspends a slow site.
//   audit/                Draws samples, places required audits, and resolves mismatches.
//
// Invariants:
//   - A task's effects commit only at the site that has its frame, and only once. Only a retry's result can commit.
//   - A result counts as audited only after a site other than its origin has reproduced its digest, or that of a task
//     of its class, or after the coordinator has saved its dispute.
//   - A repetition starts only when each of its references is resolved.
//   - A mismatch is disputed only if the digests of the inputs are equal.
#pragma once

#include "repetition/audit/audit_sender.h"
#include "repetition/remote_group.h"
#include "repetition/repetition_server.h"
#include "repetition/retry/retrying_executor.h"

namespace neap {

struct RepetitionService {
  using SampleHandler = std::function<void(SiteId auditor, const repetition::SampleReport& report)>;

  /// The site's own tasks go to `retrying_executor`, whose listener passes the events of repetitions to `queue`.
  RepetitionService(Platform& platform, Membership& membership, Messenger& messenger, Executor& executor,
                    const CatalogRequester& send_request, SampleHandler on_sample);

  /// Must be called before the event loop runs.
  void set_source(TaskSource& source);

  repetition::AuditCounters counters;
  RepetitionPlacer placer;
  SiteHealth health;
  RetryingExecutor retrying_executor;
  RepetitionQueue queue;
  AuditSender audit_sender;
  Arbiter arbiter;
  RepetitionServer server;
  RemoteGroupService remote_groups;
};

}  // namespace neap
