// What a restarted site does about a shard whose configuration names an earlier process of the site.
//
// While the other replica, the partner, is live and complete, that one catches it up as a candidate. Otherwise:
//   - If the earlier process closed the copy, it is complete, since nothing can be saved without a named replica. The
//     site proposes itself as primary.
//   - Else a recomputable copy is gone, and the site abandons it.
//   - Else a durable copy may be old. The site waits until the partner's site has restarted too, and they exchange
//     DiskReports. The site with the greater position proposes itself. That is complete if either disk is current.
//     If both disks predate the configured processes, the shard waits for `neap recover`.
//   - After `neap recover`, it does not wait for an excluded partner, and it starts a lost catalog shard empty.
// The proposal keeps the partner's old process as backup, so nothing is saved until a second site has caught up.
#pragma once

#include "replication/replica_store.h"
#include "replication/retry_timer.h"
#include "replication/shard_context.h"

namespace neap::replication {

class Recovery {
 public:
  Recovery(ShardContext& context, ReplicaStore& store);

  void handle_view_change();
  void handle_disk_synced();
  void handle_disk_report(const ProcessId& sender, const DiskReport& report);

 private:
  bool was_primary() const;
  const ProcessId& get_earlier_process() const;
  const ProcessId& get_partner() const;
  /// Returns whether the configuration names the earlier process, and no live, complete partner.
  bool is_recovery_needed() const;
  bool is_disk_old() const;
  void send_disk_report() const;

  ShardContext& context_;
  ReplicaStore& store_;
  RetryTimer report_timer_;
  bool has_reported_old_disks_ = false;
};

}  // namespace neap::replication
