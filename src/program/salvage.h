// What the state machines do after a shard reset (see replication/shard_reset.h).
//
// A catalog shard restarts or fails its unfinished programs. A work shard drops its attempts, sends each named item
// that it owns to the item's catalog shard, and then sends SalvageEnd to all of them. An item that a catalog shard
// still lacks after the last SalvageEnd was in a lost shard or in a dropped message, and is marked as lost.
#pragma once

#include "memory/item_space.h"
#include "program/record_journal.h"

namespace neap {

/// Repeats the messages that the reset has dropped and that may arrive twice: those that list a name, or release the
/// chunks of a value or the inputs of a program.
void resend_dropped_messages(Shard& shard, const RecordMap& records);

/// Empties the work shard that has `records`. Returns the mutations that must precede all others in its next batch.
std::vector<Mutation> salvage_work_shard(MemoryServices& services, Shard& shard, const RecordMap& records);

/// The work shards whose SalvageEnd a catalog shard has yet to receive.
class SalvageBarrier {
 public:
  SalvageBarrier(RecordJournal& journal, const RecordMap& records);

  /// Awaits the work shards of `view` that were reset.
  void await_shards(const View& view);
  void remove_shard(ShardId shard);
  bool is_complete() const { return awaited_shards_.empty(); }

 private:
  void save_record();

  RecordJournal& journal_;
  std::set<ShardId> awaited_shards_;
};

}  // namespace neap
