// The start of the program, the start and end of each member, and the statistics across members.
#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "module/microthreads.h"

namespace flood {
namespace {

struct TileTotals {
  Depth max_depth = 0;
  uint64_t stored_volume = 0;
};

/// What a tile's item holds once its member has finished. The alignment of `arrivals` makes it whole words.
struct TilePeaks {
  PackedBytes depths_m;  ///< From pack_raster.
  std::span<const Arrival> arrivals;
};

template <typename Element>
void free_item(neap::Context& context, neap::Rewrite<Element> item) {
  context.free(item.get_item());
}

void start_attempt(neap::Context& context, neap::Read<std::byte> forecast_input, MemberJob job) {
  const auto [forecast, tiling] = neap::decode_value<ForecastInput>(forecast_input);
  const MemberItems items{tiling,
                          context.create_collection<Word>(),
                          context.create_item<int64_t>(get_series_size(forecast)),
                          static_cast<uint32_t>(forecast.get_outflow_interval_count()),
                          job.member_index % forecast.rain_member_count,
                          forecast.duration_s};
  job.progress = MemberProgress::start_attempt(draw_member(forecast, job.member_index), job.progress.floors);
  job.existing_tiles.clear();
  if (tiling.get_tile_count() == 1) {
    job.existing_tiles.push_back(0);
    context.send(get_member_slot(context, items, 0), job);
  } else {
    context.send(std::get<0>(get_coordinator_slots(context, items, 0, 0)), CoordinatorState{job});
  }
}

void emit_description(neap::Context& context, neap::Read<char> description) {
  context.emit_value(kDescriptionKey, std::string_view(description.data(), description.size()));
}

/// Reduces the tile to an encoded TilePeaks, which is all that the statistics fetch.
TileTotals finish_tile(neap::Rewrite<Word> item, const Box& cells) {
  const StateView state(cells, get_state_words(item.get_old_elements()));
  std::vector<float> peaks_m(cells.get_cell_count());
  std::vector<Depth> depths(cells.columns.get_length());
  TileTotals totals;
  for (int row = cells.rows.begin; row < cells.rows.end; ++row) {
    state.copy_row(Plane::kDepth, cells.columns, row, depths.data());
    totals.stored_volume = std::accumulate(depths.begin(), depths.end(), totals.stored_volume);
    state.copy_row(Plane::kPeakDepth, cells.columns, row, depths.data());
    totals.max_depth = std::max(totals.max_depth, std::ranges::max(depths));
    std::ranges::transform(depths, &peaks_m[cells.get_offset(cells.columns.begin, row)], round_peak_depth_m);
  }
  const std::string bytes = neap::encode_value(TilePeaks{pack_raster(peaks_m, depths.size()), state.get_arrivals()});
  std::memcpy(item.allocate_elements(bytes.size() / sizeof(Word)).data(), bytes.data(), bytes.size());
  return totals;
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

/// Runs where `local_peaks` is, so that the statistics are as spread out as the tiles. The members in which the tile
/// was never active are omitted.
void compute_statistics(neap::Context& context, neap::Rewrite<Word> local_peaks,
                        const std::vector<neap::Read<Word>>& other_peaks, const ForecastInput& input, TileIndex tile) {
  std::vector<std::span<const Word>> items(other_peaks.begin(), other_peaks.end());
  items.push_back(local_peaks.get_old_elements());
  const Box cells = input.tiling.get_cells(tile);
  const size_t cell_count = cells.get_cell_count();
  std::vector<Depth> depths(items.size() * cell_count);
  std::vector<std::span<const Depth>> member_peaks(input.forecast.member_count);
  Layer depths_m(cell_count);
  Layer earliest_s(cell_count);
  for (size_t index = 0; index < items.size(); ++index) {
    const auto peaks = neap::decode_value<TilePeaks>(std::as_bytes(items[index]));
    RasterUnpacker(peaks.depths_m, cells.columns.get_length()).unpack_rows(depths_m);
    std::ranges::transform(depths_m, &depths[index * cell_count],
                           [](float depth_m) { return static_cast<Depth>(depth_m * kQuantaPerMetre); });
    merge_arrivals(peaks.arrivals, earliest_s);
    member_peaks[index] = {&depths[index * cell_count], cell_count};
  }
  std::vector<Layer> layers = compute_layers(input.forecast, member_peaks, cell_count);
  layers.back() = std::move(earliest_s);
  for (uint32_t index = 0; index < layers.size(); ++index) {
    if (const LayerOutput output{index, tile, pack_raster(layers[index], cells.columns.get_length())};
        !output.packed_values.empty()) {
      context.emit_value({kLayerOutputPrefix, index, tile}, output);
    }
  }
}

void start_statistics(neap::Context& context, const ForecastInput& input, neap::Tokens<MemberPeaks> members) {
  std::vector<std::vector<neap::Item<Word>>> peaks_by_tile(input.tiling.get_tile_count());
  for (const MemberPeaks member : members) {
    for (const TileIndex tile : member.existing_tiles) {
      peaks_by_tile[tile].push_back(member.tiles[tile]);
    }
  }
  for (TileIndex tile = 0; tile < peaks_by_tile.size(); ++tile) {
    if (std::vector<neap::Item<Word>>& items = peaks_by_tile[tile]; !items.empty()) {
      const neap::Item<Word> local_item = std::exchange(items[tile % items.size()], items.back());
      items.pop_back();
      context.update<compute_statistics>(local_item, items, input, tile);
    }
  }
}

}  // namespace

void report_progress(neap::Context& context, const Forecast& forecast, MemberJob& job) {
  const auto units = static_cast<uint64_t>(job.progress.window.end_s / forecast.duration_s * kProgressUnitsPerMember);
  if (units > job.completed_units) {
    context.add_progress(units - std::exchange(job.completed_units, units));
  }
}

void end_attempt(neap::Context& context, const MemberItems& items, const MemberJob& job, bool is_unstable) {
  if (is_unstable) {
    for (const TileIndex tile : job.existing_tiles) {
      context.update<free_item<Word>>(items.tiles[tile]);
    }
    context.update<free_item<int64_t>>(items.series);
    return context.spawn<start_attempt>(context.get_input<std::byte>(kForecastInputKey), job);
  }
  const auto tile_slots = context.create_frame<emit_member_totals>(
      job.result, job.member_index, job.progress.totals, MemberPeaks{items.tiles, job.existing_tiles},
      items.interval_count, items.series, neap::SlotCount(job.existing_tiles.size()));
  for (size_t index = 0; index < tile_slots.size(); ++index) {
    const TileIndex tile = job.existing_tiles[index];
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
    context.spawn<flood::start_attempt>(context.get_input<std::byte>(flood::kForecastInputKey),
                                        flood::MemberJob{index, member_slots[index]});
  }
}
