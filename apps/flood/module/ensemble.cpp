// The start of the program, the end of each member, and the statistics across members.
#include <algorithm>
#include <numeric>

#include "module/microthreads.h"

namespace flood {
namespace {

struct TileTotals {
  Depth max_depth = 0;
  uint64_t stored_volume = 0;
};

std::vector<uint32_t> unpack_plane(const Box& cells, WordUnpacker& unpacker) {
  std::vector<uint32_t> words(cells.get_cell_count());
  for (size_t offset = 0; offset < words.size(); offset += cells.columns.get_length()) {
    unpacker.unpack_words(&words[offset], cells.columns.get_length());
  }
  return words;
}

void emit_description(neap::Context& context, neap::Read<char> description) {
  context.emit_value(kDescriptionKey, std::string_view(description.data(), description.size()));
}

/// Reduces the tile to its peak depths and arrival times, each packed in one call, before it moves to the statistics.
TileTotals finish_tile(neap::Write<TileByte> state, const Box& cells) {
  static_assert(Plane{0} == Plane::kDepth && Plane{1} == Plane::kPeakDepth && Plane{2} == Plane::kArrivalTime);
  WordUnpacker unpacker(state);
  const std::vector<Depth> depths = unpack_plane(cells, unpacker);
  std::vector<Depth> peaks = unpack_plane(cells, unpacker);
  std::ranges::transform(peaks, depths, peaks.begin(), std::plus());
  WordPacker packer;
  packer.pack_words(peaks.data(), peaks.size());
  packer.pack_words(unpack_plane(cells, unpacker).data(), peaks.size());
  assign_state(state, packer.finish_sequence());
  return {std::ranges::max(peaks), std::accumulate(depths.begin(), depths.end(), uint64_t{0})};
}

MemberPeaks emit_member_totals(neap::Context& context, int member_index, MemberTotals totals, MemberPeaks peaks,
                               uint32_t interval_count, neap::Write<int64_t> series, neap::Tokens<TileTotals> tiles) {
  for (const TileTotals tile : tiles) {
    totals.max_depth = std::max(totals.max_depth, tile.max_depth);
    totals.stored_volume += tile.stored_volume;
  }
  assign_series(series, interval_count, totals);
  context.free(series.get_item());
  context.emit_value({kMemberOutputPrefix, member_index}, totals);
  return peaks;
}

/// `existing_peaks` omits the members in which the tile was never active.
void compute_statistics(neap::Context& context, const ForecastInput& input, TileIndex tile,
                        const std::vector<neap::Write<TileByte>>& existing_peaks) {
  const size_t cell_count = input.tiling.get_cells(tile).get_cell_count();
  std::vector<Depth> depths(existing_peaks.size() * cell_count);
  std::vector<std::span<const Depth>> member_peaks(input.forecast.member_count);
  std::vector<uint32_t> arrival_s(cell_count);
  Layer earliest_s(cell_count);
  for (size_t index = 0; index < existing_peaks.size(); ++index) {
    WordUnpacker unpacker(existing_peaks[index]);
    unpacker.unpack_words(&depths[index * cell_count], cell_count);
    unpacker.unpack_words(arrival_s.data(), cell_count);
    merge_arrival_times(arrival_s, earliest_s);
    member_peaks[index] = {&depths[index * cell_count], cell_count};
  }
  std::vector<Layer> layers = compute_layers(input.forecast, member_peaks, cell_count);
  layers.back() = std::move(earliest_s);
  for (uint32_t index = 0; index < layers.size(); ++index) {
    if (const LayerOutput output{index, tile, pack_raster(layers[index])}; !output.packed_values.empty()) {
      context.emit_value({kLayerOutputPrefix, index, tile}, output);
    }
  }
  for (const neap::Write<TileByte>& peaks : existing_peaks) {
    context.free(peaks.get_item());
  }
}

void start_statistics(neap::Context& context, const ForecastInput& input, neap::Tokens<MemberPeaks> members) {
  std::vector<std::vector<neap::Item<TileByte>>> peaks_by_tile(input.tiling.get_tile_count());
  for (const MemberPeaks member : members) {
    for (const TileIndex tile : member.existing_tiles) {
      peaks_by_tile[tile].push_back(member.tiles[tile]);
    }
  }
  for (TileIndex tile = 0; tile < peaks_by_tile.size(); ++tile) {
    if (!peaks_by_tile[tile].empty()) {
      context.spawn<compute_statistics>(input, tile, peaks_by_tile[tile]);
    }
  }
}

}  // namespace

void finish_member(neap::Context& context, const MemberItems& items, const CoordinatorState& state) {
  const auto tile_slots = context.create_frame<emit_member_totals>(
      state.job.result, state.job.member_index, state.totals, MemberPeaks{items.tiles, state.existing_tiles},
      items.interval_count, items.series, neap::SlotCount(state.existing_tiles.size()));
  for (size_t index = 0; index < tile_slots.size(); ++index) {
    const TileIndex tile = state.existing_tiles[index];
    context.update<finish_tile>(tile_slots[index], items.tiles[tile], items.tiling.get_cells(tile));
  }
}

}  // namespace flood

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  auto input = context.read_input<flood::ForecastInput>(flood::kForecastInputKey);
  input.forecast.boundaries.clear();  // Their series would be copied into each frame of the statistics.
  context.spawn<flood::emit_description>(context.get_input(flood::kDescriptionKey));
  const int member_count = input.forecast.member_count;
  context.add_progress(0, member_count * flood::kProgressUnitsPerMember);
  const auto member_slots = context.create_frame<flood::start_statistics>(input, neap::SlotCount(member_count));
  for (int index = 0; index < member_count; ++index) {
    context.spawn<flood::start_member>(context.get_input<std::byte>(flood::kForecastInputKey),
                                       flood::MemberJob{index, member_slots[index]});
  }
}
