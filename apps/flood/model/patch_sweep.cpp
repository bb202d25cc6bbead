// The steps of a round run as a wavefront: each sweeps over the rows two rows behind the step before it, so a row is
// loaded from memory once for several steps.
//
// A sweep may read scratch values that it did not compute, beside its active columns. They are finite, and reach only
// dry faces, whose discharge is 0 regardless, or halo cells on which the owned cells no longer depend.
#include <algorithm>
#include <bit>
#include <cstdlib>

#include "model/patch.h"

namespace flood {
namespace {

constexpr int kSweepLagRows = 2;
constexpr int kPredictedArrayCount = sizeof(PredictedRow) / sizeof(float*);
constexpr int kPredictedRingSize = 3;
constexpr int kScratchRowsPerSweep = kPredictedArrayCount * kPredictedRingSize;
/// More would overflow the L2 cache on wide patches (journal/flood-kernel.md).
constexpr int kConcurrentSweepCount = 4;
/// The active columns are found again after this many steps, so that a long round computes no more dry cells.
constexpr int kActiveColumnsPeriod = 16;

StepCoefficients compute_coefficients(const RoundPlan& plan) {
  static_assert(kQuantaPerMetre == 0x1p23);
  constexpr double kQuantaPerMetreToFourThirds = 0x1p30 * 1.5874010519681994;
  const double step_s = plan.window.get_length_s() / plan.window.step_count;
  const auto compute_axis = [&](double cell_size_m) {
    return AxisCoefficients{static_cast<float>(kGravityMPerS2 * step_s / (cell_size_m * kQuantaPerMetre)),
                            static_cast<float>(step_s / cell_size_m)};
  };
  return {compute_axis(plan.grid.cell_width_m), compute_axis(plan.grid.cell_height_m),
          static_cast<float>(kGravityMPerS2 * step_s * plan.manning_n * plan.manning_n * kQuantaPerMetreToFourThirds),
          std::countr_zero(static_cast<unsigned>(plan.window.step_count))};
}

}  // namespace

inline Interval Patch::get_sweep_columns(const Sweep& sweep, int row) {
  if (!sweep.box.rows.contains(row)) {
    return {};
  }
  return align_to_blocks(intersect(get_row(row).active_columns, sweep.box.columns));
}

inline PredictedRow Patch::get_predicted(const Sweep& sweep, int column, int row) {
  const int ring_index = (row + kPredictedRingSize) % kPredictedRingSize;
  float* first = predicted_.get_pointer(column, sweep.scratch_row + ring_index * kPredictedArrayCount);
  const ptrdiff_t stride = predicted_.get_stride();
  return {first, first + stride, first + 2 * stride, first + 3 * stride, first + 4 * stride};
}

[[gnu::always_inline]] inline void Patch::advance_sweep(const RoundPlan& plan, const StepCoefficients& coefficients,
                                                        const Sweep& sweep, int row, RoundResult& result) {
  if (const Interval columns = get_sweep_columns(sweep, row); !columns.is_empty()) {
    kernels_.predict(coefficients, get_cells(columns.begin, row), get_predicted(sweep, columns.begin, row),
                     columns.get_length());
  }
  --row;
  if (const Interval columns = get_sweep_columns(sweep, row); !columns.is_empty()) {
    const float* roughness = has_roughness_ ? squared_roughness_.get_pointer(columns.begin, row) : nullptr;
    kernels_.correct(coefficients, get_cells(columns.begin, row), roughness,
                     get_predicted(sweep, columns.begin, row - 1), get_predicted(sweep, columns.begin, row),
                     get_predicted(sweep, columns.begin, row + 1), columns.get_length());
    for (const Outlet& outlet : get_row(row).outlets) {
      const float transfer = (outlet.is_x_face ? coefficients.x : coefficients.y).transfer;
      result.step_outflows[sweep.step] += std::abs(static_cast<int64_t>(*outlet.discharge * transfer));
    }
  }
  --row;
  if (const Interval columns = get_sweep_columns(sweep, row); !columns.is_empty()) {
    if (get_row(row).boundary_cells.empty()) {
      kernels_.update_depths(coefficients, get_cells(columns.begin, row), sweep.step,
                             get_column_peaks(columns.begin, row), columns.get_length());
    } else {
      update_boundary_row(plan, coefficients, sweep.step, row, columns, result);
    }
  }
  if (!result.probe_sums.empty() && owned_.rows.contains(row)) {
    sample_probes(plan, sweep.step + 1, row, result);
  }
}

void Patch::run_steps(const RoundPlan& plan, RoundResult& result) {
  const StepCoefficients coefficients = compute_coefficients(plan);
  const int sweep_count = std::min(plan.window.step_count, kConcurrentSweepCount);
  predicted_.reset({window_.columns, {0, sweep_count * kScratchRowsPerSweep}});
  column_peaks_.reset({window_.columns, {0, 2}});  // Row 0 is for the owned rows, and row 1 for the halo.
  result.step_outflows.assign(plan.window.step_count, 0);

  std::array<Sweep, kConcurrentSweepCount> sweeps;
  for (int first_step = 0; first_step < plan.window.step_count; first_step += sweep_count) {
    if (first_step % kActiveColumnsPeriod == 0) {
      const int step_count = std::min(plan.window.step_count, kActiveColumnsPeriod);
      result.cell_update_count += find_active_columns(step_count) * step_count;
    }
    for (int index = 0; index < sweep_count; ++index) {
      const int step = first_step + index;
      sweeps[index] = {step, intersect(dilate(owned_, plan.window.step_count - step), window_),
                       index * kScratchRowsPerSweep};
      if (sweeps[index].box.rows.begin == 0) {
        // The north edge's faces are wet, and read the outside row before them, which no sweep predicts.
        std::fill_n(get_predicted(sweeps[index], window_.columns.begin, -1).discharge_x,
                    kPredictedArrayCount * predicted_.get_stride(), 0.0F);
      }
    }
    for (int row = window_.rows.begin; row < window_.rows.end + sweep_count * kSweepLagRows; ++row) {
      for (int index = 0; index < sweep_count; ++index) {
        advance_sweep(plan, coefficients, sweeps[index], row - index * kSweepLagRows, result);
      }
    }
  }

  const Depth* peaks = column_peaks_.get_pointer(owned_.columns.begin, 0);
  const Depth max_depth = *std::max_element(peaks, peaks + owned_.columns.get_length());
  // Which dry cells are skipped depends on the tiling, and the time step must not.
  result.report.max_depth = max_depth > kDryDepth ? max_depth : 0;
}

}  // namespace flood
