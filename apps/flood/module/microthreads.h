// The forecast as a dataflow program. Each member has a collection of tiles and a chain of coordinate_round frames.
//
//   coordinate_round(r) --TileOrder--> advance_tile(t, r) --Halo--> advance_tile(neighbours of t, r + 1)
//            |                                  |
//            +--> coordinate_round(r + 1)       +--RoundReport--> coordinate_round(r + 2)
//
// There is no barrier between consecutive rounds: round r is ordered while round r - 1 runs. After the last round,
// finish_tile reduces each tile to its peak depths and arrival times; after the last member, compute_statistics
// combines them by tile.
//
// Invariants:
// - Only a round's *active* tiles get a task. A tile is active in round r if water or rain can come within one cell of
//   it during round r or r + 1. So the halo of a tile that was inactive in round r cannot affect round r + 1, and
//   coordinate_round fills its slots with empty tokens.
// - Tokens order all accesses to a tile: consecutive rounds by an empty Halo that the tile sends to itself, and others
//   through its RoundReport and the chain.
#pragma once

#include <neap/neap.h>

#include <optional>
#include <span>
#include <vector>

#include "model/patch.h"
#include "module/submission_format.h"

namespace flood {

/// A tile's item is the five packed planes of its cells, in the order of Plane. It is absent until the tile is first
/// active, and empty until water reaches it.
using TileByte = std::byte;
/// The packed depth and discharge planes of the sender's cells that are in the receiver's halo.
using Halo = PackedBytes;

/// The items of one attempt at a member.
struct MemberItems {
  Tiling tiling;
  neap::Collection<TileByte> tiles;
  neap::Item<int64_t> series;  ///< See get_series_size.
  uint32_t interval_count = 0;
  int rain_index = 0;
};

struct TileOrder {
  std::optional<RoundPlan> plan;  ///< None after an unstable round: the frame only consumes its halos.
  std::vector<TileIndex> halo_receivers;
  uint32_t report_index = 0;
  uint32_t report_count = 0;
};

/// The peak depths of a finished member.
struct MemberPeaks {
  neap::Collection<TileByte> tiles;
  std::vector<TileIndex> existing_tiles;  ///< Sorted.
};

/// What survives a member's restarts.
struct MemberJob {
  int member_index = 0;
  neap::Slot<MemberPeaks> result;
  std::vector<DepthFloor> floors;
  uint64_t completed_units = 0;
};

inline constexpr uint64_t kProgressUnitsPerMember = 1000;

/// Passed from coordinate_round(r - 1) to coordinate_round(r). The tile lists are sorted.
struct CoordinatorState {
  MemberJob job;
  Member member;
  MemberTotals totals;
  bool is_unstable = false;
  TimeWindow reported_window;  ///< Of round r - 2.
  TimeWindow running_window;   ///< Of round r - 1. A round after the last has length 0.
  std::vector<TileIndex> running_tiles;
  std::vector<TileIndex> active_tiles;  ///< Of round r.
  std::vector<TileIndex> existing_tiles;
};

// coordinator.cpp
void start_member(neap::Context& context, neap::Read<std::byte> forecast_input, MemberJob job);
void coordinate_round(neap::Context& context, const MemberItems& items, uint64_t round,
                      neap::Read<std::byte> forecast_input, neap::Read<RainSample> rain, CoordinatorState state,
                      neap::Tokens<RoundReport> reports);

// tile.cpp
void advance_tile(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round,
                  neap::Write<TileByte> state, neap::Read<std::byte> tile_input, neap::Accumulate<int64_t> series,
                  const TileOrder& order, neap::Tokens<Halo> halos);

// ensemble.cpp
/// Outputs the member's totals and fills its result slot. No tile may have a pending round.
void finish_member(neap::Context& context, const MemberItems& items, const CoordinatorState& state);

inline void assign_state(neap::Write<TileByte>& state, PackedBytes bytes) {
  state.reset(bytes.size());
  std::ranges::copy(bytes, state.data());
}

/// Returns the state slot and the report slots of a round's coordinate_round. Its anchor is the element after the last
/// tile, so that it stays with the tiles: an unanchored frame would be the first that an idle site steals.
inline auto get_coordinator_slots(neap::Context& context, const MemberItems& items, uint64_t round,
                                  size_t report_count) {
  return context.get_keyed_frame<coordinate_round>(
      items.tiles[items.tiling.get_tile_count()], round, items, round, context.get_input<std::byte>(kForecastInputKey),
      context.get_input<RainSample>(get_rain_input_key(items.rain_index)), neap::SlotCount(report_count));
}

/// Returns the order slot of a tile's round, and a halo slot for each tile of Tiling::list_neighbourhood.
inline auto get_tile_slots(neap::Context& context, const MemberItems& items, TileIndex tile, uint64_t round) {
  return context.get_keyed_frame<advance_tile>(items.tiles[tile], round, items, tile, round, items.tiles[tile],
                                               context.get_input<std::byte>(get_tile_input_key(tile)), items.series,
                                               neap::SlotCount(items.tiling.list_neighbourhood(tile).size()));
}

}  // namespace flood
