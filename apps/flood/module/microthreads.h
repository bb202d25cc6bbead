// The forecast as a dataflow program. Each member has a collection of tiles and a chain of coordinate_round frames. A
// *superstep* is the one or two rounds that a tile runs between two exchanges of halos, and the *lag* is the number of
// supersteps in kPlanLag rounds.
//
//   coordinate_round(s) --TileOrder--> advance_tile(t, s) --PackedHalo--> advance_tile(neighbours of t, s + 1)
//            |                                  |
//            +--> coordinate_round(s + 1)       +--TileReport---> coordinate_round(s + lag)
//
// There is no barrier: superstep s is ordered while the lag - 1 before it run. A member of one tile needs no
// coordinator, and is a chain of advance_member frames. After the last round, finish_tile reduces each tile to its peak
// depths and arrival times; after the last member, compute_statistics combines them by tile.
//
// Invariants:
// - Only a superstep's *active* tiles get a task. A tile is active in superstep s if water or rain can come within one
//   cell of it during s or s + 1. So the halo of a tile that was inactive in s cannot affect s + 1, and
//   coordinate_round fills its slots with empty tokens.
// - Tokens order all accesses to a tile: consecutive supersteps by the HaloHistory that the tile sends to itself, and
//   others through its TileReport and the chain. So a tile whose last superstep was s is not active again before
//   s + lag.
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

/// What a tile passes to its own next superstep, if that follows at once.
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
  double rounds_per_task = 1;

  /// Returns the progress of a tile at `time_s`. The runtime weighs a task's run time by what remains of this, so a
  /// tile whose tasks have two rounds begins at one half.
  [[nodiscard]] double compute_anchor_progress(double time_s) const {
    return 1 - (1 - time_s / duration_s) / rounds_per_task;
  }
};

struct PlannedRound {
  RoundPlan plan;
  std::optional<RoundPlan> saved_part;  ///< From MemberProgress::plan_saved_part.
};

struct TileOrder {
  std::vector<PlannedRound> rounds;  ///< None after an unstable round: the frame only consumes its halos.
  std::vector<TileIndex> halo_receivers;
  bool stays_active = false;
  uint32_t lag = 0;
  uint32_t report_index = 0;
  uint32_t report_count = 0;
};

struct TileReport {
  std::vector<RoundReport> rounds;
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
  double round_cost = 0;                  ///< Of the latest round of advance_member, in cell updates.
};

/// The supersteps before the first and after the last have no rounds.
struct OrderedSuperstep {
  std::vector<TimeWindow> windows;
  std::vector<TileIndex> tiles;  ///< Sorted.
};

/// Passed from coordinate_round(s - 1) to coordinate_round(s).
struct CoordinatorState {
  MemberJob job;
  bool is_unstable = false;
  std::vector<OrderedSuperstep> supersteps;  ///< From s - lag to s - 1.
  std::vector<TileIndex> active_tiles;       ///< Of superstep s, sorted.
};

// coordinator.cpp
/// Reports the progress up to the last planned round.
void report_progress(neap::Context& context, const Forecast& forecast, MemberJob& job);
void coordinate_round(neap::Context& context, const MemberItems& items, uint64_t superstep,
                      neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, CoordinatorState state,
                      neap::Tokens<TileReport> reports);

// tile.cpp
void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t superstep,
                  neap::Rewrite<Word> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, HaloHistory history, neap::Tokens<PackedHalo> packed_halos);
void advance_member(neap::Context& context, const MemberItems& items, uint64_t task_index, neap::Rewrite<Word> state,
                    neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                    neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, MemberJob job);

// ensemble.cpp
/// Starts the next attempt, or outputs the member's totals and fills its result slot. No tile may have a pending round.
void end_attempt(neap::Context& context, const Forecast& forecast, const MemberItems& items, const MemberJob& job,
                 bool is_unstable);

/// Returns the state slot and the report slots of a superstep's coordinate_round. Its anchor is the element after the
/// last tile, so that it stays with the tiles: an unanchored frame would be the first that an idle site steals.
inline auto get_coordinator_slots(neap::Context& context, const MemberItems& items, uint64_t superstep,
                                  size_t report_count) {
  return context.get_keyed_frame<coordinate_round>(items.tiles[items.tiling.get_tile_count()], superstep, items,
                                                   superstep, context.get_input<std::byte>(kForecastInputKey),
                                                   context.get_input<RainSample>(get_rain_input_key(items.rain_index)),
                                                   neap::SlotCount(report_count));
}

/// Returns the order and history slots of a tile's superstep, and a halo slot for each tile of Tiling::list_neighbours.
inline auto get_tile_slots(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t superstep,
                           size_t neighbour_count) {
  return context.get_keyed_frame<advance_tile>(items.tiles[tile], superstep, items, tile, superstep, items.tiles[tile],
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
