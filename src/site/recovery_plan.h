#pragma once

#include <neap/client.h>

#include "membership/recovery_order.h"

namespace neap {

/// For each shard of which a site has a copy, the epoch of the copy's last batch.
using CopyEpochs = std::map<ShardId, uint64_t>;

struct RecoverySurvey {
  View view;  ///< The newest that any site knows, even if it is not known to be committed.
  bool has_quorum = false;
  std::vector<SiteId> committed_voters;  ///< Of the newest view that is known to be committed.
  uint64_t committed_view_number = 0;
  std::map<SiteId, CopyEpochs> copies;  ///< Has an entry for each site that answered.
  std::set<ProcessId> running_processes;
  std::map<ProcessId, int64_t> last_view_unix_ms;  ///< See ViewReceipt.
  std::map<SiteId, std::set<ShardId>> old_copies;  ///< See recovery_protocol::Response.
  std::set<SiteId> unproven_sites;                 ///< The sole voters that run on copies of their disks.

  bool is_cluster_available() const;
};

struct PlannedRecovery {
  RecoveryPlan plan;
  RecoveryOrder order;
};

/// Gives up the sites that did not answer, if the cluster waits for any. Throws ClientError if `survey` shows that its
/// own view cannot be relied on.
PlannedRecovery plan_recovery(const RecoverySurvey& survey);

}  // namespace neap
