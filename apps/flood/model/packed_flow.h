// A member's depths and discharges at one time, as one forecast saves them and the next starts from them.
#pragma once

#include "model/patch_state.h"

namespace flood {

inline constexpr int kFlowPartSize = 64;

struct FlowPart {
  Box cells;
  std::vector<std::byte> bytes;
};

/// Disjoint parts. The other cells are dry.
using PackedFlow = std::vector<FlowPart>;

/// The flow of a box, in the layout of a halo.
struct Flow {
  Box box;
  std::vector<Word> words = std::vector<Word>(get_halo_word_count(box));
  Box wet_box;  ///< Contains the words that are not 0.

  [[nodiscard]] Halo get_halo() const { return {box, wet_box, words.data()}; }
  /// As StateView::copy_row, for cells of `box`.
  void copy_row(Plane plane, Interval columns, int row, Word* destination) const {
    std::copy_n(&words[get_halo_offset(box, plane, columns.begin, row)], columns.get_length(), destination);
  }
};

/// Appends the parts of `cells`, cut at multiples of kFlowPartSize. `Source` is StateView or Flow.
template <typename Source>
void pack_flow(const Source& source, const Box& cells, PackedFlow& parts);

Flow unpack_flow(std::span<const FlowPart> parts, const Box& box);

}  // namespace flood
