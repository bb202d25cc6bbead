// The state of a patch as one array of words, which is also the end of a tile's item:
//
//   Header | a StoredRow for each row | the wet columns of each row and strip | the rows' planes | arrivals
//
// A row stores the arrays of StoredCells one after the other, and only for the blocks that water has approached. The
// other cells are 0. An empty array is a dry patch.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/packing.h"
#include "model/round_plan.h"
#include "model/row_kernels.h"

namespace flood {

using Word = uint32_t;

/// The first three are the *flow*, which is all that a step depends on.
enum class Plane : uint8_t { kDepth, kDischargeX, kDischargeY, kPeakDepth };
inline constexpr std::array kFlowPlanes = {Plane::kDepth, Plane::kDischargeX, Plane::kDischargeY};

constexpr int get_zero_bit_count(Plane plane) { return plane == Plane::kDepth ? 0 : kDischargeZeroBitCount; }

/// The end, in whole seconds, of the round in which a cell first exceeded `arrival_depth`.
struct Arrival {
  uint32_t cell_offset = 0;  ///< In a row-major array of the patch.
  uint32_t time_s = 0;
};

/// The words of a halo are a row-major array of its box for each of kFlowPlanes.
inline size_t get_halo_word_count(const Box& box) { return kFlowPlanes.size() * box.get_cell_count(); }
inline size_t get_halo_offset(const Box& box, Plane plane, int column, int row) {
  return static_cast<int>(plane) * box.get_cell_count() + box.get_offset(column, row);
}

/// The flow of the cells near a patch, which another patch owns.
struct Halo {
  Box box;
  Box wet_box;
  const Word* words = nullptr;
};

/// The flow, or its change, of a patch's cells that another patch or strip needs.
struct SentHalo {
  Box box;
  ScratchVector<Word> words;

  Word* get_words(Plane plane, int column, int row) { return &words[get_halo_offset(box, plane, column, row)]; }
  /// Keeps the allocation. The words must then be written.
  void assign_box(const Box& new_box) {
    box = new_box;
    words.resize(std::max(words.size(), get_halo_word_count(box)));
  }
};

/// Narrower strips repeat more halo work, and wider ones miss the caches more often (journal/flood-kernel.md).
inline constexpr int kMaxStripWidth = 800;
static_assert(kMaxStripWidth + 2 * (kMaxStepsPerRound + 2 * kBlockWidth) < kBlockSetSize * kBlockWidth);

/// A patch advances in strips of columns, whose rows stay in the L2 cache for a whole round.
int get_strip_count(const Box& cells);
/// Returns whole blocks.
Interval get_strip_columns(const Box& cells, int strip);

/// Returns the largest number of words that the state of `cells` can have.
size_t get_state_capacity(const Box& cells);

class StateView {
 public:
  /// The first column of `cells` starts a block.
  StateView(const Box& cells, std::span<const Word> words);

  /// These two accept any row.
  [[nodiscard]] Interval get_stored_columns(int row) const { return has_row(row) ? get_row(row).columns : Interval{}; }
  [[nodiscard]] Interval get_wet_columns(int row, int strip) const {
    return has_row(row) ? get_wet_entry(row, strip) : Interval{};
  }
  /// Returns the cells from `column`, which is stored. Only those of a StateWriter may be written.
  [[nodiscard]] StoredCells get_cells(int column, int row) const {
    const auto [columns, offset] = get_row(row);
    const ptrdiff_t length = columns.get_length();
    const int index = column - columns.begin;
    Word* words = const_cast<Word*>(words_) + offset;
    return {words + index, words + length + index, reinterpret_cast<uint16_t*>(words + 3 * length) + index,
            words + 2 * length + index};
  }
  /// Returns the start of the planes of `row`, which follow those of the row before, or null if there is no such row.
  [[nodiscard]] const Word* get_row_start(int row) const {
    return has_row(row) ? words_ + get_row(row).offset : nullptr;
  }
  [[nodiscard]] std::span<const Arrival> get_arrivals() const;
  [[nodiscard]] std::span<const Word> get_words() const;

  /// These give 0 for the cells that are not stored, which may be outside the patch.
  void copy_row(Plane plane, Interval columns, int row, Word* destination) const;
  [[nodiscard]] std::vector<Word> copy_plane(Plane plane, const Box& box) const;
  /// Returns a box that contains the wet cells of `box`.
  [[nodiscard]] Box bound_wet_cells(const Box& box) const;

 private:
  friend class StateWriter;

  struct Header {
    uint32_t arrival_offset;
    uint32_t arrival_count;
  };

  struct StoredRow {
    Interval columns;
    uint32_t offset;
  };

  friend size_t get_state_capacity(const Box& cells);

  [[nodiscard]] bool has_row(int row) const { return words_ != nullptr && cells_.rows.contains(row); }
  [[nodiscard]] const Header& get_header() const { return *reinterpret_cast<const Header*>(words_); }
  [[nodiscard]] const StoredRow& get_row(int row) const {
    return reinterpret_cast<const StoredRow*>(&get_header() + 1)[row - cells_.rows.begin];
  }
  [[nodiscard]] const Interval& get_wet_entry(int row, int strip) const {
    return reinterpret_cast<const Interval*>(
        &get_row(cells_.rows.end))[strip * cells_.rows.get_length() + row - cells_.rows.begin];
  }
  [[nodiscard]] uint32_t get_first_plane_offset() const;

  Box cells_;
  const Word* words_;
};

class StateWriter : public StateView {
 public:
  /// `words` has get_state_capacity(cells) elements, with any values.
  StateWriter(const Box& cells, std::span<Word> words) : StateView(cells, words) {}

  /// Sets the stored columns of each row. The planes, the wet columns and the arrivals must then be written.
  void assign_layout(std::span<const Interval> stored_columns, size_t arrival_count);
  /// Stores every cell, as dry.
  void assign_dense_layout();

  /// `columns` are stored. Those that `source` does not store become 0.
  void copy_cells(const StateView& source, Interval columns, int row);
  void set_wet_columns(int row, int strip, Interval columns) { to_mutable(get_wet_entry(row, strip)) = columns; }
  void set_arrivals(size_t first_index, std::span<const Arrival> arrivals);
  /// A cell has at most one.
  void add_arrival(Arrival arrival);

 private:
  template <typename Value>
  static Value& to_mutable(const Value& value) {
    return const_cast<Value&>(value);
  }
};

}  // namespace flood
