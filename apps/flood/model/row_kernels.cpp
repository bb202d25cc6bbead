// This file must call no inline function with external linkage (std::min, Interval::get_length): the linker could
// select its AVX-512 copy for callers on every CPU.
#include "model/row_kernels.h"

#include "model/block_loops.h"

#ifndef FLOOD_KERNELS
#define FLOOD_KERNELS kDefaultKernels
#endif

namespace flood {
namespace {

using namespace simd;  // NOLINT(google-build-using-namespace)

constexpr int kCacheLineBytes = 64;

/// (kQuantaPerMetre / kGravityMPerS2)^(1/3), which saves a multiplication in the Froude number.
constexpr float kRootScale = 94.927F;

/// Returns kRootScale * values^(-1/3) within 9e-4: an estimate from the exponent bits, and a Newton step whose
/// constants minimize the largest error.
Floats compute_inverse_cube_root(Floats values) {
  const auto estimate = cast_bits<Floats>(0x554106b1 - truncate(to_floats(cast_bits<Integers>(values)) * (1.0F / 3)));
  return estimate * (53.400156F - (values * estimate) * (estimate * estimate));
}

Floats load_depths(const Depth* depths) { return to_floats(load<Integers>(depths)); }

struct Prediction {
  Floats discharge;  ///< Times 2.
  Floats flow_depth;
};

/// Returns sqrt(first * second) within 7%, from the mean of the exponents.
Floats estimate_geometric_mean(Floats first, float second) {
  return cast_bits<Floats>((cast_bits<Words>(first) + cast_bits<uint32_t>(second)) >> 1);
}

constexpr Floats kDry = Floats{} + kDryDepth;

/// Returns the higher water level above the higher bed. Only differences of the bed appear, so altitude costs no
/// precision.
Floats compute_flow_depth(Floats before, Floats after, Floats rise) {
  return max_positive(before - max_positive(rise), after + min_positive(rise));
}

Prediction predict_face(AxisCoefficients axis, Floats before, Floats after, Floats rise, Floats discharge,
                        Floats divergence_rise) {
  const Floats flow_depth = compute_flow_depth(before, after, rise);
  const Floats damping = estimate_geometric_mean(flow_depth, 4 * axis.squared_damping) * divergence_rise;
  const Floats accelerated =
      add_exact_product(discharge, 2, damping) - 2 * axis.gravity * (rise + (after - before)) * flow_depth;
  return {cast_bits<Integers>(flow_depth) > cast_bits<Integers>(kDry) ? accelerated : Floats{},
          max_positive(flow_depth, kDry)};
}

/// Each face may repeat its previous outward transfer, plus a quarter of the water that this would leave in the cell,
/// or minus the whole deficit. So depths stay non-negative, and unlike scaling the new transfers, this does not widen
/// the stencil. kMargin covers the rounding errors.
Floats compute_allowance(const StepCoefficients& step, Floats depth, Floats west, Floats east, Floats north,
                         Floats south) {
  constexpr float kMargin = 1e-4F;
  const Floats outward_x = (max_positive(east) - min_positive(west)) * (step.x.transfer * (1 + kMargin));
  const Floats outward_y = (max_positive(south) - min_positive(north)) * (step.y.transfer * (1 + kMargin));
  const Floats remainder = depth * (1 - kMargin) - (outward_x + outward_y);
  return min(0.25F * remainder, remainder);
}

/// The terms of a correction that need no result of a square root.
struct FrictionTerms {
  Floats numerator;
  Floats depth;
  Floats friction;
  Floats root;
  Floats magnitude;
  Floats root_of_root;
};

/// These two solve q * (1 + friction * |q| / h^(7/3)) = predicted for the vector q. The usual semi-implicit form, with
/// the old |q|, oscillates in the thin sheets that rain makes on slopes.
FrictionTerms start_friction(Floats friction, Prediction face, Floats transverse_sum) {
  const auto [predicted, depth] = face;
  const Floats root = compute_inverse_cube_root(depth);
  // The product is inexact only if it is subnormal. Such a magnitude is too small to change either divisor.
  const Floats squared_magnitude = add_exact_product(transverse_sum * transverse_sum, 1.0F / 16, predicted * predicted);
  return {predicted * depth, depth, friction, root, sqrt(squared_magnitude), sqrt(root)};
}

Floats finish_friction(const FrictionTerms& terms) {
  const Floats scaled_magnitude = terms.root * terms.magnitude;
  const Floats friction_divisor = terms.depth + sqrt(terms.depth * terms.depth + terms.friction * scaled_magnitude);
  const Floats froude_divisor = scaled_magnitude * terms.root_of_root;
  return terms.numerator / max_positive(friction_divisor, froude_divisor);
}

Floats limit_discharge(float transfer, Floats corrected, Floats previous, Floats allowance_before,
                       Floats allowance_after) {
  return clamp_around_zero(corrected, min_positive(previous) - allowance_after * (1 / transfer),
                           max_positive(previous) + allowance_before * (1 / transfer));
}

template <bool kHasRoughness>
Floats get_friction(const StepCoefficients& step, const RowBuffer& row_before, ptrdiff_t index_before,
                    const RowBuffer& row, ptrdiff_t index) {
  const Floats friction =
      step.friction * (2 / kRootScale) * (load(row_before.bank_factor + index_before) * load(row.bank_factor + index));
  if constexpr (kHasRoughness) {
    const Floats before = load(row_before.roughness + index_before);
    const Floats after = load(row.roughness + index);
    return (before * before + after * after) * (min_positive(before, after) > 0 ? friction / 2 : friction);
  } else {
    return friction;
  }
}

/// Prefetches a byte for each lane. At a higher rate, the misses would delay the loop's own loads from the L2 cache.
void prefetch_bytes(const char*& address) {
  __builtin_prefetch(address, 0, 2);
  address += kLaneCount;
}

/// A face that was wet in the previous step takes one more, which clears its discharge and its prediction.
void select_face_blocks(const RowBuffer& north, RowBuffer& centre) {
  const BlockSet wet_blocks = find_flagged_blocks(centre.wet_flags);
  centre.x_face_blocks = wet_blocks | centre.wet_blocks | centre.feature_blocks;
  centre.y_face_blocks = centre.x_face_blocks | north.x_face_blocks;
  centre.wet_blocks = wet_blocks;
}

struct CellDischarges {
  Floats west;
  Floats east;
  Floats north;
  Floats south;
};

CellDischarges load_discharges(const RowBuffer& row, const RowBuffer& south, ptrdiff_t i) {
  return {load(row.discharge_x + i), load(row.discharge_x + i + 1), load(row.discharge_y + i),
          load(south.discharge_y + i)};
}

void store_measurements(const StepCoefficients& step, RowBuffer& row, ptrdiff_t i, Floats depth,
                        const CellDischarges& discharges) {
  const auto [west, east, north, south] = discharges;
  store(row.allowance + i, compute_allowance(step, depth, west, east, north, south));
  store(row.divergence + i, (east - west) * step.x.transfer + (south - north) * step.y.transfer);
}

void measure_cells(StepCoefficients step, RowBuffer& whole_row, const RowBuffer& whole_south, BlockSet blocks) {
  while (blocks != 0) {
    const ptrdiff_t block = take_block(blocks);
    RowBuffer& row = shift_row(whole_row, block);
    const RowBuffer& south = shift_row(whole_south, block);
    visit_vectors([&](ptrdiff_t i) {
      store_measurements(step, row, i, load_depths(row.depth + i), load_discharges(row, south, i));
    });
  }
}

void predict_x_faces(StepCoefficients step, RowBuffer& whole_row, BlockSet blocks) {
  while (blocks != 0) {
    RowBuffer& row = shift_row(whole_row, take_block(blocks));
    visit_vectors([&](ptrdiff_t i) {
      const Prediction face =
          predict_face(step.x, load_depths(row.depth + i - 1), load_depths(row.depth + i), load(row.bed_rise_x + i),
                       load(row.discharge_x + i), load(row.divergence + i) - load(row.divergence + i - 1));
      store(row.predicted_x + i, face.discharge);
      store(row.flow_depth_x + i, face.flow_depth);
    });
  }
}

/// Replaces the prediction of an outlet by that for a water surface parallel to the bed.
void predict_x_outlet(StepCoefficients step, RowBuffer& row, int index) {
  if (const float flow_depth = row.flow_depth_x[index]; flow_depth > kDryDepth) {
    row.predicted_x[index] = 2 * row.discharge_x[index] - 2 * step.x.gravity * row.bed_rise_x[index] * flow_depth;
  }
}

/// Passes the buffer index of each of the centre row's outlets along `axis`.
void visit_outlets(const RowStep& rows, Axis axis, const auto& visit_index) {
  for (size_t i = 0; i < rows.features->outlet_count; ++i) {
    if (const Outlet& outlet = rows.features->outlets[i]; outlet.axis == axis) {
      visit_index(outlet.cell.column - rows.features->first_column);
    }
  }
}

void advance_y_faces(StepCoefficients step, const RowStep& rows, BlockSet blocks, const char*& prefetch_address) {
  const auto start_faces = [&](const RowBuffer& north, RowBuffer& row, ptrdiff_t i) {
    prefetch_bytes(prefetch_address);
    const Prediction face =
        predict_face(step.y, load_depths(north.depth + i), load_depths(row.depth + i), load(row.bed_rise_y + i),
                     load(row.discharge_y + i), load(row.divergence + i) - load(north.divergence + i));
    const Floats transverse_sum = (load(north.predicted_x + i) + load(north.predicted_x + i + 1)) +
                                  (load(row.predicted_x + i) + load(row.predicted_x + i + 1));
    store(row.predicted_y + i, face.discharge);
    return start_friction(load(row.friction_y + i), face, transverse_sum);
  };
  const auto finish_faces = [&](const RowBuffer& north, RowBuffer& row, ptrdiff_t i, const FrictionTerms& terms) {
    store(row.discharge_y + i, limit_discharge(step.y.transfer, finish_friction(terms), load(row.discharge_y + i),
                                               load(north.allowance + i), load(row.allowance + i)));
  };
  run_pipeline(blocks, *rows.north, *rows.centre, start_faces, finish_faces);
}

void correct_x_faces(StepCoefficients step, const RowStep& rows, BlockSet blocks, const char*& prefetch_address) {
  const auto start_faces = [&](const RowBuffer& row, const RowBuffer& south, ptrdiff_t i) {
    prefetch_bytes(prefetch_address);
    const Floats transverse_sum = (load(row.predicted_y + i - 1) + load(south.predicted_y + i - 1)) +
                                  (load(row.predicted_y + i) + load(south.predicted_y + i));
    return start_friction(load(row.friction_x + i), {load(row.predicted_x + i), load(row.flow_depth_x + i)},
                          transverse_sum);
  };
  const auto finish_faces = [&](RowBuffer& row, const RowBuffer& /*south*/, ptrdiff_t i, const FrictionTerms& terms) {
    store(row.discharge_x + i, limit_discharge(step.x.transfer, finish_friction(terms), load(row.discharge_x + i),
                                               load(row.allowance + i - 1), load(row.allowance + i)));
  };
  run_pipeline(blocks, *rows.north, *rows.centre, start_faces, finish_faces);
}

Words compute_transfer(AxisCoefficients axis, Floats discharge) {
  return cast_bits<Words>(truncate(discharge * axis.partial_transfer));
}

/// Updates the north row's depths, and measures its cells for the next step.
void update_cells(StepCoefficients step, RowStep rows, BlockSet blocks) {
  while (blocks != 0) {
    const ptrdiff_t block = take_block(blocks);
    RowBuffer& row = shift_row(*rows.north, block);
    const RowBuffer& south = shift_row(*rows.centre, block);
    rows.north->wet_flags[block] = flag_cells(kDryDepth, [&](ptrdiff_t i) {
      const CellDischarges discharges = load_discharges(row, south, i);
      // The sum of floor((rain + step) / step_count) over a round's steps is exactly `rain`.
      const auto rain = load<Integers>(row.rain + i);
      Words depth = load<Words>(row.depth + i) + cast_bits<Words>((rain + rows.step) >> step.step_count_log2);
      depth += compute_transfer(step.x, discharges.west) - compute_transfer(step.x, discharges.east);
      depth += compute_transfer(step.y, discharges.north) - compute_transfer(step.y, discharges.south);
      depth = rain == kNoCell ? Words{} : depth;
      store(row.depth + i, depth);
      store(row.peak_depth + i, max(load<Words>(row.peak_depth + i), depth));
      store_measurements(step, row, i, to_floats(cast_bits<Integers>(depth)), discharges);
      return cast_bits<Integers>(depth);
    });
  }
}

[[gnu::flatten]] void advance_rows(const StepCoefficients& step, const RowStep& rows) {
  RowBuffer& north = *rows.north;
  RowBuffer& centre = *rows.centre;
  const char* prefetch_address = rows.prefetch_range.begin;
  const BlockSet centre_blocks = get_blocks(rows.centre_columns);
  const BlockSet north_blocks = get_blocks(rows.north_columns);
  select_face_blocks(north, centre);
  measure_cells(step, centre, *rows.south, centre_blocks & (centre.unmeasured_blocks | centre.feature_blocks));
  centre.unmeasured_blocks = 0;
  // A boundary balances the divergence of its cells, so damping it would resist a steady flow.
  for (size_t i = 0; i < rows.features->boundary_cell_count; ++i) {
    centre.divergence[rows.features->boundary_cells[i].cell.column - rows.features->first_column] = 0;
  }
  predict_x_faces(step, centre, centre_blocks & centre.x_face_blocks);
  visit_outlets(rows, Axis::kX, [&](int index) { predict_x_outlet(step, centre, index); });
  // While its y face advances, an outside cell is a copy of the cell in the domain.
  const auto get_outside_row = [&](int index) {
    return rows.centre->rain[index] == kNoCell ? rows.centre : rows.north;
  };
  visit_outlets(rows, Axis::kY, [&](int index) {
    RowBuffer* outside = get_outside_row(index);
    const RowBuffer* inside = outside == rows.north ? rows.centre : rows.north;
    outside->depth[index] = inside->depth[index];
    outside->divergence[index] = inside->divergence[index];
  });
  advance_y_faces(step, rows, centre_blocks & centre.y_face_blocks, prefetch_address);
  visit_outlets(rows, Axis::kY, [&](int index) { get_outside_row(index)->depth[index] = 0; });
  correct_x_faces(step, rows, north_blocks & north.x_face_blocks, prefetch_address);
  for (; prefetch_address < rows.prefetch_range.end; prefetch_address += kCacheLineBytes) {
    __builtin_prefetch(prefetch_address, 0, 2);
  }
  update_cells(step, rows, north_blocks & (north.y_face_blocks | centre.y_face_blocks | north.rain_blocks));
}

/// The discharges are limited again, because losses, stages and walls may have changed since the start of the step.
void resume_rows(const StepCoefficients& whole_step, const RowStep& rows) {
  StepCoefficients step = whole_step;
  step.x.transfer = step.x.partial_transfer;
  step.y.transfer = step.y.partial_transfer;
  RowBuffer& north = *rows.north;
  RowBuffer& centre = *rows.centre;
  const auto limit_faces = [](float transfer, const RowBuffer& before, ptrdiff_t index_before, const RowBuffer& after,
                              ptrdiff_t index, const float* rises, float* discharges) {
    const Floats flow_depth = compute_flow_depth(load_depths(before.depth + index_before),
                                                 load_depths(after.depth + index), load(rises + index));
    const Floats previous = load(discharges + index);
    store(discharges + index,
          limit_discharge(transfer, cast_bits<Integers>(flow_depth) > 0 ? previous : Floats{}, previous,
                          load(before.allowance + index_before), load(after.allowance + index)));
  };
  select_face_blocks(north, centre);
  measure_cells(step, centre, *rows.south, get_blocks(rows.centre_columns));
  for (ptrdiff_t i = rows.centre_columns.begin; i < rows.centre_columns.end; i += kLaneCount) {
    limit_faces(step.y.transfer, north, i, centre, i, centre.bed_rise_y, centre.discharge_y);
  }
  for (ptrdiff_t i = rows.north_columns.begin; i < rows.north_columns.end; i += kLaneCount) {
    limit_faces(step.x.transfer, north, i - 1, north, i, north.bed_rise_x, north.discharge_x);
  }
  update_cells(step, rows, get_blocks(rows.north_columns));
  north.unmeasured_blocks = kAllBlocks;  // The next step has other coefficients.
}

void prepare_row(RowBuffer& row, Interval columns, const float* bed_m, ptrdiff_t bed_stride, float* rain_weights,
                 float peak_rain, float rounding_offset) {
  static_assert(kOutsideBed == -kWallBed);
  constexpr auto kScale = static_cast<float>(kQuantaPerMetre);
  __builtin_memset(row.wet_flags, 0, sizeof(row.wet_flags));
  BlockSet rain_blocks = 0;
  for (ptrdiff_t block = columns.begin / kBlockWidth; block < columns.end / kBlockWidth; ++block) {
    const ptrdiff_t offset = (block - 1) * kBlockWidth;
    const uint16_t rain_flags = flag_cells(0, [&](ptrdiff_t index) {
      const ptrdiff_t i = offset + index;
      const float* levels_m = bed_m + (i - columns.begin);
      const Floats level_m = load(levels_m);
      store(row.bed_rise_x + i, (level_m - load(levels_m - 1)) * kScale);
      store(row.bed_rise_y + i, (level_m - load(levels_m - bed_stride)) * kScale);
      const Integers rain =
          (truncate(load(rain_weights + i) * (256 * peak_rain)) + static_cast<int32_t>(256 * rounding_offset)) >> 8;
      store(row.rain + i, max_positive(level_m, -level_m) == kWallBed ? Integers{} + kNoCell : rain);
      store(rain_weights + i, Floats{});
      store(row.peak_depth + i, Words{});
      return rain;
    });
    rain_blocks |= static_cast<BlockSet>(rain_flags != 0) << block;
    row.wet_flags[block] = flag_cells(kDryDepth, [&](ptrdiff_t index) {
      const ptrdiff_t i = offset + index;
      store(row.predicted_x + i, Floats{});
      store(row.predicted_y + i, Floats{});
      const Integers discharge_bits = load<Integers>(row.discharge_x + i) | load<Integers>(row.discharge_y + i);
      return discharge_bits != 0 ? Integers{} + INT32_MAX : load<Integers>(row.depth + i);
    });
  }
  row.rain_blocks = rain_blocks;
  row.feature_blocks = row.wet_blocks = 0;
  row.unmeasured_blocks = kAllBlocks;
}

/// A bank that is oblique to the grid is a staircase. A face has the depth of its shallower cell, so half of each
/// step's cell would convey nothing. A cell that is obstructed along both axes therefore raises the conveyance of its
/// faces, by 5/12 of the obstructed fraction of its depth (journal/flood-channels.md).
void set_bank_factors(const RowBuffer& north, RowBuffer& row, const RowBuffer& south, Interval columns,
                      const float* bed_m, ptrdiff_t bed_stride) {
  for (ptrdiff_t i = columns.begin; i < columns.end; i += kLaneCount, bed_m += kLaneCount) {
    if (row.wet_flags[i / kBlockWidth] == 0) {
      store(row.bank_factor + i, Floats{} + 1);
      continue;
    }
    const Floats depth = max_positive(load_depths(row.depth + i), kDry);
    const auto get_face_depth = [=](const Depth* neighbour, ptrdiff_t bed_offset) {
      const Floats rise = (load(bed_m + bed_offset) - load(bed_m)) * static_cast<float>(kQuantaPerMetre);
      return compute_flow_depth(depth, load_depths(neighbour), rise);
    };
    const Floats open_x = min_positive(get_face_depth(row.depth + i - 1, -1), get_face_depth(row.depth + i + 1, 1));
    const Floats open_y =
        min_positive(get_face_depth(north.depth + i, -bed_stride), get_face_depth(south.depth + i, bed_stride));
    const Floats obstructed = max_positive(depth - max_positive(max_positive(open_x, open_y), kDry));
    const Floats inverse_gain = depth / (depth + (5.0F / 12) * obstructed);
    store(row.bank_factor + i, inverse_gain * inverse_gain);
  }
}

template <bool kHasRoughness>
void set_frictions(const StepCoefficients& coefficients, const RowBuffer& north, RowBuffer& row, Interval columns) {
  const StepCoefficients step = coefficients;
  for (ptrdiff_t i = columns.begin; i < columns.end; i += kLaneCount) {
    store(row.friction_x + i, get_friction<kHasRoughness>(step, row, i - 1, row, i));
    store(row.friction_y + i, get_friction<kHasRoughness>(step, north, i, row, i));
  }
}

void add_storm(int first_column, float scale, float centre, float distance_y, float* weights, int count) {
  for (int i = 0; i < (count & -kBlockWidth); ++i) {
    const float distance_x = static_cast<float>(first_column + i) * scale - centre;
    const float parabola = max(1 - (distance_x * distance_x + distance_y * distance_y), 0.0F);
    weights[i] = max(weights[i], parabola * parabola);
  }
}

uint64_t sum_rain(const RowBuffer& row, Interval columns) {
  uint64_t sum = 0;
  for (int i = columns.begin; i < columns.end; ++i) {
    sum += static_cast<uint32_t>(max(row.rain[i], 0));
  }
  return sum;
}

void load_flow(RowBuffer& row, Interval columns, StoredCells cells) {
  static_assert(kDischargeZeroBitCount == 8);
  for (ptrdiff_t i = columns.begin, offset = 0; i < columns.end; i += kLaneCount, offset += kLaneCount) {
    const auto bits = load<Words>(cells.discharges_x + offset);
    store(row.depth + i, load<Words>(cells.depths + offset));
    store(row.discharge_x + i, bits & ~0xffU);
    store(row.discharge_y + i, extend(load<HalfWords>(cells.discharges_y + offset)) << 16 | (bits << 8 & 0xff00));
  }
}

/// Returns whether the cells from `index` are wet, within 10% of `peak_depth`, and drain at a Froude number over 0.95.
Integers is_froude_limited(const RowBuffer& row, const RowBuffer& south, ptrdiff_t index, Words peak_depth) {
  constexpr auto kSquaredLimit = static_cast<float>(0.95 * 0.95 * kGravityMPerS2 / kQuantaPerMetre);
  const Floats depth = load_depths(row.depth + index);
  const Floats x = max(max_positive(load(row.discharge_x + index + 1)), -load(row.discharge_x + index));
  const Floats y = max(max_positive(load(south.discharge_y + index)), -load(row.discharge_y + index));
  return (x * x + y * y > kSquaredLimit * depth * (depth * depth)) &
         (depth > max_positive(0.9F * to_floats(cast_bits<Integers>(peak_depth)), kDry));
}

PeakSummary store_cells(RowBuffer& row, const RowBuffer& south, Interval columns, StoredCells cells,
                        const Depth* earlier_peaks, Depth arrival_depth) {
  constexpr uint32_t kHalfUnit = 1 << (kDischargeZeroBitCount - 1);
  Words max_depths{};
  uint64_t arrival_flags = 0;
  for (ptrdiff_t i = columns.begin, offset = 0; i < columns.end; i += kLaneCount, offset += kLaneCount) {
    const Words x_bits = load<Words>(row.discharge_x + i) + kHalfUnit;
    const Words y_bits = load<Words>(row.discharge_y + i) + kHalfUnit;
    store(cells.depths + offset, load<Words>(row.depth + i));
    store(cells.discharges_x + offset, (x_bits & ~0xffU) | (y_bits >> 8 & 0xff));
    store(cells.discharges_y + offset, __builtin_convertvector(y_bits >> 16, HalfWords));
    const auto flagged_earlier = load<Words>(earlier_peaks + offset);
    const Words earlier = flagged_earlier & ~kFroudeLimitedFlag;
    const auto current = load<Words>(row.peak_depth + i);
    const Integers has_arrived = (earlier <= arrival_depth) & (current > arrival_depth);
    const Words peak = current > earlier ? current : flagged_earlier;
    store(cells.peak_depths + offset,
          is_froude_limited(row, south, i, max(earlier, current)) ? peak | kFroudeLimitedFlag : peak);
    store(row.peak_depth + i, has_arrived);
    max_depths = max(max_depths, current);
    arrival_flags |= static_cast<uint64_t>(is_any_set(has_arrived)) << static_cast<size_t>(i) / kBlockWidth;
  }
  return {reduce_max(max_depths), arrival_flags};
}

bool is_block_wet(const RowBuffer& row, int first_column) {
  Integers flags{};
  for (int i = first_column; i < first_column + kBlockWidth; i += kLaneCount) {
    flags |=
        (load<Words>(row.depth + i) > kDryDepth) | (load(row.discharge_x + i) != 0) | (load(row.discharge_y + i) != 0);
  }
  return is_any_set(flags);
}

Interval trim_dry_blocks(const RowBuffer& row, Interval columns) {
  while (columns.begin < columns.end && !is_block_wet(row, columns.begin)) {
    columns.begin += kBlockWidth;
  }
  while (columns.begin < columns.end && !is_block_wet(row, columns.end - kBlockWidth)) {
    columns.end -= kBlockWidth;
  }
  return columns;
}

}  // namespace

const RowKernels FLOOD_KERNELS = {advance_rows,        resume_rows, prepare_row, set_bank_factors, set_frictions<false>,
                                  set_frictions<true>, add_storm,   sum_rain,    load_flow,        store_cells,
                                  trim_dry_blocks};

}  // namespace flood
