// The start of the program, the start and end of each member, and the statistics across members.
#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "module/microthreads.h"

namespace flood {
namespace {

struct TileTotals {
  MemberTotals final_state;
  uint64_t state_bytes = 0;
};

/// Once its member has finished, a tile's item holds one for each band. Both arrays are from pack_raster.
struct BandPeaks {
  std::vector<std::byte> depths_m;
  std::vector<std::byte> arrival_times_s;
  std::span<const Word> padding;  ///< Its alignment makes the encoding whole words.
};

template <typename Element>
void free_item(neap::Context& context, neap::Rewrite<Element> item) {
  context.free(item.get_item());
}

void start_attempt(neap::Context& context, neap::Read<std::byte> forecast_input, MemberJob job) {
  const auto [forecast, tiling, cost_profile] = neap::decode_value<ForecastInput>(forecast_input);
  const MemberItems items{tiling,
                          context.create_collection<Word>(),
                          context.create_item<int64_t>(get_series_size(forecast)),
                          static_cast<uint32_t>(forecast.get_outflow_interval_count()),
                          job.member_index % forecast.rain_member_count,
                          forecast.duration_s,
                          job.member_index,
                          static_cast<uint32_t>(job.progress.floors.size()),
                          static_cast<uint32_t>(forecast.cycle.initial_states.size()),
                          tiling.estimate_rounds_per_task(forecast.steps_per_round)};
  job.cost_profile = cost_profile;
  if (job.completed_units > 0) {
    context.add_progress(0, std::exchange(job.completed_units, 0));  // The attempt repeats that work.
  }
  job.progress =
      MemberProgress::start_attempt(draw_member(forecast, job.member_index), job.progress.floors, job.initial_history);
  job.existing_tiles.clear();
  job.update_counts = {};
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

/// Reduces the tile to its BandPeaks, which are all that the statistics fetch.
TileTotals finish_tile(neap::Context& context, neap::Rewrite<Word> item, const Box& cells,
                       const std::vector<WaterRun>& permanent_water, double flood_depth_m) {
  const StateView state(cells, get_state_words(item.get_old_elements()));
  const int width = cells.columns.get_length();
  Layer arrival_times_s(cells.get_cell_count());
  merge_arrivals(state.get_arrivals(), arrival_times_s);
  const std::vector<Interval> band_rows = list_bands(cells.rows);
  std::vector<BandPeaks> bands(band_rows.size());
  TileTotals totals{summarize_final_state(state, cells, permanent_water, flood_depth_m),
                    item.get_old_elements().size() * sizeof(Word)};
  context.run_in_parallel(bands.size(), [&](size_t band) {
    const Interval rows = band_rows[band];
    const std::vector<Depth> depths = state.copy_plane(Plane::kPeakDepth, {cells.columns, rows});
    Layer peaks_m(depths.size());
    std::ranges::transform(depths, peaks_m.begin(), round_peak_depth_m);
    const std::span times_s(&arrival_times_s[cells.get_offset(cells.columns.begin, rows.begin)], depths.size());
    bands[band] = {pack_raster(peaks_m, width), pack_raster(times_s, width)};
  });
  const std::string bytes = neap::encode_value(bands);
  std::memcpy(item.allocate_elements(bytes.size() / sizeof(Word)).data(), bytes.data(), bytes.size());
  return totals;
}

MemberPeaks emit_member_totals(neap::Context& context, int member_index, MemberTotals totals, MemberPeaks peaks,
                               Measurement measurement, uint32_t interval_count, neap::Write<int64_t> series,
                               neap::Tokens<TileTotals> tiles) {
  for (const TileTotals tile : tiles) {
    totals.add_final_state(tile.final_state);
    measurement.state_bytes += tile.state_bytes;
  }
  assign_series(series, interval_count, totals);
  context.free(series.get_item());
  context.emit_value({kMeasurementOutputPrefix, member_index}, measurement);
  context.emit_value({kMemberOutputPrefix, member_index}, totals);
  return peaks;
}

PartOutput compute_part(const Forecast& forecast, const Box& cells, std::span<const std::vector<BandPeaks>> members,
                        size_t band) {
  const size_t cell_count = cells.get_cell_count();
  const int width = cells.columns.get_length();
  std::vector<Depth> depths(members.size() * cell_count);
  std::vector<std::span<const Depth>> member_peaks(forecast.member_count);
  Layer values(cell_count);
  Layer earliest_s(cell_count);
  for (size_t index = 0; index < members.size(); ++index) {
    RasterUnpacker(members[index][band].depths_m, width).unpack_rows(values);
    std::ranges::transform(values, &depths[index * cell_count], [](float depth_m) {
      return static_cast<int32_t>(depth_m * static_cast<float>(kQuantaPerMetre));
    });
    member_peaks[index] = {&depths[index * cell_count], cell_count};
    RasterUnpacker(members[index][band].arrival_times_s, width).unpack_rows(values);
    std::ranges::transform(values, earliest_s, earliest_s.begin(), select_earlier_arrival_s);
  }
  std::vector<Layer> layers = compute_layers(forecast, member_peaks, cell_count);
  layers.back() = std::move(earliest_s);
  PartOutput output{cells};
  for (size_t index = 0; index < layers.size(); ++index) {
    output.packed_layers.push_back(index > 0 && layers[index] == layers[index - 1]
                                       ? std::vector(kRepeatedLayer.begin(), kRepeatedLayer.end())
                                       : pack_raster(layers[index], width));
  }
  return output;
}

/// Runs where `local_peaks` is, so that the statistics are as spread out as the tiles. The members in which the tile
/// was never active are omitted.
void compute_statistics(neap::Context& context, neap::Rewrite<Word> local_peaks,
                        const std::vector<neap::Read<Word>>& other_peaks, const ForecastInput& input, TileIndex tile) {
  std::vector<std::vector<BandPeaks>> members;
  const auto add_member = [&](std::span<const Word> item) {
    members.push_back(neap::decode_value<std::vector<BandPeaks>>(std::as_bytes(item)));
  };
  add_member(local_peaks.get_old_elements());
  std::ranges::for_each(other_peaks, add_member);
  const Box cells = input.tiling.get_cells(tile);
  const std::vector<Interval> bands = list_bands(cells.rows);
  std::vector<PartOutput> parts(bands.size());
  context.run_in_parallel(bands.size(), [&](size_t band) {
    parts[band] = compute_part(input.forecast, {cells.columns, bands[band]}, members, band);
  });
  for (const PartOutput& part : parts) {
    context.emit_value({kPartOutputPrefix, part.cells.rows.begin, tile}, part);
  }
}

void start_statistics(neap::Context& context, const ForecastInput& input, neap::Tokens<MemberPeaks> members) {
  std::vector<std::vector<neap::Item<Word>>> peaks_by_tile(input.tiling.get_tile_count());
  for (const MemberPeaks member : members) {
    for (const TileIndex tile : member.existing_tiles) {
      peaks_by_tile[tile].push_back(member.tiles[tile]);
    }
  }
  uint64_t part_count = 0;
  for (TileIndex tile = 0; tile < peaks_by_tile.size(); ++tile) {
    if (std::vector<neap::Item<Word>>& items = peaks_by_tile[tile]; !items.empty()) {
      const neap::Item<Word> local_item = std::exchange(items[tile % items.size()], items.back());
      items.pop_back();
      context.update<compute_statistics>(local_item, items, input, tile);
      part_count += list_bands(input.tiling.get_cells(tile).rows).size();
    }
  }
  context.emit_value(kPartCountKey, part_count);
}

}  // namespace

void end_attempt(neap::Context& context, const Forecast& forecast, const MemberItems& items, const MemberJob& job,
                 bool is_unstable) {
  if (is_unstable) {
    for (const TileIndex tile : job.existing_tiles) {
      context.update<free_item<Word>>(items.tiles[tile]);
    }
    context.update<free_item<int64_t>>(items.series);
    return context.spawn<start_attempt>(context.get_input<std::byte>(kForecastInputKey), job);
  }
  if (job.progress.saved_history) {
    context.emit_value({kHistoryOutputPrefix, job.member_index}, *job.progress.saved_history);
  }
  const auto tile_slots = context.create_frame<emit_member_totals>(
      job.result, job.member_index, job.progress.totals, MemberPeaks{items.tiles, job.existing_tiles},
      Measurement{job.update_counts}, items.interval_count, items.series, neap::SlotCount(job.existing_tiles.size()));
  for (size_t index = 0; index < tile_slots.size(); ++index) {
    const TileIndex tile = job.existing_tiles[index];
    const Box cells = items.tiling.get_cells(tile);
    const std::span<const WaterRun> runs = select_runs(forecast.permanent_water, cells.rows);
    context.update<finish_tile>(tile_slots[index], items.tiles[tile], cells, std::vector(runs.begin(), runs.end()),
                                forecast.get_flood_depth_m());
  }
}

}  // namespace flood

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  auto input = context.read_input<flood::ForecastInput>(flood::kForecastInputKey);
  // These would be copied into each frame of the statistics.
  input.forecast.boundaries.clear();
  input.forecast.permanent_water.clear();
  input.forecast.cycle = {};
  context.spawn<flood::emit_description>(context.get_input(flood::kDescriptionKey));
  const int member_count = input.forecast.member_count;
  context.add_progress(0, member_count * input.cost_profile.unit_count);
  const auto member_slots = context.create_frame<flood::start_statistics>(input, neap::SlotCount(member_count));
  const auto histories = context.read_input<std::vector<flood::StepHistory>>(flood::kHistoryInputKey);
  for (int index = 0; index < member_count; ++index) {
    context.spawn<flood::start_attempt>(
        context.get_input<std::byte>(flood::kForecastInputKey),
        flood::MemberJob{index, member_slots[index], histories[index % histories.size()]});
  }
}
