#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

namespace neap {

struct Extent {
  size_t offset = 0;
  size_t size = 0;
};

/// Disjoint byte ranges. Adjacent ones are merged.
class ExtentSet {
 public:
  /// `extent` is not empty and overlaps no other.
  void add_extent(Extent extent);
  /// Removes the first `size` bytes of the smallest extent that has as many, and returns their offset.
  std::optional<size_t> take_best_fit(size_t size);
  /// Removes and returns the last bytes of the smallest extent, at most `max_size`. The set is not empty.
  Extent take_smallest(size_t max_size);

  size_t get_byte_count() const { return byte_count_; }

 private:
  absl::btree_map<size_t, size_t> sizes_by_end_;
  absl::btree_set<std::pair<size_t, size_t>> sizes_and_ends_;
  size_t byte_count_ = 0;
};

}  // namespace neap
