// A whole round of consecutive rows of one strip in one pass over memory. Each row is loaded from the old state into a
// ring of buffers, the steps move over it as a wavefront, each one row behind the step before it, and it is stored in
// the new state.
//
// A step may read stale values beside its active columns. They are finite, and reach only dry faces, whose discharge is
// 0 regardless, or halo cells on which the owned cells no longer depend.
#pragma once

#include "model/cut_rows.h"
#include "model/patch.h"

namespace flood {

struct Strip {
  int index = 0;
  Box owned;   ///< Whole blocks.
  Box output;  ///< The owned cells, and those of PatchRound::next_halos beside them.
  Box window;  ///< The output and its halo.
  /// For each row of `window`, whole blocks that contain the cells that may change.
  std::vector<Interval> active_columns;

  [[nodiscard]] Interval get_active_columns(int row) const {
    return window.rows.contains(row) ? active_columns[row - window.rows.begin] : Interval{};
  }
  /// Returns the active columns that are owned.
  [[nodiscard]] Interval get_changed_columns(int row) const {
    return owned.rows.contains(row) ? intersect(get_active_columns(row), owned.columns) : Interval{};
  }
};

/// A row at which a range of a strip may begin or end.
struct RowBound {
  int row = 0;
  CutRows* cut = nullptr;  ///< Null at the two ends of the strip.
};

class StripPass {
 public:
  /// `overwritten` takes precedence over the old state. `next_overwritten` receives the old flow of its box.
  StripPass(const PatchRound& round, const Strip& strip, const Halo& overwritten, SentHalo& next_overwritten,
            RowRing& ring, RoundResult& result);

  /// Writes the strip's rows from `begin` to the new state, adds to the result and returns the new arrivals. Whenever
  /// it needs more rows it calls `extend_rows`, and goes on up to the bound that it returns, until that is no later.
  std::vector<Arrival> advance_rows(RowBound begin, const std::function<RowBound()>& extend_rows);

 private:
  struct Row {
    RowBuffer* buffer = nullptr;
    Interval active_columns;
    Interval changed_columns;  ///< Empty unless this range stores the row.
    Interval strip_changed_columns;
    std::span<const Outlet> outlets;
    std::span<const BoundaryCell> boundary_cells;
    std::span<const Probe> probes;
    RowFeatures features;
  };

  static constexpr unsigned kRowRingSize = 2 * kMaxStepsPerRound;
  /// Each step prefetches two bytes for each cell: of the old state, the new state or the bed.
  using PrefetchRanges = std::array<PrefetchRange, 16>;

  Row& get_row(int row) { return rows_[static_cast<unsigned>(row) % kRowRingSize]; }
  [[nodiscard]] int get_index(int column) const { return column - first_column_; }
  [[nodiscard]] Interval get_indexes(Interval columns) const {
    return {get_index(columns.begin), get_index(columns.end)};
  }

  /// The rows of the strip above the halo of the range count as inactive.
  [[nodiscard]] Interval get_active_columns(int row) const {
    return row >= begin_.row - step_count_ ? strip_.get_active_columns(row) : Interval{};
  }

  /// Returns the first row that `step` enters south of the cut at `bound`. It completes the rows after that one.
  [[nodiscard]] int get_cut_row(RowBound bound, int step) const { return bound.row - step_count_ + step; }
  /// Returns whether the result includes `step` of `row`, which is true in exactly one range.
  [[nodiscard]] bool is_counted(int step, int row) const {
    return (begin_.cut == nullptr || row > get_cut_row(begin_, step)) &&
           (end_.cut == nullptr || row <= get_cut_row(end_, step));
  }
  /// Returns the rows of the strip's output that this range stores.
  [[nodiscard]] Interval get_range_rows() const { return {begin_.row, end_.row}; }

