// The chain of frames that plans one member's rounds and selects their active tiles.
#include <algorithm>
#include <iterator>
#include <utility>

#include "module/microthreads.h"

namespace flood {
namespace {

/// Returns the active tiles of round r + 1. `sources` contain the wet cells after round r - kPlanLag, and the rain from
/// then until the end of round r + kPlanLag. So a tile that is not selected can stay inactive until that round.
std::vector<TileIndex> select_active_tiles(const Tiling& tiling, const CoordinatorState& state,
                                           std::span<const Box> sources) {
  const Box grid = tiling.find_positions(tiling.model_box);
  std::vector<bool> is_selected(grid.get_cell_count());
  std::vector<TileIndex> tiles;
  for (const Box& source : sources) {
    const auto [columns, rows] = tiling.find_positions(dilate(source, 2 * kPlanLag * tiling.halo_width));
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
           std::ranges::any_of(std::span(state.rounds).subspan(2), [&](const OrderedRound& round) {
             return std::ranges::binary_search(round.tiles, tile);
           });
  });
  std::ranges::sort(tiles);
  return tiles;
}

void send_orders(neap::Context& context, const MemberItems& items, uint64_t round, const CoordinatorState& state,
                 TileOrder order, std::span<const TileIndex> next_tiles) {
  order.report_count = static_cast<uint32_t>(state.active_tiles.size());
  for (const TileIndex tile : state.active_tiles) {
    const std::vector<TileIndex> neighbours = items.tiling.list_neighbours(tile);
    const auto [order_slot, history_slot, halo_slots] = get_tile_slots(context, items, tile, round, neighbours.size());
    if (!std::ranges::binary_search(state.rounds.back().tiles, tile)) {
      context.send(history_slot, HaloHistory{});
    }
    order.stays_active = std::ranges::binary_search(next_tiles, tile);
    order.halo_receivers.clear();
    for (size_t index = 0; index < neighbours.size(); ++index) {
      if (!std::ranges::binary_search(state.rounds.back().tiles, neighbours[index])) {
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

}  // namespace

void report_progress(neap::Context& context, const Forecast& forecast, MemberJob& job) {
  const uint64_t units = job.cost_profile.count_completed_units(job.progress.window.end_s / forecast.duration_s);
  if (units > job.completed_units) {
    context.add_progress(units - std::exchange(job.completed_units, units));
  }
}

void coordinate_round(neap::Context& context, const MemberItems& items, uint64_t round,
                      neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, CoordinatorState state,
                      neap::Tokens<TileReport> reports) {
  const Forecast forecast = neap::decode_value<ForecastInput>(forecast_input).forecast;
  MemberProgress& progress = state.job.progress;
  RoundReport total;
  std::vector<Box> sources;
  for (const auto [report, update_counts] : reports) {
    state.job.update_counts.add_counts(update_counts);
    total.max_depth = std::max(total.max_depth, report.max_depth);
    total.rain_volume += report.rain_volume;
    total.inflow_volume += report.inflow_volume;
    total.initial_volume += report.initial_volume;
    total.loss_volume += report.loss_volume;
    sources.push_back(report.wet_box);
  }
  if (const TimeWindow window = state.rounds.front().window; window.step_count > 0 && !state.is_unstable) {
    state.is_unstable = !progress.record_round(forecast, window, total);
  }

  std::optional<RoundPlan> plan;
  std::vector<TileIndex> next_tiles;
  if (!state.is_unstable && progress.has_more_rounds(forecast)) {
    plan = progress.plan_next_round(forecast, rain);
    const TimeWindow rain_window{state.rounds.front().window.end_s, bound_end_of_next_rounds(plan->get_whole_window())};
    std::ranges::copy(bound_sources(forecast, rain, progress.member, rain_window), std::back_inserter(sources));
    next_tiles = select_active_tiles(items.tiling, state, sources);
    if (round == 0) {
      state.active_tiles = next_tiles;
    }
    if (plan->is_last) {
      next_tiles.clear();
    }
    std::ranges::set_union(std::exchange(state.job.existing_tiles, {}), state.active_tiles,
                           std::back_inserter(state.job.existing_tiles));
    report_progress(context, forecast, state.job);
  } else if (state.active_tiles.empty() &&
             std::ranges::all_of(std::span(state.rounds).subspan(1), std::ranges::empty, &OrderedRound::tiles)) {
    return end_attempt(context, forecast, items, state.job, state.is_unstable);
  }
  send_orders(context, items, round, state,
              {plan, plan ? progress.plan_saved_part(forecast, rain, *plan) : std::nullopt}, next_tiles);

  std::shift_left(state.rounds.begin(), state.rounds.end(), 1);
  state.rounds.back() = {plan ? plan->get_whole_window() : TimeWindow{},
                         std::exchange(state.active_tiles, std::move(next_tiles))};
  const auto [state_slot, report_slots] =
      get_coordinator_slots(context, items, round + 1, state.rounds.front().tiles.size());
  context.send(state_slot, state);
}

}  // namespace flood
