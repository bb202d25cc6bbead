#pragma once

#include "execution/frames/anchor_table.h"
#include "memory/item_space.h"

namespace neap {

/// The reclaimed elements of one attempt whose directory is this shard, as replicated index ranges.
///
/// The encoding is lossless, because a depth that was rounded up would fail a race-free program and one that was
/// rounded down would hide a race. Consecutive elements share a range if one microthread freed them at depths in
/// arithmetic progression, and the same keys have fired on them.
class ElementRanges {
 public:
  struct Element {
    AbsentElement state;
    FiredKeys fired_keys;
  };

  ElementRanges(Shard& shard, std::string key_prefix, const RecordMap& records);

  bool contains(const ItemId& id) const;
  /// `id` is not yet contained.
  void insert_element(const ItemId& id, Element element);
  /// Removes and returns the contained element `id`. Its move count may exceed the one that was inserted.
  Element take_element(const ItemId& id);

  void collect_changes(std::vector<Mutation>& mutations);

 private:
  struct Range {
    Element first;
    uint64_t element_count = 1;
    uint64_t depth_step = 0;  ///< Modulo 2^64, so depths can also descend.
  };

  /// Merges the range that starts at `start` into its predecessor, if that loses nothing.
  void merge_with_predecessor(const ItemId& start);
  void put_range(const ItemId& start, Range range);
  void erase_range(const ItemId& start);

  Shard& shard_;
  std::string key_prefix_;
  absl::btree_map<ItemId, Range> ranges_;
  /// The starts of the changed ranges, each with whether it has a record.
  absl::btree_map<ItemId, bool> changed_starts_;
};

}  // namespace neap