  void load_row(int row, RowBuffer& buffer);
  void load_flow(int row, Interval columns, RowBuffer& buffer);
  [[nodiscard]] PrefetchRanges list_prefetch_ranges(int loaded_row, int stored_row) const;
  /// The CPU does not prefetch the short rows of the west and east halos by itself.
  void prefetch_halos(int loaded_row, int stored_row) const;
  /// Loads and saves the input of `step` if `row` is at a cut.
  void exchange_cut_rows(int step, int row);
  /// Moves `step` to `row`, which completes it in the row before.
  /// A *plain* step is inside the range, and has equal lengths and no boundary, which saves most of its checks.
  template <bool kIsPlain>
  void advance_step(int step, int row, PrefetchRange prefetch_range);
  /// These two move the first step to `row`, and each further one to the row before.
  void advance_steps(int row, const PrefetchRanges& ranges);
  void advance_plain_steps(int row, const PrefetchRanges& ranges);
  /// Returns a state that stores the changed cells with their old values.
  const StateView& copy_unchanged_cells(int row);
  void store_row(int row);
  void store_own_cells(int row);
  void store_next_halos(int row);
  /// These two set a row of a halo to its old flow once it is loaded, and to its change once it is stored.
  void save_old_flow(int row, SentHalo& halo);
  void subtract_sent_cells(int row);
  /// These two release the range's rows before `row`, which the pass has just left in the cache.
  void release_loaded_rows(int row) const;
  void release_state_rows(const StateView& state, int row) const;

  // In strip_features.cpp.
  void load_initial_water(int row, Interval columns);
  /// Sets the bed rises, the rain and the roughness of the active columns.
  void load_terrain(int row);
  /// Requires the rows on both sides, before any step has changed their depths.
  void set_bank_factors(int row);
  void set_rain_weights(int row);
  /// Without this, the momentum at an outlet that a stage has closed would keep water leaving.
  void stop_closed_outlets(int row);
  /// A round's losses come from its rain first, and the rest from the depth above kDryDepth after each step. A
  /// thinner film stays, because whether its cell is computed depends on the tiling.
  void subtract_losses_from_rain(int row);
  void subtract_losses_from_depths(int step, int row, Interval columns);
  int32_t* get_remaining_losses(int column, int row) {
    return &remaining_losses_[row % buffers_.size() * kRowCapacity + get_index(column)];
  }
  /// If the steps are unequal, sets the buffer's rain so that the kernel adds that of `step` less its losses, and sets
  /// `step_losses_` to the rest of those.
  void set_step_rain(int step, int row, Interval columns);
  /// Stores the rain of `columns` up to `time_fraction`, which is at most that of the breakpoint `next_index`.
  void compute_cumulative_rain(int row, Interval columns, size_t next_index, float time_fraction, int32_t* totals);
  int32_t* get_round_rain(int column, int row) {
    return &round_rain_[row % buffers_.size() * kRowCapacity + get_index(column)];
  }
  /// The depth that a stage cell has before its level is imposed must not become its peak.
  void save_boundary_peaks(const Row& row);
  void apply_boundaries(int step, const Row& row, bool adds_to_result);
  void sum_outflow(int step, const Row& row);
  void sample_probes(int completed_step_count, const Row& row);

  const PatchRound& round_;
  const Strip& strip_;
  Halo overwritten_;
  SentHalo& next_overwritten_;
  std::span<RowBuffer> buffers_;
  RoundResult& result_;
  int step_count_;
  std::array<StepCoefficients, kMaxStepsPerRound> coefficients_;  ///< By step.
  std::array<float, kMaxStepsPerRound + 1> time_fractions_;  ///< Of the round, before each step and after the last.
  std::array<Interval, kMaxStepsPerRound> step_columns_;     ///< Those on which the output still depends.
  Box bed_box_;
  /// The column of index 0 in a buffer. No step writes the first block, so the west edge's faces read 0 there.
  int first_column_;
  RowBound begin_;
  RowBound end_;
  bool uses_end_cut_ = false;  ///< Whether the rows at `end_.cut` replace the south halo.
  std::vector<Arrival> arrivals_;
  std::array<Row, kRowRingSize> rows_;
  std::vector<Depth> boundary_peaks_;
  ScratchVector<int32_t> remaining_losses_;
  ScratchVector<int32_t> round_rain_;  ///< Before losses, if the steps are unequal.
  std::array<int32_t, kRowCapacity> step_losses_;
  alignas(RowBuffer) std::array<float, kRowCapacity> rain_weights_{};
};

}  // namespace flood
