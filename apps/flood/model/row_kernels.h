// The vectorized loops of the local-inertial scheme (Bates et al. 2010), each over one row.
//
// The grid is staggered: a cell stores its depth and the discharges across its west (x) and north (y) faces. A step is
//   1. measure: each cell's divergence and outflow allowance;
//   2. predict: each face's discharge without friction. The gradient of the divergence damps waves, and is 0 in any
//      steady flow;
//   3. correct: implicit Manning friction, a Froude number of at most 1, and the allowance of the upstream cell;
//   4. update: the transfers across the four faces, and rain.
// A step of a cell and its four faces depends only on the eight adjacent cells and their faces. The bank factors,
// which a round sets once, depend on one cell more.
//
// Water crosses only the faces of a *wet* cell, which is deeper than kDryDepth. So a step computes the faces near the
// cells that are wet before it or before the previous step, and updates the cells beside those faces and under rain.
// Every other block already holds what the step would give it: no discharge, no prediction, and its measurements.
//
// Lengths in the vertical are in quanta (units.h), and discharges in quanta * m/s. The loops use only operations that
// IEEE 754 rounds exactly, so every instruction set gives the same bits.
#pragma once

#include <cstddef>
#include <cstdint>

#include "model/features.h"
#include "model/geometry.h"
#include "model/units.h"

namespace flood {

/// Every interval of columns that a kernel receives consists of whole blocks, so that it needs no scalar remainder.
inline constexpr int kBlockWidth = 16;
/// The stride of the arrays of a RowBuffer. It is five blocks more than a page, which spreads them over the cache's
/// sets. At one block from a page, a load from the next block of one array would wait for a store to another.
inline constexpr int kRowCapacity = 69 * kBlockWidth;
/// Bit N stands for block N of a RowBuffer.
using BlockSet = uint64_t;
inline constexpr int kBlockSetSize = 64;
inline constexpr BlockSet kAllBlocks = ~BlockSet{};
/// The `rain` of a cell that is not in the domain. Its depth stays 0.
inline constexpr int32_t kNoCell = -1;
/// After each round, this many low bits of a discharge are 0, which shortens states and halos. The rounding error is
/// 1/50 of that of the friction term.
inline constexpr int kDischargeZeroBitCount = 8;
/// In a stored peak depth, this says that the cell's outflow was at the Froude limit when it was about that deep.
inline constexpr Depth kFroudeLimitedFlag = 1U << 31;

inline Interval align_to_blocks(Interval columns) {
  if (columns.is_empty()) {
    return {};
  }
  return {columns.begin & -kBlockWidth, (columns.end + kBlockWidth - 1) & -kBlockWidth};
}

struct AxisCoefficients {
  float gravity = 0;           ///< Discharge gained in a step, per flow depth and per difference in water level.
  float transfer = 0;          ///< Depth moved in a step, per discharge.
  float squared_damping = 0;   ///< (Discharge gained in a step, per difference in divergence)^2, per flow depth.
  float partial_transfer = 0;  ///< `transfer` times the fraction of the step that is computed.
};

struct StepCoefficients {
  AxisCoefficients x;
  AxisCoefficients y;
  float friction = 0;
  int step_count_log2 = 0;
};

/// One row of a strip while it is in the cache. The kernels cannot call std::array's functions (row_kernels.cpp).
// NOLINTBEGIN(modernize-avoid-c-arrays)
struct alignas(kBlockWidth * sizeof(float)) RowBuffer {
  Depth depth[kRowCapacity];
  float discharge_x[kRowCapacity];
  float discharge_y[kRowCapacity];
  Depth peak_depth[kRowCapacity];  ///< In this round.
  float bed_rise_x[kRowCapacity];
  float bed_rise_y[kRowCapacity];
  int32_t rain[kRowCapacity];  ///< Quanta in the whole round, or kNoCell.

  float predicted_x[kRowCapacity];  ///< Twice the discharge without friction.
  float predicted_y[kRowCapacity];
  float flow_depth_x[kRowCapacity];
  float allowance[kRowCapacity];   ///< By how much each outward transfer may exceed that of the previous step.
  float divergence[kRowCapacity];  ///< The depth that the discharges of the previous step removed.

  float friction_x[kRowCapacity];  ///< The coefficient of the face in this round.
  float friction_y[kRowCapacity];
  float bank_factor[kRowCapacity];  ///< Multiplies the friction of the cell's four faces in this round.
  float roughness[kRowCapacity];    ///< Multiplies Manning's n. It is 0 outside the domain.

