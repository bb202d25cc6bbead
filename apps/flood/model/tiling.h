// The division of the grid into tiles.
#pragma once

#include <cstdint>

#include "model/forecast.h"

namespace flood {

using TileIndex = uint32_t;

inline constexpr int kMinTileSize = 16;
/// A tile's state of up to 17 bytes for each cell must fit in one item.
inline constexpr int kMaxTileSize = 1920;
/// The default for a forecast that shares the cluster with many others, and so needs little parallelism of its own.
inline constexpr int kBatchTileSize = 1024;
inline constexpr TileIndex kMaxTileCount = 1 << 14;

/// A tile's *position* is a Box of one element in the grid of tiles. Tiles are numbered by recursive bisection of that
/// grid, so a range of indexes, which the runtime moves together, is a compact area.
struct Tiling {
  Box model_box;
  int tile_width = 0;  ///< The tiles of the last column and row may be smaller.
  int tile_height = 0;
  int halo_width = 0;

  /// Returns the positions of the tiles that overlap `cells`.
  [[nodiscard]] Box find_positions(const Box& cells) const;
  [[nodiscard]] TileIndex get_tile_count() const { return find_positions(model_box).get_cell_count(); }
  [[nodiscard]] Box get_cells(TileIndex tile) const;
  /// Returns the tiles at `positions`, row by row.
  [[nodiscard]] std::vector<TileIndex> list_tiles(const Box& positions) const;
  /// Returns `tile` and the tiles that overlap its halo, row by row.
  [[nodiscard]] std::vector<TileIndex> list_neighbourhood(TileIndex tile) const {
    return list_tiles(find_positions(dilate(get_cells(tile), 1)));
  }
};

/// Makes tiles of nearly equal size. Their sides are at most `tile_size`, but are rounded up to the halo width and to
/// whole blocks. 0 selects a default. Throws if there would be more than kMaxTileCount.
Tiling make_tiling(const Forecast& forecast, int tile_size);

}  // namespace flood
