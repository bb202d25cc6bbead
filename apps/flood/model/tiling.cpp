#include "model/tiling.h"

#include <algorithm>
#include <stdexcept>
#include <string>

#include "model/patch.h"

namespace flood {
namespace {

/// On an AVX-512 core.
constexpr double kUpdatesPerMs = 650e3;
/// The share of an active tile's cells that a round computes, under local storms.
constexpr double kActiveFraction = 0.7;
/// A state of any shape with this many cells fits in one item with its halos.
constexpr int kMaxTileCellCount = 2'600'000;
/// A forecast that is not in a batch gets smaller tiles to occupy its pool, but only up to this many in all, and
/// unless their halos would cost over 12%.
constexpr double kMaxLoneTileCount = 128;
constexpr double kMinLoneTileCellCount = 400 * 400;
/// A terrain that fits in one tile is still split, so that it can use more cores than it has members.
constexpr int kSmallTerrainTileCount = 3;
/// A verified batch gets tall tiles if its two runs have this many times the ordinary tiles that occupy the pool. With
/// fewer, a task would take most of a round (journal/night-waiting.md).
constexpr double kMinTallTileSurplus = 1.5;
/// A member with more ordinary tiles is likely to span sites. It waits for tokens in each round, and keeps short tasks.
constexpr double kMaxTallMemberTileCount = 32;
constexpr double kTallTileHeightFactor = 2;
/// In such a batch, a member of up to this many ordinary tiles is one tile, and so needs no halos and no coordinator.
/// It fills the waits of larger members, and its parallel loop can use a whole site (journal/night-order.md).
constexpr double kMaxWholeMemberTileCount = 4;
/// No other task waits for one of such a member. This many times `task_ms` are two or three rounds, which share the
/// checksums and the cost of a task (journal/two-rounds-per-exchange.md).
constexpr double kWholeMemberTaskFactor = 6;
/// A second round between exchanges halves the tasks and the waits for tokens, and repeats 4% more updates in tiles of
/// this size. That pays where a batch keeps a pool busy (journal/two-rounds-per-exchange.md).
constexpr double kMinTwoRoundTileCellCount = 500'000;

int select_rounds_per_exchange(const Forecast& forecast, const TilingOptions& options, double tile_cell_count) {
  const bool is_large = options.is_in_batch && options.tile_size == 0 && tile_cell_count >= kMinTwoRoundTileCellCount;
  const int automatic_count = is_large ? kMaxRoundsPerExchange : 1;
  return std::min(options.rounds_per_exchange != 0 ? options.rounds_per_exchange : automatic_count,
                  kMaxStepsPerExchange / forecast.steps_per_round);
}

int divide_up(int dividend, int divisor) { return (dividend + divisor - 1) / divisor; }

struct IndexedPosition {
  TileIndex index = 0;
  Box position;
};

/// Bisects `positions` down to one tile. `is_in_half` receives the first half and the end of its indexes.
IndexedPosition find_by_bisection(Box positions, const auto& is_in_half) {
  TileIndex first_index = 0;
  while (positions.get_cell_count() > 1) {
    const auto axis = positions.columns.get_length() > positions.rows.get_length() ? &Box::columns : &Box::rows;
    Box half = positions;
    (half.*axis).end -= (half.*axis).get_length() / 2;
    const TileIndex half_end = first_index + half.get_cell_count();
    if (is_in_half(half, half_end)) {
      positions = half;
    } else {
      (positions.*axis).begin = (half.*axis).end;
      first_index = half_end;
    }
  }
  return {first_index, positions};
}

}  // namespace

Box Tiling::find_positions(const Box& cells) const {
  const Box box = intersect(cells, model_box);
  if (box.is_empty()) {
    return {};
  }
  return {{box.columns.begin / tile_width, divide_up(box.columns.end, tile_width)},
          {box.rows.begin / tile_height, divide_up(box.rows.end, tile_height)}};
}

int Tiling::get_rounds_per_exchange(int steps_per_round) const { return halo_width / get_halo_width(steps_per_round); }

double Tiling::estimate_rounds_per_task(int steps_per_round) const {
  constexpr double kMaxRoundCount = 4;
  const double round_update_count = kActiveFraction * static_cast<double>(model_box.get_cell_count()) * steps_per_round;
  return get_tile_count() > 1 ? get_rounds_per_exchange(steps_per_round)
                              : std::clamp(task_update_count / round_update_count, 1.0, kMaxRoundCount);
}

Box Tiling::get_cells(TileIndex tile) const {
  const auto is_in_half = [&](const Box&, TileIndex half_end) { return tile < half_end; };
  const auto [columns, rows] = find_by_bisection(find_positions(model_box), is_in_half).position;
  return intersect(model_box, {{columns.begin * tile_width, columns.end * tile_width},
                               {rows.begin * tile_height, rows.end * tile_height}});
}

Box Tiling::get_cells_with_halo(TileIndex tile) const { return dilate(get_cells(tile), halo_width); }

TileIndex Tiling::find_tile(Cell position) const {
  const auto is_in_half = [&](const Box& half, TileIndex) {
    return half.columns.contains(position.column) && half.rows.contains(position.row);
  };
  return find_by_bisection(find_positions(model_box), is_in_half).index;
}

std::vector<TileIndex> Tiling::list_tiles(const Box& positions) const {
  std::vector<TileIndex> tiles;
  tiles.reserve(positions.get_cell_count());
  for (int row = positions.rows.begin; row < positions.rows.end; ++row) {
    for (int column = positions.columns.begin; column < positions.columns.end; ++column) {
      tiles.push_back(find_tile({column, row}));
    }
  }
  return tiles;
}

std::vector<TileIndex> Tiling::list_neighbours(TileIndex tile) const {
  std::vector<TileIndex> tiles = list_tiles(find_positions(dilate(get_cells(tile), 1)));
  std::erase(tiles, tile);
  return tiles;
}

Tiling make_tiling(const Forecast& forecast, const TilingOptions& options) {
  const Box model_box = forecast.grid.get_model_box();
  const double update_count = options.task_ms * kUpdatesPerMs;
  double tile_cell_count =
      std::min<double>(update_count / kActiveFraction / forecast.steps_per_round, kMaxTileCellCount);
  const int halo_width =
      get_halo_width(forecast.steps_per_round) * select_rounds_per_exchange(forecast, options, tile_cell_count);
  if (!options.is_in_batch) {
    const double total_cell_count = static_cast<double>(model_box.get_cell_count()) * forecast.member_count;
    const auto limit_cell_count = [&](double tile_count) {
      return std::min(tile_cell_count, std::max(total_cell_count / tile_count, kMinLoneTileCellCount));
    };
    const bool depends_on_pool = options.count_pool_tiles && options.tile_size == 0 &&
                                 limit_cell_count(kMaxLoneTileCount) < std::min(tile_cell_count, total_cell_count);
    tile_cell_count = limit_cell_count(depends_on_pool ? std::clamp(options.count_pool_tiles(), 1.0, kMaxLoneTileCount)
                                                       : kMaxLoneTileCount);
  }
  const auto divide_evenly = [&](int length, double ideal_size, int max_size) {
    const int tile_count = options.tile_size != 0 ? divide_up(length, options.tile_size)
                                                  : std::max(static_cast<int>(std::round(length / ideal_size)),
                                                             divide_up(length, max_size));
    return std::max(divide_up(length, tile_count), halo_width);
  };
  const double side = std::sqrt(tile_cell_count);
  // A cut between strips repeats as much work as one between tiles, so narrower tiles save a cut between rows for free.
  const bool has_one_strip =
      side <= kMaxStripWidth && static_cast<double>(model_box.get_cell_count()) > 1.5 * tile_cell_count;
  const int max_width = has_one_strip ? kMaxStripWidth : kMaxTileCellCount;
  const int width = align_to_blocks({0, divide_evenly(model_box.columns.end, side, max_width)}).end;
  // Wider tiles would have two narrow strips, and repeat more work.
  if (has_one_strip && options.tile_size == 0 && options.verified_batch_cell_count > 0 && options.count_pool_tiles &&
      static_cast<double>(model_box.get_cell_count()) < kMaxTallMemberTileCount * tile_cell_count &&
      2 * options.verified_batch_cell_count * forecast.member_count / tile_cell_count >=
          kMinTallTileSurplus * options.count_pool_tiles()) {
    if (static_cast<double>(model_box.get_cell_count()) <=
        std::min<double>(kMaxWholeMemberTileCount * tile_cell_count, kMaxTileCellCount)) {
      return {model_box, align_to_blocks(model_box.columns).end, std::max(model_box.rows.end, halo_width), halo_width,
              kWholeMemberTaskFactor * update_count};
    }
    tile_cell_count *= kTallTileHeightFactor;
  }
  Tiling tiling{model_box, width, divide_evenly(model_box.rows.end, tile_cell_count / width, kMaxTileCellCount / width),
                halo_width, update_count};
  if (options.tile_size == 0 && !options.is_in_batch && tiling.get_tile_count() == 1) {
    // Strips of whole rows have cheaper halos than squares, whose columns are rounded up to blocks.
    tiling.tile_height = std::max(divide_up(model_box.rows.end, kSmallTerrainTileCount), halo_width);
  }
  if (tiling.get_tile_count() > kMaxTileCount) {
    throw std::runtime_error("tile_size or task_ms gives " + std::to_string(tiling.get_tile_count()) +
                             " tiles, but the limit is " + std::to_string(kMaxTileCount));
  }
  return tiling;
}

}  // namespace flood
