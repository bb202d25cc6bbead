#include "base/extent_set.h"

namespace neap {

void ExtentSet::add_extent(Extent extent) {
  byte_count_ += extent.size;
  size_t end = extent.offset + extent.size;
  size_t size = extent.size;
  auto neighbour = sizes_by_end_.lower_bound(extent.offset);
  while (neighbour != sizes_by_end_.end() && neighbour->first - neighbour->second <= end) {
    end = std::max(end, neighbour->first);
    size += neighbour->second;
    sizes_and_ends_.erase({neighbour->second, neighbour->first});
    neighbour = sizes_by_end_.erase(neighbour);
  }
  sizes_by_end_.emplace_hint(neighbour, end, size);
  sizes_and_ends_.emplace(size, end);
}

std::optional<size_t> ExtentSet::take_best_fit(size_t size) {
  const auto found = sizes_and_ends_.lower_bound({size, 0});
  if (found == sizes_and_ends_.end()) {
    return std::nullopt;
  }
  const auto [found_size, end] = *found;
  sizes_and_ends_.erase(found);
  if (found_size == size) {
    sizes_by_end_.erase(end);
  } else {
    sizes_by_end_[end] = found_size - size;
    sizes_and_ends_.emplace(found_size - size, end);
  }
  byte_count_ -= size;
  return end - found_size;
}

Extent ExtentSet::take_smallest(size_t max_size) {
  const auto [size, end] = *sizes_and_ends_.begin();
  take_best_fit(size);
  if (size <= max_size) {
    return {end - size, size};
  }
  add_extent({end - size, size - max_size});
  return {end - max_size, max_size};
}

}  // namespace neap
