// The faces through which water can leave the domain, and the slope at which it does.
//
// Water leaves at the normal depth of the terrain's slope towards the face. The last two cells are a poor measure of
// that: they are noisy, and beside an oblique bank they have the bank's slope. So the outline is divided into
// *sections*, each around one low point. If a valley leaves at the low point, the faces across it get the slope of its
// thalweg. Other faces get that of the straight profile behind them.
#pragma once

#include <vector>

#include "model/features.h"
#include "tool/terrain.h"

namespace flood {

/// Terrain with a smaller slope is level.
inline constexpr double kMinTerrainSlope = 1e-5;
/// Of a low point at which the terrain is level or rises. It has no normal depth, but must not be a dam.
inline constexpr double kAssumedOutletSlope = 1e-4;
/// The slope towards a face is measured over this many cells.
inline constexpr int kProfileLength = 36;
/// Smaller differences of the bed may be noise.
inline constexpr float kBedNoiseM = 0.25;

inline constexpr std::array<Cell, 4> kDirections = {{{-1, 0}, {1, 0}, {0, -1}, {0, 1}}};

constexpr Cell move_cell(Cell cell, Cell direction, int distance = 1) {
  return {cell.column + distance * direction.column, cell.row + distance * direction.row};
}

/// Returns the larger of the distances along the two axes, in cells.
int measure_distance(Cell cell, const Box& box);

/// Returns the bed level of any cell, as extract_bed does.
float sample_bed_m(const Terrain& terrain, Cell cell);

struct OutlineFace {
  Cell cell;    ///< In the domain.
  Cell normal;  ///< The direction of the outside cell.
  float bed_m = 0;
  size_t low_point_index = 0;  ///< Of the lowest face of its section.
  double terrain_slope = 0;    ///< Positive if the terrain falls towards the outside.
  double outlet_slope = 0;     ///< 0 makes the face a wall.
  StageClosure closure;
  double open_slope = 0;  ///< Replaces `outlet_slope` while the stages of `closure` are below its level.
};

class Outline {
 public:
  explicit Outline(const Terrain& terrain);

  std::span<OutlineFace> get_faces() { return faces_; }
  /// Returns the indexes of the faces whose cells are within `distance` of `cell`.
  [[nodiscard]] std::vector<size_t> find_faces(Cell cell, int distance) const;
  /// Returns an outlet for each face, in row-major order.
  [[nodiscard]] std::vector<Outlet> list_outlets() const;
  /// Returns the indexes of each section's faces, from the lowest to the highest. A low point has a section of its own
  /// if the outline rises by `min_depth_m` between it and every lower one.
  [[nodiscard]] std::vector<std::vector<size_t>> divide_into_sections(float min_depth_m) const;

 private:
  void assign_slopes(std::span<const size_t> section);

  const Terrain& terrain_;
  std::vector<OutlineFace> faces_;  ///< In the row-major order of their cells.
};

}  // namespace flood
