// How an incomplete backup completes its copy after the primary has failed.
//
// It asks the shard's predecessor for the missing values by key and version, one reply at a time. A version names one
// value for ever, so any answer is right. A predecessor that lacks a value has crashed too, and the backup then
// abandons its copy. A timeout sends an empty request, whose reply queues behind the values, so slow values are not
// sent twice.
#pragma once

#include "replication/replica_store.h"
#include "replication/retry_timer.h"
#include "replication/shard_context.h"

namespace neap::replication {

inline constexpr size_t kMaxRequestedCount = 512;

/// Answers from the site's loans to `shard`, and from its copy of the shard unless `store` is null.
ValueReply answer_value_request(const LoanTable& loans, ShardId shard, const ReplicaStore* store,
                                const ValueRequest& request);

class ValueFetcher {
 public:
  /// Sends the first request. `store` must have missing values.
  ValueFetcher(ShardContext& context, ReplicaStore& store);

  /// The fetcher must be destroyed once the store has no missing value.
  void handle_reply(const ValueReply& reply);

 private:
  void request_values();
  void send_request(ValueRequest request) const;

  ShardContext& context_;
  ReplicaStore& store_;
  RetryTimer probe_timer_;
  uint64_t request_id_ = 0;
  /// The first key of the last request.
  std::string first_key_;
};

}  // namespace neap::replication
