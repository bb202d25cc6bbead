// The chain of frames that plans one member's rounds and selects their active tiles.
#include <algorithm>
#include <iterator>
#include <utility>

#include "module/microthreads.h"

namespace flood {
namespace {

template <typename Element>
void free_item(neap::Context& context, neap::Write<Element> item) {
  context.free(item.get_item());
}

void restart_member(neap::Context& context, const MemberItems& items, const CoordinatorState& state) {
  for (const TileIndex tile : state.existing_tiles) {
    context.update<free_item<TileByte>>(items.tiles[tile]);
  }
  context.update<free_item<int64_t>>(items.series);
  context.spawn<start_member>(context.get_input<std::byte>(kForecastInputKey), state.job);
}

/// Returns the active tiles of round r + 1. `sources` contain the wet cells after round r - 2, and the rain of the four
/// rounds from r - 1 to r + 2.
std::vector<TileIndex> select_active_tiles(const Tiling& tiling, std::span<const Box> sources) {
  std::vector<TileIndex> tiles;
  for (const Box& source : sources) {
    const Box positions = tiling.find_positions(dilate(source, 4 * tiling.halo_width));
    std::ranges::copy(tiling.list_tiles(positions), std::back_inserter(tiles));
  }
  std::ranges::sort(tiles);
  tiles.erase(std::unique(tiles.begin(), tiles.end()), tiles.end());
  return tiles;
}

void send_orders(neap::Context& context, const MemberItems& items, uint64_t round, const CoordinatorState& state,
                 const std::optional<RoundPlan>& plan, std::span<const TileIndex> next_tiles) {
  TileOrder order{.plan = plan, .report_count = static_cast<uint32_t>(state.active_tiles.size())};
  for (const TileIndex tile : state.active_tiles) {
    const auto [order_slot, halo_slots] = get_tile_slots(context, items, tile, round);
    const std::vector<TileIndex> neighbourhood = items.tiling.list_neighbourhood(tile);
    order.halo_receivers.clear();
    for (size_t index = 0; index < neighbourhood.size(); ++index) {
      if (!std::ranges::binary_search(state.running_tiles, neighbourhood[index])) {
        context.send(halo_slots[index], Halo{});
      }
      if (std::ranges::binary_search(next_tiles, neighbourhood[index])) {
        order.halo_receivers.push_back(neighbourhood[index]);
      }
    }
    context.send(order_slot, order);
    ++order.report_index;
  }
}

void record_round(neap::Context& context, const Forecast& forecast, const RoundPlan& plan, CoordinatorState& state) {
  state.totals.step_count += plan.window.step_count;
  std::vector<TileIndex> existing_tiles;
  std::ranges::set_union(state.existing_tiles, state.active_tiles, std::back_inserter(existing_tiles));
  state.existing_tiles = std::move(existing_tiles);
  const auto units = static_cast<uint64_t>(plan.window.end_s / forecast.duration_s * kProgressUnitsPerMember);
  if (units > state.job.completed_units) {
    context.add_progress(units - std::exchange(state.job.completed_units, units));
  }
}

}  // namespace

void start_member(neap::Context& context, neap::Read<std::byte> forecast_input, MemberJob job) {
  const auto [forecast, tiling] = neap::decode_value<ForecastInput>(forecast_input);
  const MemberItems items{
      tiling, context.create_collection<TileByte>(), context.create_item<int64_t>(get_series_size(forecast)),
      static_cast<uint32_t>(forecast.get_outflow_interval_count()), job.member_index % forecast.rain_member_count};
  CoordinatorState state{.job = std::move(job)};
  state.member = draw_member(forecast, state.job.member_index);
  state.totals.restart_count = state.job.floors.size();
  context.send(std::get<0>(get_coordinator_slots(context, items, 0, 0)), state);
}

void coordinate_round(neap::Context& context, const MemberItems& items, uint64_t round,
                      neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, CoordinatorState state,
                      neap::Tokens<RoundReport> reports) {
  const Forecast forecast = neap::decode_value<ForecastInput>(forecast_input).forecast;
  Depth max_depth = 0;
  std::vector<Box> sources;
  for (const RoundReport report : reports) {
    max_depth = std::max(max_depth, report.max_depth);
    state.totals.rain_volume += report.rain_volume;
    state.totals.inflow_volume += report.inflow_volume;
    sources.push_back(report.wet_box);
  }
  if (!state.is_unstable && !is_round_stable(forecast, state.reported_window, max_depth)) {
    state.is_unstable = true;
    state.job.floors.push_back(make_depth_floor(forecast, state.reported_window, max_depth));
  }

  std::optional<RoundPlan> plan;
  TimeWindow window{state.running_window.end_s, state.running_window.end_s};
  std::vector<TileIndex> next_tiles;
  if (!state.is_unstable && window.start_s < forecast.duration_s) {
    plan = plan_round(forecast, rain, state.member, state.running_window, max_depth, state.job.floors);
    window = plan->window;
    const TimeWindow rain_window{state.running_window.start_s, bound_end_of_next_rounds(window)};
    std::ranges::copy(bound_sources(forecast, rain, state.member, rain_window), std::back_inserter(sources));
    next_tiles = select_active_tiles(items.tiling, sources);
    if (round == 0) {
      state.active_tiles = next_tiles;
    }
    if (window.end_s == forecast.duration_s) {
      next_tiles.clear();
    }
    record_round(context, forecast, *plan, state);
  } else if (state.active_tiles.empty() && state.running_tiles.empty()) {
    return state.is_unstable ? restart_member(context, items, state) : finish_member(context, items, state);
  }
  send_orders(context, items, round, state, plan, next_tiles);

  const auto [state_slot, report_slots] = get_coordinator_slots(context, items, round + 1, state.running_tiles.size());
  state.reported_window = std::exchange(state.running_window, window);
  state.running_tiles = std::exchange(state.active_tiles, std::move(next_tiles));
  context.send(state_slot, state);
}

}  // namespace flood
