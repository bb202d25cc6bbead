#pragma once

#include <map>

#include "task/task.h"
#include "worker/effect_budget.h"

namespace neap {

/// The merged deltas of one task to one item, in one mode. However often the task repeats a delta, the set holds each
/// byte of the item at most once. Gaps are never filled, because the depth rule compares exact ranges.
class TaskDeltas {
 public:
  explicit TaskDeltas(AccessMode mode) : mode_(mode) {}

  AccessMode get_mode() const { return mode_; }
  /// The delta has passed check_delta(). Only the bytes that are new to the set count against `budget`.
  void add_delta(size_t offset, std::span<const std::byte> data, EffectBudget& budget);
  bool overlaps_range(size_t begin, size_t end) const;
  /// Appends one delta for each maximal contiguous range, in ascending order.
  void append_deltas(const ItemId& item, std::vector<ItemDelta>& deltas, CallOrigin origin = {}) const;

 private:
  AccessMode mode_;
  /// Disjoint and not empty, keyed by offset.
  std::map<size_t, std::vector<std::byte>> segments_;
};

}  // namespace neap
