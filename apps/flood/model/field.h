// A two-dimensional array for the row kernels.
#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "model/geometry.h"
#include "model/row_kernels.h"

namespace flood {

/// Extends `columns` to multiples of kBlockWidth.
inline Interval align_to_blocks(Interval columns) {
  if (columns.is_empty()) {
    return {};
  }
  return {columns.begin & -kBlockWidth, (columns.end + kBlockWidth - 1) & -kBlockWidth};
}

/// Indexed by the grid's own columns and rows. A column that is a multiple of kBlockWidth starts a cache line.
template <typename Value>
class Field {
 public:
  /// Covers `box`, extended to whole blocks, with zeros. One more cell on every side may be read. Keeps its allocation.
  void reset(const Box& box) {
    const Interval columns = align_to_blocks(box.columns);
    // An odd number of blocks in a row spreads the rows over the cache's sets.
    const int block_count = (columns.get_length() / kBlockWidth + 1) | 1;
    storage_box_ = {{columns.end - block_count * kBlockWidth, columns.end}, dilate(box.rows, 1)};
    blocks_.assign(storage_box_.get_cell_count() / kBlockWidth + 1, Block{});
  }

  [[nodiscard]] ptrdiff_t get_stride() const { return storage_box_.columns.get_length(); }

  /// Fields that cover the same box have the same offsets.
  [[nodiscard]] size_t get_offset(int column, int row) const { return storage_box_.get_offset(column, row); }
  Value* get_pointer(size_t offset) { return reinterpret_cast<Value*>(blocks_.data()) + offset; }
  Value* get_pointer(int column, int row) { return get_pointer(get_offset(column, row)); }

 private:
  struct alignas(sizeof(Value) * kBlockWidth) Block {
    std::array<Value, kBlockWidth> values;
  };

  Box storage_box_;
  std::vector<Block> blocks_;
};

}  // namespace flood
