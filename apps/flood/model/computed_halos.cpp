#include "model/computed_halos.h"

namespace flood {
namespace {

/// Returns a box that contains the cells of `side` that are deeper than kDryDepth or have a discharge.
Box bound_wet_cells(const SentHalo& side) {
  const auto [columns, rows] = side.box;
  const size_t plane_size = side.box.get_cell_count();
  std::vector<Word> column_flags(columns.get_length());
  Box wet_box;
  for (int row = rows.begin; row < rows.end; ++row) {
    const Word* __restrict depths = &side.words[side.box.get_offset(columns.begin, row)];
    Word row_flags = 0;
    for (size_t index = 0; index < column_flags.size(); ++index) {
      // The shift drops the sign of a zero.
      const Word flags = static_cast<Word>(depths[index] > kDryDepth) |
                         (depths[plane_size + index] | depths[2 * plane_size + index]) << 1;
      column_flags[index] |= flags;
      row_flags |= flags;
    }
    wet_box.rows = row_flags != 0 ? enclose(wet_box.rows, {row, row + 1}) : wet_box.rows;
  }
  for (int column = columns.begin; const Word flags : column_flags) {
    wet_box.columns = flags != 0 ? enclose(wet_box.columns, {column, column + 1}) : wet_box.columns;
    ++column;
  }
  return wet_box;
}

}  // namespace

ComputedHalos::ComputedHalos(const Box& cells, const Box& outer_box) : outer_box_(outer_box) {
  const auto [columns, rows] = outer_box;
  sides_[0].assign_box({columns, {rows.begin, cells.rows.begin}});
  sides_[1].assign_box({{columns.begin, cells.columns.begin}, cells.rows});
  sides_[2].assign_box({{cells.columns.end, columns.end}, cells.rows});
  sides_[3].assign_box({columns, {cells.rows.end, rows.end}});
}

std::vector<Halo> ComputedHalos::list_halos() const {
  std::vector<Halo> halos;
  for (const SentHalo& side : sides_) {
    if (!side.box.is_empty()) {
      halos.push_back({side.box, bound_wet_cells(side), side.words.data()});
    }
  }
  return halos;
}

}  // namespace flood
