#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>

namespace neap {

/// Values on disjoint half-open intervals.
template <class Value>
struct IntervalMap {
  struct Segment {
    uint32_t end = 0;
    Value value;
  };

  std::map<uint32_t, Segment> segments;  ///< By the start of the interval.

  /// Returns the segments that overlap the non-empty interval [begin, end).
  auto find_overlaps(uint32_t begin, uint32_t end) const {
    auto first = segments.upper_bound(begin);
    if (first != segments.begin() && std::prev(first)->second.end > begin) {
      --first;
    }
    return std::ranges::subrange(first, segments.lower_bound(end));
  }

  /// Stores `value` in the gaps of [begin, end), and calls `combine(existing value, value)` on the rest.
  template <class Combine>
  void overlay_value(uint32_t begin, uint32_t end, const Value& value, const Combine& combine) {
    if (begin >= end) {
      return;
    }
    split_at(begin);
    split_at(end);
    for (auto next = segments.lower_bound(begin); begin < end; ++next) {
      if (next != segments.end() && next->first == begin) {
        combine(next->second.value, value);
      } else {
        const uint32_t gap_end = next == segments.end() ? end : std::min(end, next->first);
        next = segments.emplace_hint(next, begin, Segment{gap_end, value});
      }
      begin = next->second.end;
    }
  }

  void split_at(uint32_t position) {
    const auto next = segments.lower_bound(position);
    if (next != segments.begin() && std::prev(next)->second.end > position) {
      Segment& left = std::prev(next)->second;
      segments.emplace_hint(next, position, left);
      left.end = position;
    }
  }
};

}  // namespace neap
