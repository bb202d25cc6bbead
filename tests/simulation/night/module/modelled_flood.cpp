// The flood program with no arithmetic. It has the real coordinator, time steps, storms, tiling and tokens, and
// replaces tile.cpp and ensemble.cpp by a model whose constants journal/night-simulation.md derives.
#include <cmath>
#include <cstring>
#include <map>
#include <utility>

#include "module/tile_tokens.h"
#include "tile_model.h"

namespace flood {
namespace {

/// A task's time for each computed cell update, halo cells included, relative to the sequential program's.
constexpr double kTaskSlowdown = 1.19;
constexpr double kRowUs = 0.2;
constexpr double kFinishNsPerCell = 40;
constexpr double kStateBytesPerCell = 16;
constexpr double kHaloBytesPerCell = 4;
constexpr double kPeakBytesPerCell = 3;
constexpr double kOutputBytesPerCell = 4.5;

double compute_max_depth_m(double time_s) { return std::min(1.1 * std::pow(time_s / 1200, 0.68), 4.5); }

Placeholder make_placeholder(double byte_count, double duration_us) {
  return {.byte_count = static_cast<int32_t>(byte_count), .duration_us = static_cast<int32_t>(duration_us)};
}

std::vector<Box> list_wet_parts(const Box& cells, std::span<const std::byte> tile_input, int member_index,
                                double time_s) {
  const auto times_s =
      neap::decode_value<WettingTimes>(tile_input.subspan(member_index * sizeof(WettingTimes), sizeof(WettingTimes)));
  std::vector<Box> parts;
  parts.reserve(times_s.size());
  for (int index = 0; index < std::ssize(times_s); ++index) {
    if (times_s[index] < time_s) {
      parts.push_back(get_part_cells(cells, index));
    }
  }
  return parts;
}

double count_cells_in(const Box& box, std::span<const Box> parts) {
  size_t count = 0;
  for (const Box& part : parts) {
    count += intersect(part, box).get_cell_count();
  }
  return static_cast<double>(count);
}

void write_placeholder(neap::Rewrite<Word> item, const Placeholder& placeholder) {
  std::memcpy(item.allocate_elements(sizeof placeholder / sizeof(Word)).data(), &placeholder, sizeof placeholder);
}

/// Emits the output of a member that needs no statistics.
void emit_tile(neap::Context& context, neap::Rewrite<Word> state, neap::Read<std::byte> tile_input, TileIndex tile,
               const Box& cells) {
  const double cell_count = count_cells_in(cells, list_wet_parts(cells, tile_input, 0, INFINITY));
  context.emit_value({kPartOutputPrefix, tile},
                     make_placeholder(cell_count * kOutputBytesPerCell, cell_count * kFinishNsPerCell / 1e3));
  context.free(state.get_item());
}

/// Reduces the tile to its peak depths, and returns its index.
TileIndex finish_tile(neap::Context& /*context*/, neap::Rewrite<Word> state, neap::Read<std::byte> tile_input,
                      int member_index, TileIndex tile, const Box& cells) {
  const double cell_count = count_cells_in(cells, list_wet_parts(cells, tile_input, member_index, INFINITY));
  write_placeholder(state, make_placeholder((cell_count + cells.rows.get_length()) * kPeakBytesPerCell,
                                            cell_count * kFinishNsPerCell / 1e3));
  return tile;
}

MemberPeaks join_tiles(neap::Context& /*context*/, MemberPeaks peaks, neap::Tokens<TileIndex> /*tiles*/) {
  return peaks;
}

void compute_statistics(neap::Context& context, neap::Rewrite<Word> /*local_peaks*/,
                        const std::vector<neap::Read<Word>>& other_peaks, TileIndex tile, const Box& cells) {
  const auto cell_count = static_cast<double>(cells.get_cell_count());
  const auto member_count = static_cast<double>(other_peaks.size() + 1);
  context.emit_value({kPartOutputPrefix, tile}, make_placeholder(cell_count * kOutputBytesPerCell,
                                                                 cell_count * member_count * kFinishNsPerCell / 1e3));
}

void start_statistics(neap::Context& context, const Tiling& tiling, neap::Tokens<MemberPeaks> members) {
  std::map<TileIndex, std::vector<neap::Item<Word>>> peaks_by_tile;
  for (const MemberPeaks member : members) {
    for (const TileIndex tile : member.existing_tiles) {
      peaks_by_tile[tile].push_back(member.tiles[tile]);
    }
  }
  for (auto& [tile, items] : peaks_by_tile) {
    const neap::Item<Word> local_item = std::exchange(items[tile % items.size()], items.back());
    items.pop_back();
    context.update<compute_statistics>(local_item, items, tile, tiling.get_cells(tile));
  }
}

void start_member(neap::Context& context, neap::Read<std::byte> forecast_input, int member_index,
                  neap::Slot<MemberPeaks> result) {
  const auto [forecast, tiling, cost_profile] = neap::decode_value<ForecastInput>(forecast_input);
  const auto interval_count = static_cast<uint32_t>(forecast.get_outflow_interval_count());
  const MemberItems items{.tiling = tiling,
                          .tiles = context.create_collection<Word>(),
                          .series = context.create_item<int64_t>(interval_count),
                          .interval_count = interval_count,
                          .duration_s = forecast.duration_s,
                          .member_index = member_index,
                          .rounds_per_task = tiling.estimate_rounds_per_task(forecast.steps_per_round)};
  MemberJob job{.member_index = member_index,
                .result = result,
                .progress = MemberProgress::start_attempt(draw_member(forecast, member_index), {})};
  if (tiling.get_tile_count() == 1) {
    job.existing_tiles.push_back(0);
    context.send(get_member_slot(context, items, 0), job);
  } else {
    context.send(std::get<0>(get_coordinator_slots(context, items, 0, 0)), CoordinatorState{job});
  }
}

}  // namespace

// NOLINTBEGIN(performance-unnecessary-value-param): microthreads.h declares these.
void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t superstep,
                  neap::Rewrite<Word> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, HaloHistory /*history*/, neap::Tokens<PackedHalo> packed_halos) {
  const Tiling& tiling = items.tiling;
  const RoundPlan& plan = order.rounds.back().plan;
  const TimeWindow window = plan.window;
  const auto round_count = static_cast<int>(order.rounds.size());
  const Box cells = tiling.get_cells(tile);
  const std::vector<Box> wet_parts = list_wet_parts(cells, tile_input, items.member_index, window.end_s);
  const double wet_cell_count = count_cells_in(cells, wet_parts);
  const double halo_factor =
      static_cast<double>(dilate(cells, window.step_count * (round_count + 1) / 2).get_cell_count()) /
      static_cast<double>(cells.get_cell_count());
  const Placeholder placeholder = make_placeholder(
      (wet_cell_count + cells.rows.get_length()) * kStateBytesPerCell,
      round_count * (wet_cell_count * halo_factor * window.step_count * kSequentialUpdateNs * kTaskSlowdown / 1e3 +
                     cells.rows.get_length() * kRowUs));
  write_placeholder(state, placeholder);
  context.set_anchor_progress(items.compute_anchor_progress(window.end_s));

  for (const TileIndex receiver : order.halo_receivers) {
    const double byte_count =
        sizeof(PackedHalo) + count_cells_in(tiling.get_cells_with_halo(receiver), wet_parts) * kHaloBytesPerCell;
    // The encoding of this box is a Placeholder.
    send_halo(context, items, tile, receiver, superstep,
              {.box = {{Placeholder::kMarker, static_cast<int>(byte_count)}}});
  }
  Box wet_box;
  for (const Box& part : wet_parts) {
    wet_box = enclose(wet_box, part);
  }
  TileReport report;
  for (const PlannedRound& round : order.rounds) {
    const TimeWindow round_window = round.plan.window;
    report.rounds.push_back({.max_depth = static_cast<Depth>(compute_max_depth_m(round_window.end_s) * kQuantaPerMetre),
                             .wet_box = wet_box});
    report.update_counts.owned += static_cast<uint64_t>(wet_cell_count) * round_window.step_count;
  }
  // Water flows out at the edge of the terrain.
  if (const Box reached = dilate(wet_box, 1);
      intersect(reached, tiling.model_box).get_cell_count() < reached.get_cell_count()) {
    series.apply(static_cast<size_t>(window.start_s / plan.outflow_interval_s), std::array<int64_t, 1>{1});
  }
  finish_superstep(context, items, tile, superstep, order, packed_halos.size(), report);
}

