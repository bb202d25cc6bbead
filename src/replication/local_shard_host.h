#pragma once

#include <map>
#include <memory>

#include "replication/shard.h"

namespace neap {

/// Hosts every shard of a view in one process, with no backup, network or disk. A batch counts as saved once it is cut.
class LocalShardHost {
 public:
  /// Restores an empty state machine for each shard of `view`, inside this call. Messages to other shards are dropped.
  LocalShardHost(EventLoop& loop, const View& view, StateMachineFactory& factory);
  LocalShardHost(const LocalShardHost&) = delete;
  LocalShardHost& operator=(const LocalShardHost&) = delete;
  ~LocalShardHost();

 private:
  class LocalShard;
  std::map<ShardId, std::unique_ptr<LocalShard>> shards_;
};

}  // namespace neap
