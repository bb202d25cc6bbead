// The division of the grid into tiles.
#pragma once

#include <cstdint>
#include <functional>

#include "model/forecast.h"

namespace flood {

using TileIndex = uint32_t;

inline constexpr int kMinTileSize = 16;
/// A tile's state of up to 22 bytes for each cell, and its halos, must fit in one item.
inline constexpr int kMaxTileSize = 1664;
inline constexpr TileIndex kMaxTileCount = 1 << 14;
/// With more, the coordinator would be a barrier (kPlanLag).
inline constexpr int kMaxRoundsPerExchange = 2;
/// The row buffers have no room for the halo of several longer rounds.
inline constexpr int kMaxStepsPerExchange = 64;

/// A tile's *position* is a Box of one element in the grid of tiles. Tiles are numbered by recursive bisection of that
/// grid, so a range of indexes, which the runtime moves together, is a compact area.
struct Tiling {
  Box model_box;
  int tile_width = 0;  ///< The tiles of the last column and row may be smaller.
  int tile_height = 0;
  int halo_width = 0;  ///< That of one round, times the rounds that a tile runs between two exchanges of halos.
  /// If there is only one tile, a task runs as many rounds as it takes to compute about this many cell updates.
  double task_update_count = 0;

  /// Returns the positions of the tiles that overlap `cells`.
  [[nodiscard]] Box find_positions(const Box& cells) const;
  [[nodiscard]] TileIndex get_tile_count() const { return find_positions(model_box).get_cell_count(); }
  [[nodiscard]] int get_rounds_per_exchange(int steps_per_round) const;
  /// The same, except that a lone tile has as many rounds as fit in `task_update_count` once it is wet, up to four.
  [[nodiscard]] double estimate_rounds_per_task(int steps_per_round) const;
  [[nodiscard]] Box get_cells(TileIndex tile) const;
  /// Returns the cells that a task of `tile` reads.
  [[nodiscard]] Box get_cells_with_halo(TileIndex tile) const;
  [[nodiscard]] TileIndex find_tile(Cell position) const;
  /// Returns the tiles at `positions`, row by row.
  [[nodiscard]] std::vector<TileIndex> list_tiles(const Box& positions) const;
  /// Returns the tiles that overlap the halo of `tile`, row by row.
  [[nodiscard]] std::vector<TileIndex> list_neighbours(TileIndex tile) const;
};

struct TilingOptions {
  /// The intended mean duration of a task on a current core.
  double task_ms = 10;
  /// The largest side of a tile, which is rounded up to the halo width and to whole blocks. 0 derives it from
  /// `task_ms`.
  int tile_size = 0;
  /// Whether other forecasts supply the parallelism, so that the tiles need not be smaller than `task_ms` asks for.
  bool is_in_batch = false;
  /// The cells of all terrains of a verified batch, and otherwise 0. Such a batch may get tiles of twice the height.
  double verified_batch_cell_count = 0;
  /// Returns how many tiles, over all members, occupy the pool, or the forecast's share of it unless `is_in_batch`. It
  /// may send a request, so it is called only if the tiling depends on it. If it is empty, the pool counts as large.
  std::function<double()> count_pool_tiles;
  /// Up to kMaxRoundsPerExchange. 0 selects that for large tiles in a batch, and otherwise 1.
  int rounds_per_exchange = 0;
};

/// Makes tiles of nearly equal size. Throws if there would be more than kMaxTileCount.
Tiling make_tiling(const Forecast& forecast, const TilingOptions& options);

}  // namespace flood
