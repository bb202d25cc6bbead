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

/// Reduces the tile to its peak depths, a quarter of its size, before it moves to the statistics.
TileTotals finish_tile(neap::Write<TileWord> state) {
  static_assert(static_cast<int>(Plane::kPeakDepth) == 0 && static_cast<int>(Plane::kDepth) == 1);
  const size_t cell_count = state.size() / 4;
  const std::span<const Depth> depths(state.data() + cell_count, cell_count);
  const TileTotals totals{*std::max_element(state.begin(), state.begin() + cell_count),
                          std::accumulate(depths.begin(), depths.end(), uint64_t{0})};
  state.resize(cell_count);
  return totals;
}

MemberPeaks emit_member_totals(neap::Context& context, int member_index, MemberTotals totals, MemberPeaks peaks,
                               neap::Write<int64_t> outflow_volumes, neap::Tokens<TileTotals> tiles) {
  for (const TileTotals tile : tiles) {
    totals.max_depth = std::max(totals.max_depth, tile.max_depth);
    totals.stored_volume += tile.stored_volume;
  }
  totals.outflow_volumes.assign(outflow_volumes.begin(), outflow_volumes.end());
  context.free(outflow_volumes.get_item());
  context.emit_value({kMemberOutputPrefix, member_index}, totals);
  return peaks;
}

/// `existing_peaks` omits the members in which the tile was never active.
void compute_statistics(neap::Context& context, const Forecast& forecast, TileIndex tile,
                        const std::vector<neap::Write<Depth>>& existing_peaks) {
  std::vector<std::span<const Depth>> member_peaks(existing_peaks.begin(), existing_peaks.end());
  member_peaks.resize(forecast.member_count);
  std::vector<Layer> layers = compute_layers(forecast, member_peaks, existing_peaks.front().size());
  for (uint32_t index = 0; index < layers.size(); ++index) {
    if (std::ranges::any_of(layers[index], [](float value) { return value != 0; })) {
      context.emit_value({kLayerOutputPrefix, index, tile}, LayerOutput{index, tile, std::move(layers[index])});
    }
  }
  for (const neap::Write<Depth>& peaks : existing_peaks) {
    context.free(peaks.get_item());
  }
}

void start_statistics(neap::Context& context, const ForecastInput& input, neap::Tokens<MemberPeaks> members) {
  std::vector<std::vector<neap::Item<Depth>>> peaks_by_tile(input.tiling.get_tile_count());
  for (const MemberPeaks member : members) {
    for (const TileIndex tile : member.existing_tiles) {
      peaks_by_tile[tile].push_back(member.tiles[tile]);
    }
  }
  for (TileIndex tile = 0; tile < peaks_by_tile.size(); ++tile) {
    if (!peaks_by_tile[tile].empty()) {
      context.spawn<compute_statistics>(input.forecast, tile, peaks_by_tile[tile]);
    }
  }
}

}  // namespace

void finish_member(neap::Context& context, const MemberItems& items, const CoordinatorState& state) {
  const auto tile_slots = context.create_frame<emit_member_totals>(
      state.job.result, state.job.member_index, state.totals, MemberPeaks{items.tiles, state.existing_tiles},
      items.outflow_volumes, neap::SlotCount(state.existing_tiles.size()));
  for (size_t index = 0; index < tile_slots.size(); ++index) {
    context.update<finish_tile>(tile_slots[index], items.tiles[state.existing_tiles[index]]);
  }
}

}  // namespace flood

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const auto input = context.read_input<flood::ForecastInput>(flood::kForecastInputKey);
  const int member_count = input.forecast.member_count;
  context.add_progress(0, member_count * flood::kProgressUnitsPerMember);
  const auto member_slots = context.create_frame<flood::start_statistics>(input, neap::SlotCount(member_count));
  for (int index = 0; index < member_count; ++index) {
    context.spawn<flood::start_member>(context.get_input<std::byte>(flood::kForecastInputKey),
                                       flood::MemberJob{index, member_slots[index]});
  }
}