void advance_member(neap::Context& context, const MemberItems& items, uint64_t task_index, neap::Rewrite<Word> state,
                    neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> /*series*/,
                    neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, MemberJob job) {
  const Forecast forecast = neap::decode_value<ForecastInput>(forecast_input).forecast;
  const Box cells = items.tiling.get_cells(0);
  double wet_cell_count = 0;
  double update_count = 0;
  double round_update_count = 0;
  do {
    const TimeWindow window = job.progress.plan_next_round(forecast, rain).get_whole_window();
    wet_cell_count = count_cells_in(cells, list_wet_parts(cells, tile_input, items.member_index, window.end_s));
    const auto max_depth = static_cast<Depth>(compute_max_depth_m(window.end_s) * kQuantaPerMetre);
    if (!job.progress.record_round(forecast, window, {.max_depth = max_depth})) {
      return end_attempt(context, forecast, items, job, true);
    }
    job.update_counts.owned += static_cast<uint64_t>(wet_cell_count) * window.step_count;
    round_update_count =
        wet_cell_count * window.step_count + cells.rows.get_length() * kRowUs * 1e3 / kSequentialUpdateNs;
    update_count += round_update_count;
    context.set_anchor_progress(items.compute_anchor_progress(window.end_s));
  } while (job.progress.has_more_rounds(forecast) &&
           update_count + round_update_count / 2 < items.tiling.task_update_count);
  write_placeholder(state, make_placeholder((wet_cell_count + cells.rows.get_length()) * kStateBytesPerCell,
                                            update_count * kSequentialUpdateNs * kTaskSlowdown / 1e3));
  if (job.progress.has_more_rounds(forecast)) {
    context.send(get_member_slot(context, items, task_index + 1), job);
  } else {
    end_attempt(context, forecast, items, job, false);
  }
}
// NOLINTEND(performance-unnecessary-value-param)

