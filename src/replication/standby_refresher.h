// Keeps most of a large durable shard on a third site, its standby.
//
// After a crash, a durable shard saves nothing until a new backup has all its records on disk. The placement policy
// gives that role to the standby, whose catch-up then omits the values that it already has.
//
// A refresh is a catch-up whose follower is never required or proposed, and whose stream closes when it ends. So the
// standby's copy is that of an abandoned candidate: no batch waits for it, and no recovery reads it. A refresh is due
// when enough large records have changed and then stayed the same for a while. Data that is rewritten all the time
// causes none.
#pragma once

#include "replication/log_sender.h"

namespace neap::replication {

class StandbyRefresher {
 public:
  StandbyRefresher(ShardContext& context, const ReplicaStore& store) : context_(context), store_(store) {}

  /// Returns null between refreshes.
  LogSender* get_stream() const { return stream_.get(); }
  /// Ends a refresh that is complete, too slow or no longer allowed, and schedules the next. Call it after each view
  /// and each receipt. A candidate has precedence.
  void advance_refresh(bool has_candidate);

 private:
  /// Returns the size of the large records up to `checked_generation_` that the standby lacks, or holds in vain.
  uint64_t count_outdated_bytes() const;
  uint64_t count_bytes_before(uint64_t generation) const;
  void schedule_check();

  ShardContext& context_;
  const ReplicaStore& store_;
  std::optional<ProcessId> standby_;
  /// The standby has the records of earlier generations than this, whose large ones had `refreshed_bytes_`.
  uint64_t refreshed_generation_ = 0;
  uint64_t refreshed_bytes_ = 0;
  /// The records of earlier generations than this existed when the timer last started.
  uint64_t checked_generation_ = 0;
  uint64_t epoch_ = 0;
  std::unique_ptr<LogSender> stream_;
  Timer timer_{context_.get_platform().loop};
};

}  // namespace neap::replication
