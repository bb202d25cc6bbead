// One round of a rectangle of the model: the whole grid in the sequential driver, or one tile on a cluster.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "model/computed_halos.h"
#include "model/features.h"
#include "model/packed_flow.h"
#include "model/patch_state.h"
#include "model/round_executor.h"
#include "model/round_plan.h"
#include "model/row_ring.h"

namespace flood {

/// The width of the halo that a round needs: a cell for each step, and one for the last cell's far face.
constexpr int get_halo_width(int step_count) { return step_count + 1; }

/// Returns the box that the rasters of a PatchInput cover.
inline Box get_bed_box(const Box& cells, int halo_width) {
  const Box computed_cells = dilate(cells, halo_width - 1);
  return dilate({align_to_blocks(computed_cells.columns), computed_cells.rows}, 1);
}

/// What a patch needs of the terrain. The lists are sorted by row.
struct PatchInput {
  Box cells;
  Box bed_box;
  std::span<const float> bed_m;
  std::span<const float> roughness;  ///< See PatchFeatures.
  std::span<const float> rain_cell_indexes;
  std::span<const Outlet> outlets;
  std::span<const BoundaryCell> boundary_cells;
  std::span<const Probe> probes;
  std::span<const WaterRun> initial_water;
  std::span<const float> loss_rates;
};

/// Describes the patch's own cells. Volumes are in quanta times cells.
struct RoundReport {
  Depth max_depth = 0;  ///< At any step. Depths of at most kDryDepth are reported as 0.
  uint64_t rain_volume = 0;
  uint64_t inflow_volume = 0;  ///< From inflow and stage boundaries.
  uint64_t initial_volume = 0;
  uint64_t loss_volume = 0;
  Box wet_box;  ///< Contains the cells that can change without rain, at the end of the round.

  /// Adds the report of other cells in the same round.
  void add_report(const RoundReport& other) {
    max_depth = std::max(max_depth, other.max_depth);
    rain_volume += other.rain_volume;
    inflow_volume += other.inflow_volume;
    initial_volume += other.initial_volume;
    loss_volume += other.loss_volume;
    wet_box = enclose(wet_box, other.wet_box);
  }
};

/// Numbers of steps of single cells.
struct UpdateCounts {
  uint64_t wet = 0;       ///< Of own cells between the first and the last wet or rainy cell of a strip's row.
  uint64_t owned = 0;     ///< Of those, and of the dry own cells that water might have reached.
  uint64_t computed = 0;  ///< Of those, and of the halo cells of each strip.

  [[nodiscard]] double get_halo_fraction() const {
    return static_cast<double>(computed - owned) / static_cast<double>(std::max<uint64_t>(computed, 1));
  }
  void add_counts(const UpdateCounts& other) {
    wet += other.wet;
    owned += other.owned;
    computed += other.computed;
  }
};

struct RoundResult {
  RoundReport report;
  UpdateCounts update_counts;
  std::vector<int64_t> step_outflows;                  ///< The volume that left through own faces and stage cells.
  std::array<int64_t, kEdgeCount> edge_outflows = {};  ///< The round's part of that through faces, by get_edge_index.
  /// By get_series_index, the sum of the own probes before the round and after each step.
  std::map<size_t, std::vector<int64_t>> probe_sums;

  /// Adds the result of other cells in the same round.
  void add_result(const RoundResult& other);
};

struct PatchRound {
  const RowKernels& kernels;
  const PatchInput& input;
  const RoundPlan& plan;
  const StateView& old_state;
  /// They take precedence over `old_state`, so in the first round, one may hold the whole initial flow.
  std::span<const Halo> halos;
  /// It may be `old_state` if that has the dense layout.
  StateWriter& new_state;
  /// The rounds of a task write the changes of these, while the cells are in the cache.
  std::span<SentHalo> sent_halos = {};
  /// A round that is in place needs a sequential one.
  const RoundExecutor& executor = kSequentialExecutor;
  const Flow* initial_bank_factors = nullptr;  ///< Of a resumed round. See SavedFlow.
  Flow* saved_bank_factors = nullptr;
  /// Among the rounds of a task. The states between them are not released.
  bool is_first_of_task = true;
  bool is_last_of_task = true;
  /// If not null, the round also computes this from `halos`, which are then twice as wide as it needs.
  ComputedHalos* next_halos = nullptr;

  [[nodiscard]] bool is_in_place() const { return &old_state == &new_state; }
  /// Returns the water that the round adds to the dry old state, if it is the first.
  [[nodiscard]] std::span<const WaterRun> select_initial_water(Interval rows) const {
    return plan.window.start_s == 0 ? select_runs(input.initial_water, rows) : std::span<const WaterRun>();
  }
};

/// Cells that cannot change are skipped.
RoundResult advance_patch(const PatchRound& round, RowRing& ring);

struct SavedFlow {
  PackedFlow flow;
  /// Of a partial round. The plane of depths holds the bits of each factor, XOR those of 1.
  PackedFlow bank_factors;
};

/// Returns the flow after `part`, a partial round with the same start as `round`. It changes no state.
SavedFlow compute_saved_flow(const PatchRound& round, const RoundPlan& part, RowRing& ring);

}  // namespace flood
