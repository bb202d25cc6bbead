// The forecast as a dataflow program. Each member has a collection of tiles and a chain of coordinate_round frames.
//
//   coordinate_round(r) --TileOrder--> advance_tile(t, r) --PackedHalo--> advance_tile(neighbours of t, r + 1)
//            |                                  |
//            +--> coordinate_round(r + 1)       +--TileReport---> coordinate_round(r + kPlanLag)
//
// There is no barrier between rounds: round r is ordered while the three before it run. A member of one tile needs no
// coordinator, and is a chain of advance_member frames. After the last round, finish_tile reduces each tile to its peak
// depths and arrival times; after the last member, compute_statistics combines them by tile.
//
// Invariants:
// - Only a round's *active* tiles get a task. A tile is active in round r if water or rain can come within one cell of
//   it during round r or r + 1. So the halo of a tile that was inactive in round r cannot affect round r + 1, and
//   coordinate_round fills its slots with empty tokens.
// - Tokens order all accesses to a tile: consecutive rounds by the HaloHistory that the tile sends to itself, and
//   others through its TileReport and the chain. So a tile whose last round was r is not active again before
//   r + kPlanLag.
// - Until a member ends, its frames only exchange tokens, write their anchors, read inputs and accumulate. The runtime
//   can then log the tokens instead of replicating the tiles in each round.
#pragma once

#include <neap/neap.h>

#include <optional>
#include <span>
#include <vector>

#include "model/halo_packing.h"
#include "model/member_progress.h"
#include "module/submission_format.h"

namespace flood {

/// What a tile passes to its own next round, if that follows at once.
struct HaloHistory {
  std::vector<TileIndex> receivers;  ///< They hold the tile's halos, and so need only the changes.
};

/// The items of one attempt at a member.
struct MemberItems {
  Tiling tiling;
  neap::Collection<Word> tiles;  ///< See halo_packing.h. A tile is absent until it is first active.
  neap::Item<int64_t> series;    ///< See get_series_size.
  uint32_t interval_count = 0;
  int rain_index = 0;
  double duration_s = 0;
  int member_index = 0;
  uint32_t restart_count = 0;
  uint32_t initial_flow_count = 0;
};

struct TileOrder {
  std::optional<RoundPlan> plan;        ///< None after an unstable round: the frame only consumes its halos.
  std::optional<RoundPlan> saved_part;  ///< From MemberProgress::plan_saved_part.
  std::vector<TileIndex> halo_receivers;
  bool stays_active = false;
  uint32_t report_index = 0;
  uint32_t report_count = 0;
};

struct TileReport {
  RoundReport round;
  UpdateCounts update_counts;
};

/// The peak depths of a finished member.
struct MemberPeaks {
  neap::Collection<Word> tiles;
  std::vector<TileIndex> existing_tiles;  ///< Sorted.
};

struct MemberJob {
  int member_index = 0;
  neap::Slot<MemberPeaks> result;
  StepHistory initial_history;
  CostProfile cost_profile;
  MemberProgress progress;
  uint64_t completed_units = 0;           ///< By the current attempt.
  std::vector<TileIndex> existing_tiles;  ///< Sorted.
  UpdateCounts update_counts;             ///< Of the current attempt.
};

/// A round that has been ordered. The rounds before the first and after the last have no steps.
struct OrderedRound {
  TimeWindow window;
  std::vector<TileIndex> tiles;  ///< Sorted.
};

/// Passed from coordinate_round(r - 1) to coordinate_round(r).
struct CoordinatorState {
  MemberJob job;
  bool is_unstable = false;
  std::array<OrderedRound, kPlanLag> rounds;  ///< From r - kPlanLag to r - 1.
  std::vector<TileIndex> active_tiles;        ///< Of round r, sorted.
};

// coordinator.cpp
/// Reports the progress up to the last planned round.
void report_progress(neap::Context& context, const Forecast& forecast, MemberJob& job);
void coordinate_round(neap::Context& context, const MemberItems& items, uint64_t round,
                      neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, CoordinatorState state,
                      neap::Tokens<TileReport> reports);

// tile.cpp
void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round,
                  neap::Rewrite<Word> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, HaloHistory history, neap::Tokens<PackedHalo> packed_halos);
void advance_member(neap::Context& context, const MemberItems& items, uint64_t task_index, neap::Rewrite<Word> state,
                    neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                    neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, MemberJob job);

// ensemble.cpp
/// Starts the next attempt, or outputs the member's totals and fills its result slot. No tile may have a pending round.
void end_attempt(neap::Context& context, const Forecast& forecast, const MemberItems& items, const MemberJob& job,
                 bool is_unstable);

/// Returns the state slot and the report slots of a round's coordinate_round. Its anchor is the element after the last
/// tile, so that it stays with the tiles: an unanchored frame would be the first that an idle site steals.
inline auto get_coordinator_slots(neap::Context& context, const MemberItems& items, uint64_t round,
                                  size_t report_count) {
  return context.get_keyed_frame<coordinate_round>(
      items.tiles[items.tiling.get_tile_count()], round, items, round, context.get_input<std::byte>(kForecastInputKey),
      context.get_input<RainSample>(get_rain_input_key(items.rain_index)), neap::SlotCount(report_count));
}

/// Returns the order and history slots of a tile's round, and a halo slot for each tile of Tiling::list_neighbours.
inline auto get_tile_slots(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round,
                           size_t neighbour_count) {
  return context.get_keyed_frame<advance_tile>(items.tiles[tile], round, items, tile, round, items.tiles[tile],
                                               context.get_input<std::byte>(get_tile_input_key(tile)), items.series,
                                               neap::SlotCount(neighbour_count));
}

inline auto get_member_slot(neap::Context& context, const MemberItems& items, uint64_t task_index) {
  return context.get_keyed_frame<advance_member>(items.tiles[0], task_index, items, task_index, items.tiles[0],
                                                 context.get_input<std::byte>(get_tile_input_key(0)), items.series,
                                                 context.get_input<std::byte>(kForecastInputKey),
                                                 context.get_input<RainSample>(get_rain_input_key(items.rain_index)));
}

}  // namespace flood
