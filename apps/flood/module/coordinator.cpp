// The chain of frames that plans one member's rounds and selects their active tiles.
#include <algorithm>
#include <iterator>
#include <utility>

#include "module/microthreads.h"

namespace flood {
namespace {

/// Returns the active tiles of superstep s + 1. `sources` contain the wet cells after superstep s - lag, and the rain
/// from then until the end of s + lag. So a tile that is not selected can stay inactive until that superstep.
std::vector<TileIndex> select_active_tiles(const Tiling& tiling, const CoordinatorState& state,
                                           std::span<const Box> sources) {
  const auto lag = static_cast<int>(state.supersteps.size());
  const Box grid = tiling.find_positions(tiling.model_box);
  std::vector<bool> is_selected(grid.get_cell_count());
  std::vector<TileIndex> tiles;
  for (const Box& source : sources) {
    const auto [columns, rows] = tiling.find_positions(dilate(source, 2 * lag * tiling.halo_width));
    for (int row = rows.begin; row < rows.end; ++row) {
      for (int column = columns.begin; column < columns.end; ++column) {
        if (!is_selected[grid.get_offset(column, row)]) {
          is_selected[grid.get_offset(column, row)] = true;
          tiles.push_back(tiling.find_tile({column, row}));
        }
      }
    }
  }
  // A tile that has become inactive is selected again only once the next coordinate_round has its last report.
  std::erase_if(tiles, [&](TileIndex tile) {
    return !std::ranges::binary_search(state.active_tiles, tile) &&
           std::ranges::any_of(std::span(state.supersteps).subspan(2), [&](const OrderedSuperstep& superstep) {
             return std::ranges::binary_search(superstep.tiles, tile);
           });
  });
  std::ranges::sort(tiles);
  return tiles;
}

void send_orders(neap::Context& context, const MemberItems& items, uint64_t superstep, const CoordinatorState& state,
                 TileOrder order, std::span<const TileIndex> next_tiles) {
  const std::vector<TileIndex>& previous_tiles = state.supersteps.back().tiles;
  order.lag = static_cast<uint32_t>(state.supersteps.size());
  order.report_count = static_cast<uint32_t>(state.active_tiles.size());
  for (const TileIndex tile : state.active_tiles) {
    const std::vector<TileIndex> neighbours = items.tiling.list_neighbours(tile);
    const auto [order_slot, history_slot, halo_slots] =
        get_tile_slots(context, items, tile, superstep, neighbours.size());
    if (!std::ranges::binary_search(previous_tiles, tile)) {
      context.send(history_slot, HaloHistory{});
    }
    order.stays_active = std::ranges::binary_search(next_tiles, tile);
    order.halo_receivers.clear();
    for (size_t index = 0; index < neighbours.size(); ++index) {
      if (!std::ranges::binary_search(previous_tiles, neighbours[index])) {
        context.send(halo_slots[index], PackedHalo{});
      }
      if (std::ranges::binary_search(next_tiles, neighbours[index])) {
        order.halo_receivers.push_back(neighbours[index]);
      }
    }
    context.send(order_slot, order);
    ++order.report_index;
  }
}

/// Records the rounds of the oldest superstep in `state`, and returns the wet boxes of its tiles.
std::vector<Box> record_reports(const Forecast& forecast, CoordinatorState& state, neap::Tokens<TileReport> reports) {
  const std::vector<TimeWindow>& windows = state.supersteps.front().windows;
  std::vector<RoundReport> totals(windows.size());
  std::vector<Box> wet_boxes;
  for (const auto [rounds, update_counts] : reports) {
    state.job.update_counts.add_counts(update_counts);
    for (size_t index = 0; index < rounds.size(); ++index) {
      totals[index].add_report(rounds[index]);
    }
    wet_boxes.push_back(rounds.empty() ? Box{} : rounds.back().wet_box);
  }
  for (size_t index = 0; index < windows.size() && !state.is_unstable; ++index) {
    state.is_unstable = !state.job.progress.record_round(forecast, windows[index], totals[index]);
  }
  return wet_boxes;
}

}  // namespace

void report_progress(neap::Context& context, const Forecast& forecast, MemberJob& job) {
  const uint64_t units = job.cost_profile.count_completed_units(job.progress.window.end_s / forecast.duration_s);
  if (units > job.completed_units) {
    context.add_progress(units - std::exchange(job.completed_units, units));
  }
}

void coordinate_round(neap::Context& context, const MemberItems& items, uint64_t superstep,
                      neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, CoordinatorState state,
                      neap::Tokens<TileReport> reports) {
  const Forecast forecast = neap::decode_value<ForecastInput>(forecast_input).forecast;
  const int rounds_per_exchange = items.tiling.get_rounds_per_exchange(forecast.steps_per_round);
  state.supersteps.resize(kPlanLag / rounds_per_exchange);
  std::vector<Box> sources = record_reports(forecast, state, reports);

  MemberProgress& progress = state.job.progress;
  TileOrder order;
  std::vector<TimeWindow> windows;
  while (!state.is_unstable && progress.has_more_rounds(forecast) && std::ssize(windows) < rounds_per_exchange) {
    const RoundPlan plan = progress.plan_next_round(forecast, rain);
    order.rounds.push_back({plan, progress.plan_saved_part(forecast, rain, plan)});
    windows.push_back(plan.get_whole_window());
  }
  std::vector<TileIndex> next_tiles;
  if (!windows.empty()) {
    const std::vector<TimeWindow>& reported_windows = state.supersteps.front().windows;
    const TimeWindow rain_window{reported_windows.empty() ? 0 : reported_windows.back().end_s,
                                 bound_end_of_next_rounds(windows.back())};
    std::ranges::copy(bound_sources(forecast, rain, progress.member, rain_window), std::back_inserter(sources));
    next_tiles = select_active_tiles(items.tiling, state, sources);
    if (superstep == 0) {
      state.active_tiles = next_tiles;
    }
    if (order.rounds.back().plan.is_last) {
      next_tiles.clear();
    }
    std::ranges::set_union(std::exchange(state.job.existing_tiles, {}), state.active_tiles,
                           std::back_inserter(state.job.existing_tiles));
    report_progress(context, forecast, state.job);
  } else if (state.active_tiles.empty() && std::ranges::all_of(std::span(state.supersteps).subspan(1),
                                                               std::ranges::empty, &OrderedSuperstep::tiles)) {
    return end_attempt(context, forecast, items, state.job, state.is_unstable);
  }
  send_orders(context, items, superstep, state, std::move(order), next_tiles);

  std::shift_left(state.supersteps.begin(), state.supersteps.end(), 1);
  state.supersteps.back() = {std::move(windows), std::exchange(state.active_tiles, std::move(next_tiles))};
  const auto [state_slot, report_slots] =
      get_coordinator_slots(context, items, superstep + 1, state.supersteps.front().tiles.size());
  context.send(state_slot, state);
}

}  // namespace flood
