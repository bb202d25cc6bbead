// This file must call no inline function with external linkage (std::min, std::sqrt): the linker could select its
// AVX-512 copy for callers on every CPU.
#include "model/row_kernels.h"

#ifndef FLOOD_KERNELS
#define FLOOD_KERNELS kDefaultKernels
#endif

// The loops use too many arrays for the compiler to check at run time that they do not overlap.
#ifdef __clang__
#define FLOOD_INDEPENDENT_ITERATIONS _Pragma("clang loop vectorize(assume_safety)")
#else
#define FLOOD_INDEPENDENT_ITERATIONS _Pragma("GCC ivdep")
#endif

namespace flood {
namespace {

template <typename Number>
Number min(Number first, Number second) {
  return first < second ? first : second;
}

template <typename Number>
Number max(Number first, Number second) {
  return first > second ? first : second;
}

float sqrt(float value) { return __builtin_sqrtf(value); }

float convert_to_float(Depth depth) { return static_cast<float>(static_cast<int32_t>(depth)); }

/// Tells the vectorizer that there is no remainder.
ptrdiff_t round_to_blocks(int count) { return count & -kBlockWidth; }

/// Returns value^(-1/3) within 5e-5: an estimate from the exponent bits, times the Chebyshev interpolant of
/// residual^(-1/3) over the residual's range of 0.9 to 1.105.
float compute_inverse_cube_root(float value) {
  constexpr int32_t kEstimateBias = 0x54a21d2a;
  constexpr float kThird = 1.0F / 3;
  const auto third_of_bits = static_cast<int32_t>(static_cast<float>(__builtin_bit_cast(int32_t, value)) * kThird);
  const auto estimate = __builtin_bit_cast(float, kEstimateBias - third_of_bits);
  const float residual = (value * estimate) * (estimate * estimate);
  return estimate * (1.5568741F + residual * (-0.7790467F + residual * 0.2221758F));
}

/// Face i lies between cells i - stride and i. Only differences of the bed appear, so altitude costs no precision.
void predict_faces(float gravity, const Depth* depth, const float* bed_rise, const float* discharge, ptrdiff_t stride,
                   float* predicted, float* depth_root, int count) {
  constexpr auto kOwnWeight = static_cast<float>(kTheta);
  constexpr auto kNeighbourWeight = static_cast<float>((1 - kTheta) / 2);
  constexpr auto kDry = static_cast<float>(kDryDepth);
  const ptrdiff_t end = round_to_blocks(count);
  FLOOD_INDEPENDENT_ITERATIONS
  for (ptrdiff_t i = 0; i < end; ++i) {
    const float before = convert_to_float(depth[i - stride]);
    const float after = convert_to_float(depth[i]);
    const float rise = bed_rise[i];
    const float flow_depth = max(before - max(rise, 0.0F), after + min(rise, 0.0F));
    const float inertia =
        kOwnWeight * discharge[i] + kNeighbourWeight * (discharge[i - stride] + discharge[i + stride]);
    const float accelerated = inertia - gravity * flow_depth * (rise + (after - before));
    predicted[i] = flow_depth > kDry ? accelerated : 0.0F;
    depth_root[i] = compute_inverse_cube_root(max(flow_depth, 1.0F));
  }
}

/// Each face may repeat its previous outward transfer, plus a quarter of the water that this would leave in the cell,
/// or minus the whole deficit. So depths stay non-negative, and unlike scaling the new transfers, this does not widen
/// the stencil. kMargin covers the rounding errors.
void compute_allowances(StepCoefficients step, CellRow cells, float* allowance, int count) {
  constexpr float kMargin = 1e-4F;
  const float transfer_x = step.x.transfer * (1 + kMargin);
  const float transfer_y = step.y.transfer * (1 + kMargin);
  const ptrdiff_t end = round_to_blocks(count);
  FLOOD_INDEPENDENT_ITERATIONS
  for (ptrdiff_t i = 0; i < end; ++i) {
    const float outward_x = max(cells.discharge_x[i + 1], 0.0F) - min(cells.discharge_x[i], 0.0F);
    const float outward_y = max(cells.discharge_y[i + cells.stride], 0.0F) - min(cells.discharge_y[i], 0.0F);
    const float remainder =
        convert_to_float(cells.depth[i]) * (1 - kMargin) - (outward_x * transfer_x + outward_y * transfer_y);
    allowance[i] = min(0.25F * remainder, remainder);
  }
}

void predict(const StepCoefficients& step, const CellRow& cells, const PredictedRow& predicted, int count) {
  predict_faces(step.x.gravity, cells.depth, cells.bed_rise_x, cells.discharge_x, 1, predicted.discharge_x,
                predicted.depth_root_x, count);
  predict_faces(step.y.gravity, cells.depth, cells.bed_rise_y, cells.discharge_y, cells.stride, predicted.discharge_y,
                predicted.depth_root_y, count);
  compute_allowances(step, cells, predicted.allowance, count);
}

/// One of the two cells beside a face.
struct FaceSide {
  const float* allowance;
  const float* first_transverse;  ///< The predicted discharges across the cell's two faces of the other axis.
  const float* second_transverse;
};

/// Solves q * (1 + friction * |q| / h^(7/3)) = predicted for the vector q. The usual semi-implicit form, with the old
/// |q|, oscillates in the thin sheets that rain makes on slopes.
void correct_faces(auto get_friction, float transfer, const float* predicted, const float* depth_root, FaceSide before,
                   FaceSide after, float* discharge, int count) {
  const float inverse_critical = sqrt(static_cast<float>(kQuantaPerMetre / kGravityMPerS2));
  const float inverse_transfer = 1 / transfer;
  const ptrdiff_t end = round_to_blocks(count);
  FLOOD_INDEPENDENT_ITERATIONS
  for (ptrdiff_t i = 0; i < end; ++i) {
    const float transverse = 0.25F * ((before.first_transverse[i] + before.second_transverse[i]) +
                                      (after.first_transverse[i] + after.second_transverse[i]));
    const float magnitude = sqrt(predicted[i] * predicted[i] + transverse * transverse);
    const float root = depth_root[i];
    const float root_2 = root * root;
    const float scaled_magnitude = magnitude * (root_2 * root_2);
    const float friction_divisor = 0.5F + sqrt(0.25F + scaled_magnitude * (get_friction(i) * root * root_2));
    const float froude_number = scaled_magnitude * (inverse_critical * sqrt(root));
    const float corrected = predicted[i] / max(friction_divisor, froude_number);
    const float upper = max(max(discharge[i], 0.0F) + before.allowance[i] * inverse_transfer, 0.0F);
    const float lower = min(min(discharge[i], 0.0F) - after.allowance[i] * inverse_transfer, 0.0F);
    discharge[i] = max(min(corrected, upper), lower);
  }
}

/// `make_friction` receives the stride between a face's two cells, and returns a function from index to friction.
void correct_axes(const StepCoefficients& step, const CellRow& cells, auto make_friction, const PredictedRow& north,
                  const PredictedRow& centre, const PredictedRow& south, int count) {
  correct_faces(make_friction(1), step.x.transfer, centre.discharge_x, centre.depth_root_x,
                {centre.allowance - 1, centre.discharge_y - 1, south.discharge_y - 1},
                {centre.allowance, centre.discharge_y, south.discharge_y}, cells.discharge_x, count);
  correct_faces(make_friction(cells.stride), step.y.transfer, centre.discharge_y, centre.depth_root_y,
                {north.allowance, north.discharge_x, north.discharge_x + 1},
                {centre.allowance, centre.discharge_x, centre.discharge_x + 1}, cells.discharge_y, count);
}

void correct(const StepCoefficients& step, const CellRow& cells, const float* roughness, const PredictedRow& north,
             const PredictedRow& centre, const PredictedRow& south, int count) {
  const float friction = step.friction;
  if (roughness == nullptr) {
    const auto make_uniform = [=](ptrdiff_t) { return [=](ptrdiff_t) { return friction; }; };
    return correct_axes(step, cells, make_uniform, north, centre, south, count);
  }
  const auto make_mean = [=](ptrdiff_t stride) {
    return [=](ptrdiff_t i) {
      const float weight = min(roughness[i - stride], roughness[i]) > 0 ? 0.5F : 1.0F;
      return friction * weight * (roughness[i - stride] + roughness[i]);
    };
  };
  correct_axes(step, cells, make_mean, north, centre, south, count);
}

Depth compute_transfer(float discharge, float transfer) { return static_cast<int32_t>(discharge * transfer); }

void update_depths(const StepCoefficients& coefficients, const CellRow& row, int step, Depth* column_peaks, int count) {
  const auto [x, y, friction, step_count_log2] = coefficients;
  const CellRow cells = row;
  const ptrdiff_t end = round_to_blocks(count);
  FLOOD_INDEPENDENT_ITERATIONS
  for (ptrdiff_t i = 0; i < end; ++i) {
    // The sum of floor((rain + step) / step_count) over a round's steps is exactly `rain`.
    Depth depth = cells.depth[i] + ((cells.rain[i] + step) >> step_count_log2);
    depth +=
        compute_transfer(cells.discharge_x[i], x.transfer) - compute_transfer(cells.discharge_x[i + 1], x.transfer);
    depth += compute_transfer(cells.discharge_y[i], y.transfer) -
             compute_transfer(cells.discharge_y[i + cells.stride], y.transfer);
    depth &= cells.rain[i] == kNoCell ? 0 : ~Depth{0};
    cells.depth[i] = depth;
    cells.peak_depth[i] = max(cells.peak_depth[i], depth);
    column_peaks[i] = max(column_peaks[i], depth);
  }
}

/// Beyond an outlet, the bed continues at the slope of the last two cells if that is downhill, and is otherwise level.
void derive_faces(const float* bed_m, ptrdiff_t stride, float* bed_rise, uint8_t* is_outlet, int count) {
  FLOOD_INDEPENDENT_ITERATIONS
  for (ptrdiff_t i = 0; i < count; ++i) {
    const float far_before = bed_m[i - 2 * stride];
    const float before = bed_m[i - stride];
    const float after = bed_m[i];
    const float far_after = bed_m[i + stride];
    const float forward_rise = far_before == kWallBed ? 0.0F : min(before - far_before, 0.0F);
    const float backward_rise = far_after == kWallBed ? 0.0F : max(far_after - after, 0.0F);
    float rise = after - before;
    rise = after == kOutsideBed ? forward_rise : rise;
    rise = before == kOutsideBed ? backward_rise : rise;
    bed_rise[i] = rise * static_cast<float>(kQuantaPerMetre);
  }
  FLOOD_INDEPENDENT_ITERATIONS
  for (ptrdiff_t i = 0; i < count; ++i) {
    is_outlet[i] = static_cast<uint8_t>((bed_m[i - stride] == kOutsideBed) != (bed_m[i] == kOutsideBed));
  }
}

void mark_cells(const float* bed_m, int32_t* rain, int count) {
  static_assert(kOutsideBed == -kWallBed);
  for (int i = 0; i < count; ++i) {
    rain[i] = __builtin_fabsf(bed_m[i]) == kWallBed ? kNoCell : 0;
  }
}

void add_storm(int first_column, float scale, float centre, float distance_y, float* weights, int count) {
  for (int i = 0; i < count; ++i) {
    const float distance_x = static_cast<float>(first_column + i) * scale - centre;
    const float parabola = max(1 - (distance_x * distance_x + distance_y * distance_y), 0.0F);
    weights[i] = max(weights[i], parabola * parabola);
  }
}

void set_rain(const float* weights, float peak_rain, int32_t* rain, int count) {
  for (int i = 0; i < count; ++i) {
    const int32_t rounded = (static_cast<int32_t>(weights[i] * peak_rain * 2) + 1) >> 1;
    rain[i] = rounded | (rain[i] == kNoCell ? kNoCell : 0);
  }
}

uint64_t sum_rain(const int32_t* rain, int count) {
  uint64_t sum = 0;
  for (int i = 0; i < count; ++i) {
    sum += static_cast<uint32_t>(max(rain[i], 0));
  }
  return sum;
}

void mark_arrivals(const Depth* peak_depth, Depth threshold, uint32_t time_s, uint32_t* arrival_s, int count) {
  FLOOD_INDEPENDENT_ITERATIONS
  for (int i = 0; i < count; ++i) {
    const uint32_t candidate_s = peak_depth[i] > threshold ? time_s : 0;
    arrival_s[i] |= arrival_s[i] == 0 ? candidate_s : 0;
  }
}

bool is_block_wet(const CellRow& cells) {
  int wet_flags = 0;
#pragma GCC unroll 1  // A fully unrolled loop is not vectorized.
  for (int i = 0; i < kBlockWidth; ++i) {
    wet_flags |= static_cast<int>(cells.depth[i] > kDryDepth) | static_cast<int>(cells.discharge_x[i] != 0) |
                 static_cast<int>(cells.discharge_y[i] != 0);
  }
  return wet_flags != 0;
}

}  // namespace

const RowKernels FLOOD_KERNELS = {predict,   correct,  update_depths, derive_faces,  mark_cells,
                                  add_storm, set_rain, sum_rain,      mark_arrivals, is_block_wet};

}  // namespace flood
