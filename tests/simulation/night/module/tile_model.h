// What the module modelled_flood shares with the simulation that runs it.
#pragma once

#include <array>
#include <cstdint>

#include "model/geometry.h"

namespace flood {

/// The executor replaces a token, item or output that starts with a Placeholder by a body of `byte_count` bytes, and
/// adds `duration_us` to the task's duration.
struct Placeholder {
  static constexpr int32_t kMarker = 0x504C4844;

  int32_t marker = kMarker;
  int32_t byte_count = 0;
  int32_t duration_us = 0;
};

inline constexpr int kPartsPerSide = 8;
/// A tile's input starts with one for each member: the time at which rain first falls on the centre of each of its
/// parts, row by row. The part is wet from then on.
using WettingTimes = std::array<float, size_t{kPartsPerSide} * kPartsPerSide>;

inline constexpr int kMaxMemberCount = 16;
/// Of a larger input, a task sees only this many bytes.
inline constexpr size_t kVisibleInputBytes = kMaxMemberCount * sizeof(WettingTimes);

/// Returns the part of `cells` that has `index` in WettingTimes.
inline Box get_part_cells(const Box& cells, int index) {
  const auto get_part = [](Interval interval, int position) -> Interval {
    return {interval.begin + interval.get_length() * position / kPartsPerSide,
            interval.begin + interval.get_length() * (position + 1) / kPartsPerSide};
  };
  return {get_part(cells.columns, index % kPartsPerSide), get_part(cells.rows, index / kPartsPerSide)};
}

/// The sequential program's time for one cell update on a machine of the mean speed.
inline constexpr double kSequentialUpdateNs = 1.75;

}  // namespace flood
