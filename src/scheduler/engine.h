#pragma once

#include <memory>

#include "catalog/catalog_protocol.h"
#include "execution/engine_counters.h"
#include "membership/membership.h"
#include "membership/messenger.h"
#include "platform/platform.h"
#include "replication/shard.h"
#include "task/executor.h"

namespace neap {

class CheckpointStore;

/// The dataflow machine of one site. It supplies the contents of the shards of which the site is the primary, runs
/// their frames, steals when idle and routes client requests. It must outlive the state machines that it restores.
class Engine : public StateMachineFactory {
 public:
  using RequestId = uint64_t;
  using ReplyHandler = absl::AnyInvocable<void(catalog::Reply)>;

  /// Sends `request` to the responsible shard, and again after failovers, until it is answered or cancelled.
  /// `on_reply` never runs inside this call.
  virtual RequestId submit_request(catalog::Request request, ReplyHandler on_reply) = 0;
  /// Drops the reply handler. The request may still take effect.
  virtual void cancel_request(RequestId request) = 0;
  /// Returns why an unanswered request is stalled according to the view, or an empty string.
  virtual std::string explain_request(RequestId request) const = 0;

  /// Stops the workers at once and for good. Frames stay in their shards, where other sites can steal them.
  virtual void stop_workers() = 0;
  /// Gives audits the records of this site's replicas: `read_replica` returns that of a shard and a key, if it exists.
  virtual void set_replica_reader(std::function<std::optional<Message>(ShardId, const std::string&)> read_replica) = 0;
  virtual EngineCounters get_counters() const = 0;
  /// Returns the catalog shards of this site with a result that is about to get its third copy.
  virtual std::set<ShardId> list_shards_awaiting_result_copies() const = 0;
};

/// The engine does not use the platform's network or storage directly. Without a `checkpoint_store`, programs take no
/// checkpoints.
std::unique_ptr<Engine> create_engine(Platform& platform, Membership& membership, Messenger& messenger,
                                      Executor& executor, CheckpointStore* checkpoint_store = nullptr);

}  // namespace neap
