// The positions of the cells of a rectilinear grid, whose columns and rows may be unevenly spaced.
#pragma once

#include <ogr_spatialref.h>

#include <optional>
#include <vector>

#include "tool/terrain.h"

namespace flood {

/// The extent of a cell along one axis.
struct CellBounds {
  double lower = 0;
  double upper = 0;

  [[nodiscard]] double get_width() const { return upper - lower; }
};

/// In increasing order. There may be gaps between the cells.
using GridAxis = std::vector<CellBounds>;

GridAxis make_even_axis(double lower, double cell_width, int cell_count);
CellBounds get_extent(const GridAxis& axis);

struct GridGeometry {
  GridAxis columns;                      ///< Of x.
  GridAxis rows;                         ///< Of -y, because row 0 is the northernmost.
  OGRSpatialReference reference_system;  ///< Empty if the file has none.
  bool is_in_metres = false;             ///< There is no reference system, but the axes declare a unit of length.
};

/// Returns, for each cell of the domain, the cell of `grid` that contains its centre. Throws if there is none, or if
/// only one of the two has a projection and their coordinates do not clearly agree.
std::vector<Cell> locate_terrain_cells(const GridGeometry& grid, const Terrain& terrain);

}  // namespace flood