  /// For each block, a bit for each wet cell. Before the first step, a cell with a discharge counts as wet.
  uint16_t wet_flags[kBlockSetSize];
  BlockSet rain_blocks;
  BlockSet feature_blocks;     ///< Those near outlets and boundaries, which no step skips.
  BlockSet wet_blocks;         ///< Those within one column of a cell that was wet before the latest step.
  BlockSet x_face_blocks;      ///< Those whose x faces the latest step computes.
  BlockSet y_face_blocks;      ///< The same for the y faces.
  BlockSet unmeasured_blocks;  ///< Those whose flow has changed since the latest update, which also measures.
};
// NOLINTEND(modernize-avoid-c-arrays)

/// The features of a row's active columns. The kernels cannot call std::span's functions.
struct RowFeatures {
  int first_column = 0;  ///< The column of index 0 in a buffer.
  const BoundaryCell* boundary_cells = nullptr;
  size_t boundary_cell_count = 0;
  const Outlet* outlets = nullptr;
  size_t outlet_count = 0;
};

/// Bytes that a later row needs.
struct PrefetchRange {
  const char* begin = nullptr;
  const char* end = nullptr;
};

/// The position of one step that moves over the rows. Columns are indexes into the buffers.
struct RowStep {
  RowBuffer* north;
  RowBuffer* centre;
  const RowBuffer* south;
  Interval north_columns;
  Interval centre_columns;
  const RowFeatures* features;  ///< Of the centre row.
  int step;
  PrefetchRange prefetch_range;
};

/// Adjacent cells of a state, in 14 bytes each.
struct StoredCells {
  Depth* depths;
  uint32_t* discharges_x;  ///< The low byte holds bits 8 to 15 of the y discharge.
  uint16_t* discharges_y;  ///< Its high bits.
  Depth* peak_depths;
};

struct PeakSummary {
  Depth max_depth = 0;
  uint64_t arrival_block_flags = 0;  ///< A bit for each block of the buffer.
};

struct RowKernels {
  /// Predicts the centre row and corrects its y faces, then corrects the north row's x faces and updates its depths.
  void (*advance_rows)(const StepCoefficients&, const RowStep&);
  /// The same for the rest of a step whose discharges are known.
  void (*resume_rows)(const StepCoefficients&, const RowStep&);

  /// Prepares the first step of a row that has its flow. `bed_m` is that of the first column, in rows of `bed_stride`.
  /// The rain of domain cells is `peak_rain` times `rain_weights`, which has the buffer's indexes and is reset to 0.
  void (*prepare_row)(RowBuffer&, Interval columns, const float* bed_m, ptrdiff_t bed_stride, float* rain_weights,
                      float peak_rain, float rounding_offset);
  /// Sets the bank factors of `row` from the depths of the three rows. `bed_m` is as for prepare_row.
  void (*set_bank_factors)(const RowBuffer& north, RowBuffer& row, const RowBuffer& south, Interval columns,
                           const float* bed_m, ptrdiff_t bed_stride);
  /// Sets the frictions of `row` from the bank factors of the two rows.
  void (*set_frictions)(const StepCoefficients&, const RowBuffer& north, RowBuffer& row, Interval columns);
  void (*set_frictions_with_roughness)(const StepCoefficients&, const RowBuffer& north, RowBuffer& row,
                                       Interval columns);
  /// Raises `weights` to a storm's profile. In storm radii, column c is `c * scale - centre` from the storm in x, and
  /// the row is `distance_y` from it.
  void (*add_storm)(int first_column, float scale, float centre, float distance_y, float* weights, int count);
  uint64_t (*sum_rain)(const RowBuffer&, Interval columns);
  void (*load_flow)(RowBuffer&, Interval columns, StoredCells cells);
  /// Stores the depths, the rounded discharges, and the larger of `earlier_peaks` and the buffer's peak depths. It
  /// replaces each of the latter by whether it crossed `arrival_depth`.
  PeakSummary (*store_cells)(RowBuffer&, const RowBuffer& south, Interval columns, StoredCells cells,
                             const Depth* earlier_peaks, Depth arrival_depth);
  /// Removes from both ends the blocks in which no cell is deeper than kDryDepth or has a discharge.
  Interval (*trim_dry_blocks)(const RowBuffer&, Interval columns);
};

// row_kernels.cpp is compiled once for each of these. In the module, the SDK selects the instruction set, and only
// kDefaultKernels exists.
extern const RowKernels kDefaultKernels;
extern const RowKernels kAvx2Kernels;
extern const RowKernels kAvx512Kernels;

}  // namespace flood
