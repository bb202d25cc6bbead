// What the state machines do after a shard reset (see replication/shard_reset.h).
//
// A catalog shard restarts or fails its unfinished programs. A work shard drops its attempts, sends each named item
// that it owns to the item's catalog shard, and then sends SalvageEnd to all of them. An item that was in a dropped
// message, or whose deltas are in several shards, is sent as ItemFragments, which the catalog shard assembles after the
// last SalvageEnd. An item that it still lacks may have had a part in a lost shard, and is marked as lost.
#pragma once

#include "memory/item_space.h"
#include "program/fragment_table.h"

namespace neap {

/// Empties the work shard that has `records`. Returns the mutations that must precede all others in its next batch.
std::vector<Mutation> salvage_work_shard(MemoryServices& services, Shard& shard, const RecordMap& records);

/// The work shards whose SalvageEnd a catalog shard has yet to receive.
class SalvageBarrier {
 public:
  SalvageBarrier(RecordJournal& journal, ItemSpace& items, const RecordMap& records);

  /// Resets the items of `shard`, which has `records`, and awaits the work shards of `view` that were reset.
  void await_shards(Shard& shard, const RecordMap& records, const View& view);
  void add_fragment(ShardId sender, ItemFragment fragment);
  void add_counts(ShardId sender, ChannelCounts counts);
  void remove_shard(ShardId shard);

 private:
  /// Ends the salvage if no shard is awaited.
  void update_state();

  RecordJournal& journal_;
  ItemSpace& items_;
  FragmentTable fragments_;
  std::set<ShardId> awaited_shards_;
};

}  // namespace neap
