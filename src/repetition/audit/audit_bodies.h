#pragma once

#include "platform/event_loop.h"
#include "repetition/protocol.h"

namespace neap {

/// Returns the record with `key` in this site's replica of `shard`, if there is one.
using ReplicaReader = std::function<std::optional<Message>(ShardId shard, const std::string& key)>;

/// The bodies that the inputs of an audit may refer to: see AuditTerms.
class AuditBodies {
 public:
  explicit AuditBodies(EventLoop& loop) : loop_(loop) {}

  void set_replica_reader(ReplicaReader read_replica) { read_replica_ = std::move(read_replica); }
  /// Replaces the references of `inputs` whose bodies are here, and returns whether none remains.
  bool resolve_references(Message& inputs, const repetition::AuditTerms& terms);
  /// Keeps the outputs of a passed sample for a short time, since the next samples may use them.
  void add_outputs(BodyId first_id, TaskResult& result);
  size_t count_output_bytes() const;
  void drop_outputs() { outputs_.clear(); }

 private:
  struct Output {
    Buffer body;
    TimePoint expiry_time;
  };

  std::optional<Buffer> find_body(BodyId id, const repetition::AuditTerms& terms) const;
  void expire_outputs();

  EventLoop& loop_;
  ReplicaReader read_replica_;
  std::map<BodyId, Output> outputs_;
  Timer expiry_timer_{loop_};
};

}  // namespace neap
