// The task graph of a flood forecast, with no arithmetic. Arguments: members, columns, rows, rounds, seed.
//
// Each member is a collection of tiles and a chain of coordinator frames. Three storms cross it, and a tile runs only
// while it is near a storm's recent track. A task reports its duration in microseconds as its progress.
#include <neap/neap.h>

#include <algorithm>
#include <random>

namespace {

constexpr unsigned kCoordinateBitCount = 8;
constexpr int kNeighbourhoodSize = 9;
/// The coordinator orders a round once all tiles have reported the one this many rounds earlier.
constexpr int kLookaheadRoundCount = 4;
constexpr float kWetTileDurationUs = 12'000;
constexpr float kMinWetFraction = 0.2F;
/// The fraction of a storm's whole track that is wet at once.
constexpr float kTrailFraction = 0.4F;

struct Storm {
  float start_column;
  float start_row;
  float column_shift;
  float row_shift;
};

struct Member {
  neap::Collection<char> tiles;
  int column_count;
  int row_count;
  int round_count;
  std::array<Storm, 3> storms;
};

/// The numbers of active tiles in the rounds whose reports are outstanding, by round modulo the size.
using ActiveCounts = std::array<uint32_t, kLookaheadRoundCount>;

struct TileOrder {
  uint32_t report_index;
  uint32_t report_count;
};

/// Returns 0 for a tile that does not run in `round`, and for the index -1.
float compute_wet_fraction(const Member& member, int tile, int round) {
  if (tile < 0 || round < 0 || round >= member.round_count) {
    return 0;
  }
  const float progress = static_cast<float>(round) / static_cast<float>(member.round_count);
  const float radius = static_cast<float>(member.column_count + member.row_count) / 8 + 0.5F;
  const int row = tile / member.column_count;
  float wetness = 0;
  for (const Storm& storm : member.storms) {
    float column_offset = static_cast<float>(tile % member.column_count) + 0.5F - storm.start_column;
    float row_offset = static_cast<float>(row) + 0.5F - storm.start_row;
    const float nearest_progress =
        std::clamp((column_offset * storm.column_shift + row_offset * storm.row_shift) /
                       (storm.column_shift * storm.column_shift + storm.row_shift * storm.row_shift + 1e-3F),
                   std::max(progress - kTrailFraction, 0.0F), progress);
    column_offset -= nearest_progress * storm.column_shift;
    row_offset -= nearest_progress * storm.row_shift;
    wetness =
        std::max(wetness, 3 * (1 - (column_offset * column_offset + row_offset * row_offset) / (radius * radius)));
  }
  return wetness > 0 ? std::clamp(wetness, kMinWetFraction, 1.0F) : 0;
}

/// Returns -1 beyond the edge of the grid.
int get_neighbour(const Member& member, int tile, int direction) {
  const int column = tile % member.column_count + direction % 3 - 1;
  const int row = tile / member.column_count + direction / 3 - 1;
  const bool is_inside = column >= 0 && column < member.column_count && row >= 0 && row < member.row_count;
  return is_inside ? row * member.column_count + column : -1;
}

void advance_tile(neap::Context& context, const Member& member, int tile, int round, neap::Write<char> cells,
                  TileOrder order, neap::Tokens<uint8_t> halos);
void coordinate_round(neap::Context& context, const Member& member, int round, ActiveCounts active_counts,
                      neap::Tokens<neap::Done> reports);

auto get_tile_slots(neap::Context& context, const Member& member, int tile, int round) {
  // Z-order, so that consecutive elements are compact regions.
  uint64_t index = 0;
  for (unsigned bit = 0; bit < kCoordinateBitCount; ++bit) {
    index |= (static_cast<uint64_t>(tile % member.column_count) >> bit & 1U) << (2 * bit);
    index |= (static_cast<uint64_t>(tile / member.column_count) >> bit & 1U) << (2 * bit + 1);
  }
  return context.get_keyed_frame<advance_tile>(member.tiles[index], round, member, tile, round, member.tiles[index],
                                               neap::SlotCount(kNeighbourhoodSize));
}

auto get_coordinator_slots(neap::Context& context, const Member& member, int round, uint32_t report_count) {
  return context.get_keyed_frame<coordinate_round>(member.tiles[1U << (2 * kCoordinateBitCount)], round, member, round,
                                                   neap::SlotCount(report_count));
}

void advance_tile(neap::Context& context, const Member& member, int tile, int round, neap::Write<char> cells,
                  TileOrder order, neap::Tokens<uint8_t> /*halos*/) {
  cells.reset(1);
  context.add_progress(static_cast<uint64_t>(kWetTileDurationUs * compute_wet_fraction(member, tile, round)));
  context.set_anchor_progress((round + 1.0) / member.round_count);
  for (int direction = 0; direction < kNeighbourhoodSize; ++direction) {
    if (const int receiver = get_neighbour(member, tile, direction);
        compute_wet_fraction(member, receiver, round + 1) > 0) {
      const uint8_t is_edge = direction % 2;
      context.send(
          std::get<1>(get_tile_slots(context, member, receiver, round + 1))[kNeighbourhoodSize - 1 - direction],
          is_edge);
    }
  }
  const auto [state_slot, report_slots] =
      get_coordinator_slots(context, member, round + kLookaheadRoundCount, order.report_count);
  context.send(report_slots[order.report_index], neap::Done());
}

void coordinate_round(neap::Context& context, const Member& member, int round, ActiveCounts active_counts,
                      neap::Tokens<neap::Done> /*reports*/) {
  std::vector<int> active_tiles;
  for (int tile = 0; tile < member.column_count * member.row_count; ++tile) {
    if (compute_wet_fraction(member, tile, round) > 0) {
      active_tiles.push_back(tile);
    }
  }
  TileOrder order{0, static_cast<uint32_t>(active_tiles.size())};
  context.add_progress(50 + 2 * active_tiles.size());
  for (const int tile : active_tiles) {
    const auto [order_slot, halo_slots] = get_tile_slots(context, member, tile, round);
    for (int direction = 0; direction < kNeighbourhoodSize; ++direction) {
      if (compute_wet_fraction(member, get_neighbour(member, tile, direction), round - 1) == 0) {
        context.send(halo_slots[direction], uint8_t{0});
      }
    }
    context.send(order_slot, order);
    ++order.report_index;
  }
  if (round + 1 < member.round_count + kLookaheadRoundCount) {
    active_counts[round % kLookaheadRoundCount] = order.report_count;
    const uint32_t report_count = active_counts[(round + 1) % kLookaheadRoundCount];
    context.send(std::get<0>(get_coordinator_slots(context, member, round + 1, report_count)), active_counts);
  }
}

void start_member(neap::Context& context, int column_count, int row_count, int round_count, uint64_t seed) {
  std::mt19937_64 generator(seed);
  // Deeper water needs shorter steps.
  const int member_round_count = round_count * static_cast<int>(88 + generator() % 25) / 100;
  Member member{context.create_collection<char>(), column_count, row_count, member_round_count, {}};
  const auto draw_position = [&](int length) { return static_cast<float>(length * (100 + generator() % 800)) / 1000; };
  for (Storm& storm : member.storms) {
    storm.start_column = draw_position(column_count);
    storm.start_row = draw_position(row_count);
    storm.column_shift = draw_position(column_count) - storm.start_column;
    storm.row_shift = draw_position(row_count) - storm.start_row;
  }
  context.send(std::get<0>(get_coordinator_slots(context, member, 0, 0)), ActiveCounts{});
}

}  // namespace

/// All members start on one site, as they may on a busy pool.
void neap_main(neap::Context& context, const neap::Arguments& arguments) {
  for (int index = 0; index < arguments.get<int>(0); ++index) {
    start_member(context, arguments.get<int>(1), arguments.get<int>(2), arguments.get<int>(3),
                 arguments.get<uint64_t>(4) * 1000 + index);
  }
}
