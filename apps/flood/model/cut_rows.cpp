#include "model/cut_rows.h"

#include <cstring>

namespace flood {
namespace {

constexpr size_t kArrayCountPerRow = 5;

/// Passes the first word of each array of `input`. The north range completes only the first row at a cut, so it needs
/// no peak depths of the second.
void visit_arrays(const CutRows::StepInput& input, const auto& visit_array) {
  const int index = input.indexes.begin;
  visit_array(input.centre.depth + index);
  visit_array(input.centre.discharge_x + index);
  visit_array(input.centre.discharge_y + index);
  visit_array(input.south.discharge_y + index);
  if (input.row_offset == 0) {
    visit_array(input.centre.peak_depth + index);
  }
}

}  // namespace

size_t CutRows::get_offset(int step, int row_offset) const {
  return (step * kRowCountPerStep + row_offset) * kArrayCountPerRow * column_count_;
}

void CutRows::allocate_rows(int step_count, int column_count) {
  column_count_ = column_count;
  words_.resize(get_offset(step_count, 0));
}

void CutRows::save_input(const StepInput& input) {
  Word* words = &words_[get_offset(input.step, input.row_offset)];
  visit_arrays(input, [&](const void* array) {
    std::memcpy(words, array, input.indexes.get_length() * sizeof(Word));
    words += input.indexes.get_length();
  });
}

void CutRows::load_input(const StepInput& input) const {
  const Word* words = &words_[get_offset(input.step, input.row_offset)];
  visit_arrays(input, [&](void* array) {
    std::memcpy(array, words, input.indexes.get_length() * sizeof(Word));
    words += input.indexes.get_length();
  });
  std::ranges::fill(input.centre.wet_flags, UINT16_MAX);
  input.centre.unmeasured_blocks = kAllBlocks;
}

}  // namespace flood
