// A rectangle of the model that advances by rounds: the whole grid in the sequential driver, or one tile on a cluster.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "model/features.h"
#include "model/field.h"
#include "model/packing.h"
#include "model/round_plan.h"
#include "model/row_kernels.h"

namespace flood {

/// The width of the halo that a round needs: a cell for each step, and one that stores the last cell's far face.
constexpr int get_halo_width(int step_count) { return step_count + 1; }

/// Returns the box of bed levels that Patch::reset needs.
inline Box get_bed_box(const Box& owned, int halo_width) { return dilate(owned, halo_width + 2); }

/// The arrays that make up the state. Each has 4 bytes for each cell. kArrivalTime is the end, in whole seconds, of the
/// round in which the depth first exceeded `arrival_depth`, or 0.
enum class Plane : uint8_t { kDepth, kPeakDepth, kArrivalTime, kDischargeX, kDischargeY };

/// Describes the owned cells. Volumes are in quanta times cells.
struct RoundReport {
  Depth max_depth = 0;  ///< At any step. Depths of at most kDryDepth are reported as 0.
  uint64_t rain_volume = 0;
  uint64_t inflow_volume = 0;  ///< From inflow and stage boundaries.
  Box wet_box;                 ///< Contains the cells that can change without rain, at the end of the round.
};

struct RoundResult {
  RoundReport report;
  std::vector<int64_t> step_outflows;  ///< The volume that left through owned faces and stage cells.
  uint64_t cell_update_count = 0;      ///< Of owned cells between the first and last wet or rainy cell of each row.
  /// By get_series_index, the sum of the owned probes before the round and after each step.
  std::map<size_t, std::vector<int64_t>> probe_sums;
};

class Patch {
 public:
  explicit Patch(const RowKernels& kernels) : kernels_(kernels) {}

  /// Makes the patch a dry area of `grid`. `bed_m` is the row-major array of get_bed_box(owned, halo_width).
  void reset(const Grid& grid, const Box& owned, int halo_width, std::span<const float> bed_m,
             PatchFeatures features = {});

  /// Copy a row-major array of `box`, which must be within the owned cells and the halo.
  void load_plane(Plane plane, const Box& box, const void* source);
  void store_plane(Plane plane, const Box& box, void* destination);
  /// The same, with each row packed separately. kPeakDepth is packed as its excess over kDepth, which is often 0, so it
  /// is unpacked after it.
  void unpack_plane(Plane plane, const Box& box, WordUnpacker& unpacker);
  void pack_plane(Plane plane, const Box& box, WordPacker& packer);

  /// Advances the owned cells, and invalidates the halo. Cells that cannot change are skipped.
  RoundResult advance_round(const RoundPlan& plan);

 private:
  struct Outlet {
    const float* discharge;
    bool is_x_face;
  };

  struct Row {
    Interval wet_columns;      ///< Whole blocks that contain the wet cells.
    Interval rain_columns;     ///< Where `rain_` is positive.
    Interval active_columns;   ///< Contains the cells that may change in the next steps.
    Interval changed_columns;  ///< Contains the active columns of the whole round.
    Interval boundary_columns;
    std::vector<Outlet> outlets;
    std::vector<BoundaryCell> boundary_cells;
    std::vector<Probe> probes;
  };

  /// One step of a round, which moves over the rows.
  struct Sweep {
    int step = 0;
    Box box;              ///< The cells on which the owned cells still depend.
    int scratch_row = 0;  ///< The first of its rows in `predicted_`.
  };

  Row& get_row(int row) { return rows_[row - window_.rows.begin]; }
  CellRow get_cells(int column, int row) {
    const size_t offset = depth_.get_offset(column, row);
    return {depth_.get_pointer(offset),       peak_depth_.get_pointer(offset),
            discharge_x_.get_pointer(offset), discharge_y_.get_pointer(offset),
            bed_rise_x_.get_pointer(offset),  bed_rise_y_.get_pointer(offset),
            rain_.get_pointer(offset),        depth_.get_stride()};
  }
  void* get_plane_pointer(Plane plane, int column, int row);
  /// Marks `columns` as possibly wet, and returns a pointer to the first.
  void* prepare_row_load(Plane plane, Interval columns, int row);
  void derive_faces(int row, const float* bed_m, ptrdiff_t bed_stride, bool is_x_face);
  /// Removes dry blocks from both ends of `columns`.
  Interval trim_to_wet_blocks(int row, Interval columns);
  /// Fills `rain_`, and returns its sum over the owned cells.
  uint64_t apply_rain(const RoundPlan& plan);
  /// Sets each row's active columns for `step_count` steps, and returns the number of owned cells that are wet or
  /// receive rain.
  uint64_t find_active_columns(int step_count);

  // In patch_features.cpp.
  void set_features(PatchFeatures features);
  /// Sets `rain_weights_` to the rain of `columns` from a rainfall grid.
  void gather_grid_rain(const RoundPlan& plan, int row, Interval columns);
  /// Replaces RowKernels::update_depths in a row with boundary cells.
  void update_boundary_row(const RoundPlan& plan, const StepCoefficients& coefficients, int step, int row,
                           Interval columns, RoundResult& result);
  void sample_probes(const RoundPlan& plan, int completed_step_count, int row, RoundResult& result);

  // In patch_sweep.cpp.
  void run_steps(const RoundPlan& plan, RoundResult& result);
  /// Predicts `row`, corrects the row before it and updates the row before that.
  void advance_sweep(const RoundPlan& plan, const StepCoefficients& coefficients, const Sweep& sweep, int row,
                     RoundResult& result);
  Depth* get_column_peaks(int column, int row) {
    return column_peaks_.get_pointer(column, owned_.rows.contains(row) ? 0 : 1);
  }
  Interval get_sweep_columns(const Sweep& sweep, int row);
  PredictedRow get_predicted(const Sweep& sweep, int column, int row);

  const RowKernels& kernels_;
  Box owned_;
  Box window_;  ///< The owned cells and the halo.
  Box bed_box_;
  std::vector<Row> rows_;
  Field<Depth> depth_;
  Field<Depth> peak_depth_;
  Field<uint32_t> arrival_s_;
  Field<float> discharge_x_;
  Field<float> discharge_y_;
  Field<float> bed_rise_x_;
  Field<float> bed_rise_y_;
  Field<int32_t> rain_;
  bool has_roughness_ = false;
  Field<float> squared_roughness_;
  std::vector<float> rain_cell_indexes_;
  // Scratch space.
  std::vector<Depth> row_depths_;
  Field<float> predicted_;
  Field<Depth> column_peaks_;
  std::vector<uint8_t> outlet_flags_;
  std::vector<float> rain_weights_;
};

}  // namespace flood
