// Reclamation of the absent elements of collections: those that were freed, and anchors that were never written.
//
// The owner notes an element as a candidate whenever it finds it absent and unused. If the element is not noted again
// while a whole generation of others is, it returns to its directory by an ordinary transfer of ownership. There it
// becomes a candidate again, and finally its entry and its fired keys are replaced by a part of an ElementRanges range.
// The next access restores both exactly, so no program can observe any of this.
#pragma once

#include "execution/frames/element_ranges.h"

namespace neap {

class ElementReclaimer {
 public:
  ElementReclaimer(Platform& platform, ItemSpace& items, AnchorTable& anchors, ElementRanges ranges);

  /// Ignores an `id` that is not an absent element owned by this shard.
  void add_candidate(const ItemId& id);
  /// Reclaims the old generation if the young one is full. No Item reference may be in use.
  void reclaim_candidates();
  bool is_reclaimed(const ItemId& id) const { return ranges_.contains(id); }
  /// If `id` is reclaimed, restores its fired keys and returns the state for its entry.
  std::optional<AbsentElement> restore_element(const ItemId& id);

  void collect_changes(std::vector<Mutation>& mutations) { ranges_.collect_changes(mutations); }

 private:
  bool is_generation_full() const { return young_candidates_.size() > platform_.limits->absent_element_batch_size; }

  Platform& platform_;
  ItemSpace& items_;
  AnchorTable& anchors_;
  ElementRanges ranges_;
  absl::btree_set<ItemId> young_candidates_;
  absl::btree_set<ItemId> old_candidates_;
};

}  // namespace neap
