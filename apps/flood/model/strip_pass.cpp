#include "model/strip_pass.h"

#include <bit>
#include <cstring>

namespace flood {
namespace {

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

StripPass::StripPass(const PatchRound& round, const Strip& strip, const Halo& overwritten,
                     std::vector<RowBuffer>& buffers, RoundResult& result)
    : round_(round),
      strip_(strip),
      overwritten_(overwritten),
      buffers_(buffers),
      result_(result),
      step_count_(round.plan.window.step_count),
      coefficients_(compute_coefficients(round.plan)),
      bed_box_(get_bed_box(round.input.cells, step_count_)),
      first_column_(align_to_blocks(strip.window.columns).begin - kBlockWidth) {}

void StripPass::load_flow(int row, Interval columns, RowBuffer& buffer) {
  const auto get_destination = [&](Plane plane, int column) {
    const int index = get_index(column);
    return std::array<void*, 3>{buffer.depth + index, buffer.discharge_x + index,
                                buffer.discharge_y + index}[static_cast<int>(plane)];
  };
  for (const Plane plane : kFlowPlanes) {
    round_.old_state.copy_row(plane, columns, row, get_destination(plane, columns.begin));
  }
  const auto load_halo = [&](const Halo& halo) {
    const Interval part = intersect(columns, halo.box.columns);
    if (halo.box.rows.contains(row) && !part.is_empty()) {
      for (const Plane plane : kFlowPlanes) {
        std::memcpy(get_destination(plane, part.begin), &halo.words[halo.get_offset(plane, part.begin, row)],
                    part.get_length() * sizeof(Word));
      }
    }
  };
  std::ranges::for_each(round_.halos, load_halo);
  load_halo(overwritten_);
}

void StripPass::load_row(int row, RowBuffer& buffer) {
  const Interval active_columns = strip_.get_active_columns(row);
  get_row(row) = {&buffer, active_columns, strip_.get_changed_columns(row)};
  const Interval read_columns =
      enclose(active_columns, enclose(strip_.get_active_columns(row - 1), strip_.get_active_columns(row + 1)));
  if (read_columns.is_empty()) {
    return;
  }
  if (row < 0) {
    // The north edge's faces are wet, and read predictions of this row, which no step makes.
    std::memset(&buffer, 0, sizeof(buffer));
  }
  load_flow(row, dilate(read_columns, kBlockWidth), buffer);
  if (!active_columns.is_empty()) {
    load_terrain(row);
    sample_probes(0, get_row(row));
  }
}

StripPass::PrefetchAddresses StripPass::list_prefetch_addresses(int loaded_row, int stored_row) const {
  const auto find_address = [&](const StateView& state, Plane plane, int row) {
    const Interval columns = intersect(strip_.get_active_columns(row), state.get_stored_columns(row));
    return columns.is_empty() ? nullptr : state.get_pointer(plane, columns.begin, row);
  };
  PrefetchAddresses addresses{};
  for (int index = 0; index < kPlaneCount; ++index) {
    const auto plane = static_cast<Plane>(index);
    addresses[index] = find_address(round_.old_state, plane, plane == Plane::kPeakDepth ? stored_row : loaded_row);
    addresses[kPlaneCount + index] = find_address(round_.new_state, plane, stored_row);
  }
  if (const Interval columns = strip_.get_active_columns(loaded_row); !columns.is_empty()) {
    addresses.back() = &round_.input.bed_m[bed_box_.get_offset(columns.begin, loaded_row)];
  }
  return addresses;
}

[[gnu::always_inline]] inline void StripPass::advance_step(int step, int row, const void* prefetch_address) {
  // The cells on which the owned cells still depend.
  const int margin = step_count_ - step;
  const Box box{align_to_blocks(dilate(strip_.owned.columns, margin)), dilate(strip_.owned.rows, margin)};
  const Row& north = get_row(row - 1);
  const Row& centre = get_row(row);
  const Interval north_columns = box.rows.contains(row - 1) ? intersect(north.active_columns, box.columns) : Interval{};
  const Interval columns = box.rows.contains(row) ? intersect(centre.active_columns, box.columns) : Interval{};
  if (north_columns.is_empty() && columns.is_empty()) {
    return;
  }
  result_.update_counts.computed += columns.get_length();
  const bool has_boundary = !north.boundary_cells.empty() && !north_columns.is_empty();
  if (has_boundary) {
    save_boundary_peaks(north);
  }
  const RowKernels& kernels = round_.kernels;
  (round_.input.roughness.empty() ? kernels.advance_rows : kernels.advance_rows_with_roughness)(
      coefficients_, {north.buffer, centre.buffer, get_row(row + 1).buffer, get_indexes(north_columns),
                      get_indexes(columns), step, prefetch_address == nullptr ? centre.buffer : prefetch_address});
  if (has_boundary) {
    apply_boundaries(step, north);
  }
  if (!north.outlets.empty()) {
    sum_outflow(step, north);
  }
  if (!north.probes.empty()) {
    sample_probes(step + 1, north);
  }
}

void StripPass::copy_unchanged_cells(int row) {
  const auto copy_cells = [&](Plane plane, Interval columns) {
    if (!columns.is_empty()) {
      round_.old_state.copy_row(plane, columns, row, round_.new_state.get_mutable_pointer(plane, columns.begin, row));
    }
  };
  const Interval stored = intersect(round_.new_state.get_stored_columns(row), strip_.owned.columns);
  const Interval changed = get_row(row).changed_columns;
  for (const Plane plane : kFlowPlanes) {
    if (changed.is_empty()) {
      copy_cells(plane, stored);
    } else {
      copy_cells(plane, {stored.begin, changed.begin});
      copy_cells(plane, {changed.end, stored.end});
    }
  }
  copy_cells(Plane::kPeakDepth, stored);
}

void StripPass::store_row(int row) {
  if (!round_.is_in_place()) {
    copy_unchanged_cells(row);
  }
  const Interval columns = get_row(row).changed_columns;
  if (columns.is_empty()) {
    return;
  }
  result_.update_counts.owned += columns.get_length() * step_count_;
  StateWriter& state = round_.new_state;
  RowBuffer& buffer = *get_row(row).buffer;
  const Interval indexes = get_indexes(columns);
  round_.kernels.store_flow(buffer, indexes, state.get_mutable_pointer(Plane::kDepth, columns.begin, row),
                            state.get_stored_columns(row).get_length());
  const PeakSummary peaks = round_.kernels.merge_peaks(
      buffer, indexes, state.get_mutable_pointer(Plane::kPeakDepth, columns.begin, row), round_.plan.arrival_depth);
  result_.report.max_depth = std::max(result_.report.max_depth, peaks.max_depth);
  for (int column = columns.begin; peaks.has_arrival && column < columns.end; ++column) {
    if (buffer.peak_depth[get_index(column)] != 0) {
      state.add_arrival({static_cast<uint32_t>(round_.input.cells.get_offset(column, row)),
                         static_cast<uint32_t>(std::ceil(round_.plan.window.end_s))});
    }
  }
  const Interval wet_indexes = round_.kernels.trim_dry_blocks(buffer, indexes);
  const Interval wet_columns{first_column_ + wet_indexes.begin, first_column_ + wet_indexes.end};
  state.set_wet_columns(row, strip_.index, wet_columns);
  result_.report.wet_box = enclose(result_.report.wet_box, {wet_columns, {row, row + 1}});
}

void StripPass::advance_strip() {
  const size_t buffer_count = step_count_ + 2;
  buffers_.resize(std::max(buffers_.size(), buffer_count));
  const int first_row = strip_.window.rows.begin - 1;
  for (int row = first_row; row <= strip_.owned.rows.end + step_count_; ++row) {
    load_row(row, buffers_[(row - first_row) % buffer_count]);
    const int stored_row = row - step_count_ - 1;
    const PrefetchAddresses addresses = list_prefetch_addresses(row + 1, stored_row);
    for (int step = 0; step < step_count_; ++step) {
      advance_step(step, row - 1 - step, step < std::ssize(addresses) ? addresses[step] : nullptr);
    }
    store_row(stored_row);
  }
}

}  // namespace flood
