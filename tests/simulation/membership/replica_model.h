#pragma once

#include <set>

#include "membership/membership.h"

namespace neap {

/// Makes the proposals that a site's shard replicas would make, with no data to copy.
class ReplicaModel {
 public:
  explicit ReplicaModel(Membership& membership);

 private:
  void handle_view(const ViewChange& change);
  void advance_shard(ShardId shard, const ShardConfig& config);

  Membership& membership_;
  std::set<ShardId> local_shards_;
};

}  // namespace neap
