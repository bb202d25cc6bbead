#include "model/patch_state.h"

#include <algorithm>
#include <cstring>

#include "model/round_plan.h"

namespace flood {
namespace {

/// Narrower strips repeat more halo work, and wider ones miss the caches more often (journal/flood-kernel.md).
constexpr int kMaxStripWidth = 800;
static_assert(kMaxStripWidth + 2 * (kMaxStepsPerRound + kBlockWidth) <= kRowCapacity);
constexpr int kPrefetchRowCount = 12;
constexpr size_t kArrivalWordCount = sizeof(Arrival) / sizeof(Word);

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
  return StateView(cells, {}).get_first_plane_offset() +
         Box{align_to_blocks(cells.columns), cells.rows}.get_cell_count() * (kPlaneCount + kArrivalWordCount);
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

void StateView::copy_row(Plane plane, Interval columns, int row, void* destination) const {
  auto* words = static_cast<Word*>(destination);
  const auto clear_words = [&](Interval part) {
    if (!part.is_empty()) {
      std::memset(words + (part.begin - columns.begin), 0, part.get_length() * sizeof(Word));
    }
  };
  const Interval stored = intersect(columns, get_stored_columns(row));
  if (stored.is_empty()) {
    return clear_words(columns);
  }
  clear_words({columns.begin, stored.begin});
  std::memcpy(words + (stored.begin - columns.begin), get_pointer(plane, stored.begin, row),
              stored.get_length() * sizeof(Word));
  clear_words({stored.end, columns.end});
}

std::vector<Word> StateView::copy_plane(Plane plane, const Box& box) const {
  std::vector<Word> words(box.get_cell_count());
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    copy_row(plane, box.columns, row, &words[box.get_offset(box.columns.begin, row)]);
  }
  return words;
}

void StateView::extract_halo(const Box& box, Halo& halo) const {
  halo.box = {};
  halo.wet_box = {};
  for (int row = box.rows.begin; row < box.rows.end; ++row) {
    if (!intersect(get_stored_columns(row), box.columns).is_empty()) {
      halo.box = box;
    }
    for (int strip = 0; strip < get_strip_count(cells_); ++strip) {
      halo.wet_box = enclose(halo.wet_box, {intersect(get_wet_columns(row, strip), box.columns), {row, row + 1}});
    }
  }
  const auto [columns, rows] = halo.box;
  halo.words.resize(kFlowPlanes.size() * halo.box.get_cell_count());
  for (int row = rows.begin; row < rows.end && !columns.is_empty(); ++row) {
    // The CPU does not prefetch a few columns of long rows.
    const int later_row = row + kPrefetchRowCount;
    const Interval later_columns = intersect(columns, get_stored_columns(later_row));
    for (const Plane plane : kFlowPlanes) {
      if (!later_columns.is_empty()) {
        __builtin_prefetch(get_pointer(plane, later_columns.begin, later_row));
        __builtin_prefetch(get_pointer(plane, later_columns.end - 1, later_row));
      }
      copy_row(plane, columns, row, &halo.words[halo.get_offset(plane, columns.begin, row)]);
    }
  }
}

void StateWriter::assign_layout(std::span<const Interval> stored_columns, std::span<const Arrival> arrivals) {
  uint32_t offset = get_first_plane_offset();
  std::memset(&to_mutable(*words_), 0, offset * sizeof(Word));
  for (int row = cells_.rows.begin; const Interval columns : stored_columns) {
    to_mutable(get_row(row++)) = {columns, offset};
    offset += kPlaneCount * columns.get_length();
  }
  to_mutable(get_header()) = {offset, static_cast<uint32_t>(arrivals.size())};
  std::copy(arrivals.begin(), arrivals.end(), &to_mutable(*get_arrivals().data()));
}

void StateWriter::assign_dense_layout() {
  assign_layout(std::vector(cells_.rows.get_length(), align_to_blocks(cells_.columns)), {});
  const std::span<const Word> planes = get_words().subspan(get_first_plane_offset());
  std::memset(&to_mutable(planes.front()), 0, planes.size_bytes());
}

void StateWriter::add_arrival(Arrival arrival) {
  ++to_mutable(get_header()).arrival_count;
  to_mutable(get_arrivals().back()) = arrival;
}

}  // namespace flood
