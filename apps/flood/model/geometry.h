// Half-open ranges of cells. Column 0 is the raster's first column ("west") and row 0 its first row ("north").
#pragma once

#include <algorithm>
#include <cstddef>

namespace flood {

struct Interval {
  int begin = 0;
  int end = 0;

  [[nodiscard]] bool is_empty() const { return end <= begin; }
  [[nodiscard]] int get_length() const { return std::max(end - begin, 0); }
  [[nodiscard]] bool contains(int index) const { return begin <= index && index < end; }
  bool operator==(const Interval&) const = default;
};

inline Interval intersect(Interval first, Interval second) {
  return {std::max(first.begin, second.begin), std::min(first.end, second.end)};
}

/// Returns the smallest interval that contains both.
inline Interval enclose(Interval first, Interval second) {
  if (first.is_empty() || second.is_empty()) {
    return first.is_empty() ? second : first;
  }
  return {std::min(first.begin, second.begin), std::max(first.end, second.end)};
}

/// An empty interval stays empty.
inline Interval dilate(Interval interval, int margin) {
  return interval.is_empty() ? Interval{} : Interval{interval.begin - margin, interval.end + margin};
}

struct Box {
  Interval columns;
  Interval rows;

  [[nodiscard]] bool is_empty() const { return columns.is_empty() || rows.is_empty(); }
  [[nodiscard]] size_t get_cell_count() const { return static_cast<size_t>(columns.get_length()) * rows.get_length(); }
  /// Returns the index of a cell in a row-major array of the box.
  [[nodiscard]] size_t get_offset(int column, int row) const {
    return static_cast<size_t>(row - rows.begin) * columns.get_length() + (column - columns.begin);
  }
};

struct Cell {
  int column = 0;
  int row = 0;

  [[nodiscard]] Box get_box() const { return {{column, column + 1}, {row, row + 1}}; }
  bool operator==(const Cell&) const = default;
};

/// The row-major order.
inline bool is_cell_before(Cell first, Cell second) {
  return first.row != second.row ? first.row < second.row : first.column < second.column;
}

inline Box intersect(const Box& first, const Box& second) {
  return {intersect(first.columns, second.columns), intersect(first.rows, second.rows)};
}

inline Box enclose(const Box& first, const Box& second) {
  if (first.is_empty() || second.is_empty()) {
    return first.is_empty() ? second : first;
  }
  return {enclose(first.columns, second.columns), enclose(first.rows, second.rows)};
}

inline Box dilate(const Box& box, int margin) { return {dilate(box.columns, margin), dilate(box.rows, margin)}; }

}  // namespace flood