void end_attempt(neap::Context& context, const Forecast& /*forecast*/, const MemberItems& items, const MemberJob& job,
                 bool is_unstable) {
  if (is_unstable) {
    throw std::logic_error("compute_max_depth_m rises too fast for the planned time steps");
  }
  context.emit_value({kMeasurementOutputPrefix, job.member_index}, Measurement{job.update_counts});
  if (context.read_input<ForecastInput>(kForecastInputKey).forecast.member_count == 1) {
    for (const TileIndex tile : job.existing_tiles) {
      context.update<emit_tile>(items.tiles[tile], context.get_input<std::byte>(get_tile_input_key(tile)), tile,
                                items.tiling.get_cells(tile));
    }
    return;
  }
  const auto tile_slots = context.create_frame<join_tiles>(job.result, MemberPeaks{items.tiles, job.existing_tiles},
                                                           neap::SlotCount(job.existing_tiles.size()));
  for (size_t index = 0; index < tile_slots.size(); ++index) {
    const TileIndex tile = job.existing_tiles[index];
    context.update<finish_tile>(tile_slots[index], items.tiles[tile],
                                context.get_input<std::byte>(get_tile_input_key(tile)), job.member_index, tile,
                                items.tiling.get_cells(tile));
  }
}

}  // namespace flood

void neap_main(neap::Context& context, const neap::Arguments& /*arguments*/) {
  const auto input = context.read_input<flood::ForecastInput>(flood::kForecastInputKey);
  const int member_count = input.forecast.member_count;
  context.add_progress(0, member_count * input.cost_profile.unit_count);
  if (member_count == 1) {
    return context.spawn<flood::start_member>(context.get_input<std::byte>(flood::kForecastInputKey), 0,
                                              neap::Slot<flood::MemberPeaks>());
  }
  const auto member_slots = context.create_frame<flood::start_statistics>(input.tiling, neap::SlotCount(member_count));
  for (int index = 0; index < member_count; ++index) {
    context.spawn<flood::start_member>(context.get_input<std::byte>(flood::kForecastInputKey), index,
                                       member_slots[index]);
  }
}
