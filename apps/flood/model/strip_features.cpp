// Terrain, rain, outlets, boundaries and gauges within a strip.
#include <algorithm>
#include <bit>
#include <cmath>

#include "model/strip_pass.h"

namespace flood {
namespace {

/// Keeps a boundary's depth within the kernel's range. A round that reaches it fails its stability check.
constexpr double kSaturatedDepth = (kMaxDepthM + 1) * kQuantaPerMetre;

constexpr auto kBitsOfOne = std::bit_cast<Word>(1.0F);

/// Returns the part of `quanta` between two fractions. Adjacent parts add up exactly.
int32_t compute_share(int32_t quanta, float start, float end) {
  return static_cast<int32_t>(static_cast<float>(quanta) * end) -
         static_cast<int32_t>(static_cast<float>(quanta) * start);
}

int32_t clear_rain(int32_t quanta) { return quanta == kNoCell ? kNoCell : 0; }

Depth saturate_depth(double quanta) { return static_cast<Depth>(std::clamp(quanta, 0.0, kSaturatedDepth)); }

Depth compute_boundary_depth(const RoundPlan& plan, const BoundaryCell& cell, int step, Depth depth) {
  const BoundaryPlan& boundary = plan.boundaries[cell.boundary_index];
  if (boundary.is_stage) {
    return saturate_depth((boundary.levels_m[step + 1] - cell.bed_m) * kQuantaPerMetre);
  }
  const auto [cell_count, cell_quanta] = boundary.inflows[step];
  return saturate_depth(static_cast<double>(depth + (cell.rank < cell_count ? cell_quanta : 0)));
}

bool is_closed_by_stage(const RoundPlan& plan, const Outlet& outlet) {
  for (size_t index = 0; outlet.closure.stage_flags != 0 && index < plan.boundaries.size(); ++index) {
    const BoundaryPlan& boundary = plan.boundaries[index];
    if (boundary.is_stage && (outlet.closure.stage_flags & get_stage_flag(index)) != 0 &&
        boundary.max_level_m > outlet.closure.level_m) {
      return true;
    }
  }
  return false;
}

/// `features` are sorted by row and column.
template <typename Feature>
std::span<const Feature> select_features(std::span<const Feature> features, Interval columns, int row) {
  const auto find_first = [&](int column) {
    return std::ranges::lower_bound(features, Cell{column, row}, is_cell_before, &Feature::cell);
  };
  return {find_first(columns.begin), find_first(columns.end)};
}

}  // namespace

void StripPass::load_initial_water(int row, Interval columns) {
  const Row& entry = get_row(row);
  for (const WaterRun& run : round_.select_initial_water({row, row + 1})) {
    const double level_m = round_.plan.boundaries[run.boundary_index].levels_m.front();
    const Interval part = intersect(run.columns, columns);
    for (int column = part.begin; column < part.end; ++column) {
      const Depth depth =
          saturate_depth((level_m - round_.input.bed_m[bed_box_.get_offset(column, row)]) * kQuantaPerMetre);
      entry.buffer->depth[get_index(column)] = depth;
      result_.report.initial_volume += entry.changed_columns.contains(column) ? depth : 0;
    }
  }
}

void StripPass::set_rain_weights(int row) {
  const RoundPlan& plan = round_.plan;
  const Interval columns = get_row(row).active_columns;
  float* weights = &rain_weights_[get_index(columns.begin)];
  if (!plan.grid_rain.empty()) {
    const float* indexes = &round_.input.rain_cell_indexes[bed_box_.get_offset(columns.begin, row)];
    std::transform(indexes, indexes + columns.get_length(), weights,
                   [&](float index) { return plan.grid_rain[static_cast<int>(index)]; });
  } else if (plan.storms.empty() && plan.peak_rain > 0) {
    std::fill_n(weights, columns.get_length(), 1.0F);
  }
  for (const Position& storm : plan.storms) {
    if (const Interval part = align_to_blocks(intersect(bound_storm_columns(plan, storm, row), columns));
        !part.is_empty()) {
      round_.kernels.add_storm(part.begin, static_cast<float>(plan.grid.cell_width_m / plan.storm_radius_m),
                               static_cast<float>(storm.x_m / plan.storm_radius_m),
                               static_cast<float>((row * plan.grid.cell_height_m - storm.y_m) / plan.storm_radius_m),
                               &rain_weights_[get_index(part.begin)], part.get_length());
    }
  }
}

void StripPass::subtract_losses_from_rain(int row) {
  const Interval columns = get_row(row).active_columns;
  const auto length_s = static_cast<float>(round_.plan.window.get_length_s());
  const auto rounding_offset = static_cast<float>(round_.plan.rounding_offset);
  remaining_losses_.resize(buffers_.size() * kRowCapacity);
  const float* __restrict rates = &round_.input.loss_rates[bed_box_.get_offset(columns.begin, row)];
  int32_t* __restrict rain = &get_row(row).buffer->rain[get_index(columns.begin)];
  int32_t* __restrict remaining = get_remaining_losses(columns.begin, row);
  const auto sum_own_rain = [&] {
    return round_.kernels.sum_rain(*get_row(row).buffer, get_indexes(get_row(row).changed_columns));
  };
  const uint64_t gross_rain_volume = sum_own_rain();
  for (int index = 0; index < columns.get_length(); ++index) {
    const auto loss = static_cast<int32_t>(length_s * rates[index] + rounding_offset);
    const int32_t lost_rain = std::min(std::max(rain[index], 0), loss);
    rain[index] -= lost_rain;
    remaining[index] = loss - lost_rain;
  }
  result_.report.loss_volume += gross_rain_volume - sum_own_rain();
}

void StripPass::subtract_losses_from_depths(int step, int row, Interval columns) {
  const bool is_unequal = round_.plan.has_unequal_steps();
  const int32_t* __restrict remaining = is_unequal ? step_losses_.data() : get_remaining_losses(columns.begin, row);
  RowBuffer& buffer = *get_row(row).buffer;
  Depth* __restrict depths = &buffer.depth[get_index(columns.begin)];
  const Interval counted = is_counted(step, row) ? get_row(row).strip_changed_columns : Interval{};
  const float start = is_unequal ? 0 : time_fractions_[step];
  const float end = is_unequal ? 1 : time_fractions_[step + 1];
  uint32_t volume = 0;
  for (int offset = 0; offset < columns.get_length(); offset += kBlockWidth) {
    const int block = get_index(columns.begin + offset) / kBlockWidth;
    if (buffer.wet_flags[block] == 0) {
      continue;
    }
    uint32_t block_volume = 0;
#pragma GCC unroll 1  // A fully unrolled loop is not vectorized.
    for (int index = offset; index < offset + kBlockWidth; ++index) {
      const Depth loss = std::min(std::max(static_cast<int32_t>(depths[index] - kDryDepth), 0),
                                  compute_share(remaining[index], start, end));
      depths[index] -= loss;
      block_volume += loss;
    }
    volume += counted.contains(columns.begin + offset) ? block_volume : 0;
    buffer.unmeasured_blocks |= BlockSet{1} << block;
  }
  result_.report.loss_volume += volume;
}

void StripPass::compute_cumulative_rain(int row, Interval columns, size_t next_index, float time_fraction,
                                        int32_t* totals) {
  const std::vector<RainBreakpoint>& points = round_.plan.rain_breakpoints;
  const bool is_first = next_index == 0;
  const bool is_last = next_index == points.size();
  const float start = is_first ? 0 : points[next_index - 1].time_fraction;
  const float end = is_last ? 1 : points[next_index].time_fraction;
  // std::lerp is monotonic and exact at both ends, so the parts are never negative and add up to the round's rain.
  const auto get_fraction = [&](int series_index) {
    return std::lerp(is_first ? 0.0F : points[next_index - 1].rain_fractions[series_index],
                     is_last ? 1.0F : points[next_index].rain_fractions[series_index],
                     (time_fraction - start) / (end - start));
  };
  const int32_t* rain = get_round_rain(columns.begin, row);
  if (points.empty() || round_.plan.grid_rain.empty()) {
    std::transform(rain, rain + columns.get_length(), totals,
                   [fraction = get_fraction(0)](int32_t quanta) { return compute_share(quanta, 0, fraction); });
    return;
  }
  std::transform(
      rain, rain + columns.get_length(), &round_.input.rain_cell_indexes[bed_box_.get_offset(columns.begin, row)],
      totals,
      [&](int32_t quanta, float index) { return compute_share(quanta, 0, get_fraction(static_cast<int>(index))); });
}

void StripPass::set_step_rain(int step, int row, Interval columns) {
  const std::vector<RainBreakpoint>& points = round_.plan.rain_breakpoints;
  const int count = columns.get_length();
  const int whole_step_count = round_.plan.get_whole_window().step_count;
  const Interval counted = is_counted(step, row) ? get_row(row).strip_changed_columns : Interval{};
  static constexpr std::array<int32_t, kRowCapacity> kNoLosses{};
  const int32_t* __restrict losses =
      remaining_losses_.empty() ? kNoLosses.data() : get_remaining_losses(columns.begin, row);
  int32_t* __restrict rain = &get_row(row).buffer->rain[get_index(columns.begin)];
  std::transform(rain, rain + count, rain, clear_rain);
  std::fill_n(step_losses_.begin(), count, 0);
  std::array<int32_t, kRowCapacity> start_totals;
  std::array<int32_t, kRowCapacity> end_totals;
  uint32_t loss_volume = 0;
  float end = time_fractions_[step];
  while (end < time_fractions_[step + 1]) {
    const float start = end;
    const auto next = std::ranges::upper_bound(points, start, {}, &RainBreakpoint::time_fraction);
    end = std::min(time_fractions_[step + 1], next == points.end() ? 1 : next->time_fraction);
    compute_cumulative_rain(row, columns, next - points.begin(), start, start_totals.data());
    compute_cumulative_rain(row, columns, next - points.begin(), end, end_totals.data());
    for (int index = 0; index < count; ++index) {
      const int32_t gross_rain = end_totals[index] - start_totals[index];
      const int32_t loss = compute_share(losses[index], start, end);
      const int32_t lost_rain = std::min(gross_rain, loss);
      rain[index] += (gross_rain - lost_rain) * whole_step_count;
      step_losses_[index] += loss - lost_rain;
      loss_volume += counted.contains(columns.begin + index) ? lost_rain : 0;
    }
  }
  result_.report.loss_volume += loss_volume;
}

void StripPass::load_terrain(int row) {
  const PatchInput& input = round_.input;
  const RoundPlan& plan = round_.plan;
  Row& entry = get_row(row);
  RowBuffer& buffer = *entry.buffer;
  const Interval columns = entry.active_columns;
  const size_t offset = bed_box_.get_offset(columns.begin, row);
  set_rain_weights(row);
  round_.kernels.prepare_row(buffer, get_indexes(columns), &input.bed_m[offset], bed_box_.columns.get_length(),
                             rain_weights_.data(), plan.grid_rain.empty() ? static_cast<float>(plan.peak_rain) : 1,
                             static_cast<float>(plan.rounding_offset));
  if (plan.window.start_s == 0) {  // Steps record only the depths at their ends.
    std::copy_n(&buffer.depth[get_index(columns.begin)], columns.get_length(),
                &buffer.peak_depth[get_index(columns.begin)]);
  }
  if (plan.peak_rain > 0) {
    result_.report.rain_volume += round_.kernels.sum_rain(buffer, get_indexes(entry.changed_columns));
  }
  if (plan.has_unequal_steps()) {
    // The rain leaves the buffer, so that all losses remain for set_step_rain.
    round_rain_.resize(buffers_.size() * kRowCapacity);
    int32_t* rain = &buffer.rain[get_index(columns.begin)];
    std::transform(rain, rain + columns.get_length(), get_round_rain(columns.begin, row),
                   [](int32_t quanta) { return std::max(quanta, 0); });
    std::transform(rain, rain + columns.get_length(), rain, clear_rain);
  }
  if (!input.loss_rates.empty()) {
    subtract_losses_from_rain(row);
  }
  if (!input.roughness.empty()) {
    std::copy_n(&input.roughness[offset - 1], columns.get_length() + 1,
                &buffer.roughness[get_index(columns.begin - 1)]);
  }
  entry.outlets = select_features(input.outlets, columns, row);
  entry.boundary_cells = select_features(input.boundary_cells, columns, row);
  entry.features = {first_column_, entry.boundary_cells.data(), entry.boundary_cells.size(), entry.outlets.data(),
                    entry.outlets.size()};
  for (const Outlet& outlet : entry.outlets) {
    buffer.feature_blocks |= BlockSet{1} << get_index(outlet.cell.column) / kBlockWidth;
  }
  // A boundary wets its cell after the kernel has set the flags, so the blocks on both sides are included.
  for (const BoundaryCell& boundary : entry.boundary_cells) {
    buffer.feature_blocks |= BlockSet{0b111} << (get_index(boundary.cell.column) / kBlockWidth - 1);
  }
  if (!entry.strip_changed_columns.is_empty()) {
    // The terms of the other probes are 0: their cells are dry, and their peak depths do not rise.
    entry.probes = select_features(input.probes, entry.strip_changed_columns, row);
  }
}

void StripPass::set_bank_factors(int row) {
  const Interval columns = get_active_columns(row);
  if (columns.is_empty()) {
    return;
  }
  const RowBuffer& north = *get_row(row - 1).buffer;
  RowBuffer& buffer = *get_row(row).buffer;
  round_.kernels.set_bank_factors(north, buffer, *get_row(row + 1).buffer, get_indexes(columns),
                                  &round_.input.bed_m[bed_box_.get_offset(columns.begin, row)],
                                  bed_box_.columns.get_length());
  if (const Flow* factors = round_.initial_bank_factors) {
    const auto [part, rows] = intersect(factors->box, {columns, {row, row + 1}});
    for (int column = part.begin; column < part.end && !rows.is_empty(); ++column) {
      buffer.bank_factor[get_index(column)] =
          std::bit_cast<float>(factors->words[factors->box.get_offset(column, row)] ^ kBitsOfOne);
    }
  }
  if (Flow* factors = round_.saved_bank_factors) {
    const Interval part = intersect(get_row(row).changed_columns, factors->box.columns);
    for (int column = part.begin; column < part.end; ++column) {
      factors->words[factors->box.get_offset(column, row)] =
          std::bit_cast<Word>(buffer.bank_factor[get_index(column)]) ^ kBitsOfOne;
    }
  }
  buffer.bank_factor[get_index(columns.begin - 1)] = 1;  // Beyond the west edge.
  const RowKernels& kernels = round_.kernels;
  auto* set_frictions = round_.input.roughness.empty() ? kernels.set_frictions : kernels.set_frictions_with_roughness;
  set_frictions(coefficients_[0], north, buffer, get_indexes(columns));
  // No bank hides a part of an outlet, so its slope cancels the factor of its friction.
  for (const Outlet& outlet : get_row(row).outlets) {
    const bool is_above_stage = outlet.closure.stage_flags != 0 && !is_closed_by_stage(round_.plan, outlet);
    const float bed_rise = is_above_stage ? static_cast<float>(outlet.open_bed_rise) : outlet.bed_rise;
    if (const int index = get_index(outlet.cell.column); outlet.axis == Axis::kX) {
      buffer.bed_rise_x[index] = bed_rise * (buffer.bank_factor[index - 1] * buffer.bank_factor[index]);
    } else {
      buffer.bed_rise_y[index] = bed_rise * (north.bank_factor[index] * buffer.bank_factor[index]);
    }
  }
}

void StripPass::stop_closed_outlets(int row) {
  RowBuffer& buffer = *get_row(row).buffer;
  for (const Outlet& outlet : get_row(row).outlets) {
    if (is_closed_by_stage(round_.plan, outlet)) {
      (outlet.axis == Axis::kX ? buffer.discharge_x : buffer.discharge_y)[get_index(outlet.cell.column)] = 0;
    }
  }
}

void StripPass::sum_outflow(int step, const Row& row) {
  for (const Outlet& outlet : row.outlets) {
    if (row.strip_changed_columns.contains(outlet.cell.column)) {
      const int index = get_index(outlet.cell.column);
      const float volume = outlet.axis == Axis::kX
                               ? row.buffer->discharge_x[index] * coefficients_[step].x.partial_transfer
                               : row.buffer->discharge_y[index] * coefficients_[step].y.partial_transfer;
      const int64_t outflow = std::abs(static_cast<int64_t>(volume));
      result_.step_outflows[step] += outflow;
      result_.edge_outflows[get_edge_index(outlet.axis, volume > 0)] += outflow;
    }
  }
}

void StripPass::save_boundary_peaks(const Row& row) {
  boundary_peaks_.resize(row.boundary_cells.size());
  std::ranges::transform(row.boundary_cells, boundary_peaks_.begin(), [&](const BoundaryCell& boundary) {
    return row.buffer->peak_depth[get_index(boundary.cell.column)];
  });
}

void StripPass::apply_boundaries(int step, const Row& row, bool adds_to_result) {
  auto previous_peak = boundary_peaks_.begin();
  for (const BoundaryCell& boundary : row.boundary_cells) {
    const int index = get_index(boundary.cell.column);
    const Depth unforced = row.buffer->depth[index];
    const Depth depth = compute_boundary_depth(round_.plan, boundary, step, unforced);
    if (adds_to_result && row.strip_changed_columns.contains(boundary.cell.column)) {
      result_.report.inflow_volume += depth - std::min(depth, unforced);
      result_.step_outflows[step] += unforced - std::min(depth, unforced);
    }
    row.buffer->depth[index] = depth;
    row.buffer->peak_depth[index] = std::max(*previous_peak++, depth);
  }
}

void StripPass::sample_probes(int completed_step_count, const Row& row) {
  for (const Probe& probe : row.probes) {
    std::vector<int64_t>& sums = result_.probe_sums[get_series_index(probe.gauge_index, probe.quantity)];
    sums.resize(step_count_ + 1);
    const RowBuffer& buffer = *row.buffer;
    const int index = get_index(probe.cell.column);
    if (probe.quantity == GaugeQuantity::kDischarge) {
      sums[completed_step_count] += static_cast<int64_t>(buffer.discharge_x[index] * probe.x_face_length_m +
                                                         buffer.discharge_y[index] * probe.y_face_length_m);
      continue;
    }
    Depth depth = buffer.depth[index];
    if (probe.quantity == GaugeQuantity::kPeakRise) {
      round_.old_state.copy_row(Plane::kPeakDepth, probe.cell.get_box().columns, probe.cell.row, &depth);
      depth = completed_step_count == 0 ? depth : std::max(depth, buffer.peak_depth[index]);
    }
    sums[completed_step_count] += depth > kDryDepth ? depth : 0;
  }
}

}  // namespace flood
