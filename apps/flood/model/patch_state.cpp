#include "model/patch_state.h"

#include <algorithm>
#include <cstring>

namespace flood {
namespace {

constexpr size_t kArrivalWordCount = sizeof(Arrival) / sizeof(Word);

size_t get_stored_word_count(size_t cell_count) { return 3 * cell_count + cell_count / 2; }

}  // namespace

int get_strip_count(const Box& cells) { return (cells.columns.get_length() - 1) / kMaxStripWidth + 1; }

Interval get_strip_columns(const Box& cells, int strip) {
  const int block_count = align_to_blocks(cells.columns).get_length() / kBlockWidth;
  const auto get_first_column = [&](int index) {
    return cells.columns.begin + block_count * index / get_strip_count(cells) * kBlockWidth;
  };
  return {get_first_column(strip), get_first_column(strip + 1)};
}

size_t get_state_capacity(const Box& cells) {
  const size_t cell_count = Box{align_to_blocks(cells.columns), cells.rows}.get_cell_count();
  return StateView(cells, {}).get_first_plane_offset() + get_stored_word_count(cell_count) +
         cell_count * kArrivalWordCount;
}

StateView::StateView(const Box& cells, std::span<const Word> words)
    : cells_(cells), words_(words.empty() ? nullptr : words.data()) {}

uint32_t StateView::get_first_plane_offset() const {
  const size_t row_bytes = sizeof(StoredRow) + get_strip_count(cells_) * sizeof(Interval);
  const size_t word_count = (sizeof(Header) + cells_.rows.get_length() * row_bytes) / sizeof(Word);
  return align_to_blocks({0, static_cast<int>(word_count)}).end;
}

std::span<const Arrival> StateView::get_arrivals() const {
  if (words_ == nullptr) {
    return {};
  }
  return {reinterpret_cast<const Arrival*>(words_ + get_header().arrival_offset), get_header().arrival_count};
}

std::span<const Word> StateView::get_words() const {
  return {words_, words_ == nullptr ? 0 : get_header().arrival_offset + get_header().arrival_count * kArrivalWordCount};
}

void StateView::copy_row(Plane plane, Interval columns, int row, Word* __restrict destination) const {
  const Interval stored = intersect(columns, get_stored_columns(row));
  if (stored != columns) {
    std::fill_n(destination, columns.get_length(), 0);
  }
  if (stored.is_empty()) {
    return;
  }
  const StoredCells cells = get_cells(stored.begin, row);
  Word* words = destination + (stored.begin - columns.begin);
  const auto assign_words = [&](auto get_word) {
    for (int index = 0; index < stored.get_length(); ++index) {
      words[index] = get_word(index);
    }
  };
  if (plane == Plane::kDischargeX) {
    assign_words([&](int index) { return cells.discharges_x[index] & ~0xffU; });
  } else if (plane == Plane::kDischargeY) {
    assign_words(
        [&](int index) { return Word{cells.discharges_y[index]} << 16 | (cells.discharges_x[index] & 0xff) << 8; });
  } else if (plane == Plane::kDepth) {
    assign_words([&](int index) { return cells.depths[index]; });
  } else {
    assign_words([&](int index) { return cells.peak_depths[index] & ~kFroudeLimitedFlag; });
  }
}

Box StateView::bound_wet_cells(const Box& box) const {
  Box wet_box;
  for (int strip = 0; strip < get_strip_count(cells_); ++strip) {
    for (int row = box.rows.begin; row < box.rows.end; ++row) {
      wet_box = enclose(wet_box, {intersect(get_wet_columns(row, strip), box.columns), {row, row + 1}});
    }
  }
  return wet_box;
}

std::vector<Word> StateView::copy_plane(Plane plane, const Box& box) const {
  std::vector<Word> words(box.get_cell_count());
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    copy_row(plane, box.columns, row, &words[box.get_offset(box.columns.begin, row)]);
  }
  return words;
}

void StateWriter::assign_layout(std::span<const Interval> stored_columns, size_t arrival_count) {
  uint32_t offset = get_first_plane_offset();
  std::memset(&to_mutable(*words_), 0, offset * sizeof(Word));
  for (int row = cells_.rows.begin; const Interval columns : stored_columns) {
    to_mutable(get_row(row++)) = {columns, offset};
    offset += get_stored_word_count(columns.get_length());
  }
  to_mutable(get_header()) = {offset, static_cast<uint32_t>(arrival_count)};
}

void StateWriter::set_arrivals(size_t first_index, std::span<const Arrival> arrivals) {
  std::copy(arrivals.begin(), arrivals.end(), &to_mutable(*get_arrivals().data()) + first_index);
}

void StateWriter::assign_dense_layout() {
  assign_layout(std::vector(cells_.rows.get_length(), align_to_blocks(cells_.columns)), 0);
  const std::span<const Word> planes = get_words().subspan(get_first_plane_offset());
  std::memset(&to_mutable(planes.front()), 0, planes.size_bytes());
}

void StateWriter::copy_cells(const StateView& source, Interval columns, int row) {
  if (columns.is_empty()) {
    return;
  }
  const Interval copied = intersect(columns, source.get_stored_columns(row));
  const auto copy_array = [&](auto array) {
    if (copied != columns) {
      std::fill_n(get_cells(columns.begin, row).*array, columns.get_length(), 0);
    }
    if (!copied.is_empty()) {
      std::copy_n(source.get_cells(copied.begin, row).*array, copied.get_length(), get_cells(copied.begin, row).*array);
    }
  };
  copy_array(&StoredCells::depths);
  copy_array(&StoredCells::discharges_x);
  copy_array(&StoredCells::discharges_y);
  copy_array(&StoredCells::peak_depths);
}

void StateWriter::add_arrival(Arrival arrival) {
  ++to_mutable(get_header()).arrival_count;
  to_mutable(get_arrivals().back()) = arrival;
}

}  // namespace flood
