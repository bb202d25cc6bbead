#include "model/packed_flow.h"

#include <numeric>

namespace flood {

template <typename Source>
void pack_flow(const Source& source, const Box& cells, PackedFlow& parts) {
  WordPacker packer;
  std::vector<Word> words;
  const auto pack_part = [&](const Box& box) {
    words.resize(get_halo_word_count(box));
    for (const Plane plane : kFlowPlanes) {
      for (int row = box.rows.begin; row < box.rows.end; ++row) {
        source.copy_row(plane, box.columns, row, &words[get_halo_offset(box, plane, box.columns.begin, row)]);
      }
      const std::span values(&words[get_halo_offset(box, plane, box.columns.begin, box.rows.begin)],
                             box.get_cell_count());
      std::adjacent_difference(values.begin(), values.end(), values.begin());
      std::ranges::transform(values, values.begin(), [shift = get_zero_bit_count(plane)](int32_t difference) {
        return encode_zigzag(difference >> shift);
      });
    }
    packer.clear();
    packer.pack_words(words.data(), words.size());
    if (const PackedBytes bytes = packer.finish_sequence(); !bytes.empty()) {
      parts.push_back({box, {bytes.begin(), bytes.end()}});
    }
  };
  for (int row = cells.rows.begin & -kFlowPartSize; row < cells.rows.end; row += kFlowPartSize) {
    for (int column = cells.columns.begin & -kFlowPartSize; column < cells.columns.end; column += kFlowPartSize) {
      pack_part(intersect(cells, {{column, column + kFlowPartSize}, {row, row + kFlowPartSize}}));
    }
  }
}

template void pack_flow(const StateView&, const Box&, PackedFlow&);
template void pack_flow(const Flow&, const Box&, PackedFlow&);

Flow unpack_flow(std::span<const FlowPart> parts, const Box& box) {
  Flow flow{box};
  for (const auto& [cells, bytes] : parts) {
    const Box common = intersect(cells, box);
    if (common.is_empty()) {
      continue;
    }
    Flow part{cells};
    WordUnpacker(bytes).unpack_words(part.words.data(), part.words.size());
    for (const Plane plane : kFlowPlanes) {
      Word* words = &part.words[get_halo_offset(cells, plane, cells.columns.begin, cells.rows.begin)];
      std::transform_inclusive_scan(
          words, words + cells.get_cell_count(), words, std::plus(),
          [shift = get_zero_bit_count(plane)](Word code) { return decode_zigzag(code) << shift; });
      for (int row = common.rows.begin; row < common.rows.end; ++row) {
        part.copy_row(plane, common.columns, row, &flow.words[get_halo_offset(box, plane, common.columns.begin, row)]);
      }
    }
    flow.wet_box = enclose(flow.wet_box, common);
  }
  return flow;
}

}  // namespace flood
