#pragma once

#include <functional>

#include "memory/item_fragment.h"
#include "program/record_journal.h"
#include "replication/shard_reset.h"

namespace neap {

/// What a catalog shard has received since a shard reset, to assemble its items that were moving or had remote deltas.
class FragmentTable {
 public:
  using ItemHandler = std::function<void(const ItemId& id, const FragmentValue& value, const DeltaSet& deltas)>;

  FragmentTable(RecordJournal& journal, const RecordMap& records);

  void add_fragment(ShardId origin, ItemFragment fragment);
  /// A shard's counts follow all its fragments.
  void add_counts(ShardId origin, ChannelCounts counts);
  /// Passes each item of which no fragment can be missing to `on_item`.
  void assemble_items(const ItemHandler& on_item) const;
  void erase_records();

 private:
  using Fragments = std::vector<std::pair<ShardId, ItemFragment>>;  ///< With their origins.

  void assemble_item(const Fragments& fragments, const ItemHandler& on_item) const;
  /// Returns whether both shards remain, and neither has continued from a copy that predates what the other has seen.
  bool are_consistent(ShardId first, ShardId second) const;
  bool is_current(ShardId origin, const ItemFragment& fragment) const;

  RecordJournal& journal_;
  std::map<ItemId, Fragments> fragments_;
  std::map<ShardId, ChannelCounts> counts_;
  uint64_t fragment_count_ = 0;
};

}  // namespace neap
