// The vectorized loops of the local-inertial scheme (Bates et al. 2010, de Almeida et al. 2012), each over one row.
//
// The grid is staggered: a cell stores its depth and the discharges across its west (x) and north (y) faces. A step is
//   1. predict: each face's discharge without friction, and each cell's outflow allowance;
//   2. correct: implicit Manning friction, a Froude number of at most 1, and the allowance of the upstream cell;
//   3. update_depths: the transfers across the four faces, and rain.
// A step of a cell and its four faces depends only on the eight adjacent cells and their faces.
//
// Lengths in the vertical are in quanta (units.h), and discharges in quanta * m/s. The loops use only operations that
// IEEE 754 rounds exactly, so every instruction set gives the same bits.
#pragma once

#include <cstddef>
#include <cstdint>

#include "model/units.h"

namespace flood {

/// The `count` of predict, correct and update_depths is a multiple of this, so that they need no scalar remainder.
inline constexpr int kBlockWidth = 16;
/// The `rain` of a cell that is not in the domain. Its depth stays 0.
inline constexpr int32_t kNoCell = -1;

struct AxisCoefficients {
  float gravity = 0;   ///< Discharge gained in a step, per flow depth and per difference in water level.
  float transfer = 0;  ///< Depth moved in a step, per discharge.
};

struct StepCoefficients {
  AxisCoefficients x;
  AxisCoefficients y;
  float friction = 0;
  int step_count_log2 = 0;
};

/// Points to the same cell in each array of a patch. The next row is `stride` elements further.
struct CellRow {
  Depth* depth;
  Depth* peak_depth;
  float* discharge_x;
  float* discharge_y;
  const float* bed_rise_x;
  const float* bed_rise_y;
  const int32_t* rain;  ///< Quanta in the whole round, or kNoCell.
  ptrdiff_t stride;
};

/// The results of `predict` for one row.
struct PredictedRow {
  float* discharge_x;
  float* discharge_y;
  float* depth_root_x;  ///< The flow depth to the power -1/3.
  float* depth_root_y;
  float* allowance;  ///< By how much each outward transfer of the cell may exceed that of the previous step.
};

struct RowKernels {
  void (*predict)(const StepCoefficients&, const CellRow& cells, const PredictedRow& predicted, int count);
  /// `roughness` is null, or has the layout of `cells` and multiplies the friction. It is 0 outside the domain.
  void (*correct)(const StepCoefficients&, const CellRow& cells, const float* roughness, const PredictedRow& north,
                  const PredictedRow& centre, const PredictedRow& south, int count);
  /// Also raises `column_peaks` to the new depths.
  void (*update_depths)(const StepCoefficients&, const CellRow& cells, int step, Depth* column_peaks, int count);

  /// For each face between bed_m[i - stride] and bed_m[i], stores the bed's rise and whether it is an outlet of the
  /// domain. Reads from bed_m[i - 2 * stride] to bed_m[i + stride].
  void (*derive_faces)(const float* bed_m, ptrdiff_t stride, float* bed_rise, uint8_t* is_outlet, int count);
  /// Sets `rain` to 0 or kNoCell.
  void (*mark_cells)(const float* bed_m, int32_t* rain, int count);
  /// Raises `weights` to a storm's profile. In storm radii, column c is `c * scale - centre` from the storm in x, and
  /// the row is `distance_y` from it.
  void (*add_storm)(int first_column, float scale, float centre, float distance_y, float* weights, int count);
  /// Sets the `rain` of domain cells to `weights` times `peak_rain`.
  void (*set_rain)(const float* weights, float peak_rain, int32_t* rain, int count);
  uint64_t (*sum_rain)(const int32_t* rain, int count);
  /// Sets each `arrival_s` that is 0 to `time_s` if the cell's peak depth exceeds `threshold`.
  void (*mark_arrivals)(const Depth* peak_depth, Depth threshold, uint32_t time_s, uint32_t* arrival_s, int count);
  /// Returns whether one of kBlockWidth cells is deeper than kDryDepth or has a discharge.
  bool (*is_block_wet)(const CellRow& cells);
};

// row_kernels.cpp is compiled once for each of these. In the module, the SDK selects the instruction set, and only
// kDefaultKernels exists.
extern const RowKernels kDefaultKernels;
extern const RowKernels kAvx2Kernels;
extern const RowKernels kAvx512Kernels;

}  // namespace flood
