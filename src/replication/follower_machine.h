// What the layers above may run on a follower of a recomputable shard: its backup, or a candidate for that role.
//
//   1. A FollowerMachine starts once the follower's copy is complete. It sees each later batch, and computes from it.
//   2. It sends *confirmations* of its progress, which the primary's StateMachine::handle_confirmations() receives.
//   3. Once all followers have confirmed a value, the StateMachine puts it as a *derived* one. The batch then omits it,
//      and each follower takes it from its machine. A follower that cannot do so closes its stream, and catches up.
//
// The machine's state is soft. A snapshot replaces the machine, and a confirmation is valid only in its stream.
#pragma once

#include "replication/shard.h"

namespace neap {

/// A follower's handle on its shard. It outlives the FollowerMachine.
class FollowedShard {
 public:
  virtual ~FollowedShard() = default;

  virtual ShardId get_id() const = 0;
  virtual SiteId get_primary_site() const = 0;
  /// Visits the records under `prefix` that have their values, in key order and without `prefix`.
  virtual void scan_records(std::string_view prefix, const Storage::Visitor& visitor) const = 0;
  /// Replaces the previous confirmation. It travels with the next receipt and may be lost, so the machine repeats it
  /// while the primary needs it.
  virtual void send_confirmation(Message confirmation) = 0;
  /// Reports a checksum mismatch in the value that `description` names. The follower then repairs its records.
  virtual void report_damage(std::string_view description) = 0;
};

class FollowerMachine {
 public:
  virtual ~FollowerMachine() = default;

  /// Called for each mutation of a batch before it is applied, except for a placeholder.
  virtual void handle_mutation(const Mutation& mutation) = 0;
  /// Called once FollowedShard::scan_records() shows the batch.
  virtual void handle_batch_applied() = 0;
  /// Returns the derived value that the next batch puts under `key`, or nullopt if it has not been computed.
  virtual std::optional<Message> find_derived_value(const std::string& key) const = 0;
};

}  // namespace neap
