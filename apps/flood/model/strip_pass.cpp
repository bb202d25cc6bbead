#include "model/strip_pass.h"

#include <bit>
#include <cstring>
#include <optional>
#include <utility>

namespace flood {
namespace {

/// This many rows of a wide tile fill about one chunk of the worker's checksums.
constexpr int kReleaseRowCount = 4;

StepCoefficients compute_coefficients(const RoundPlan& plan, int step) {
  static_assert(kQuantaPerMetre == 0x1p23);
  constexpr double kQuantaPerMetreToFourThirds = 0x1p30 * 1.5874010519681994;
  const TimeWindow whole = plan.get_whole_window();
  const double step_s = whole.get_length_s() / whole.step_count;
  const double part_s =
      plan.whole_window ? std::min(plan.get_step_time_s(step + 1) - plan.get_step_time_s(step), step_s) : step_s;
  const auto compute_axis = [&](double cell_size_m) {
    const double damping = kDivergenceDamping * plan.grid.get_wave_spacing_m() / cell_size_m;
    return AxisCoefficients{static_cast<float>(kGravityMPerS2 * step_s / (cell_size_m * kQuantaPerMetre)),
                            static_cast<float>(step_s / cell_size_m),
                            static_cast<float>(damping * damping * kGravityMPerS2 / kQuantaPerMetre),
                            static_cast<float>(part_s / cell_size_m)};
  };
  return {compute_axis(plan.grid.cell_width_m), compute_axis(plan.grid.cell_height_m),
          static_cast<float>(kGravityMPerS2 * step_s * plan.manning_n * plan.manning_n * kQuantaPerMetreToFourThirds),
          std::countr_zero(static_cast<unsigned>(whole.step_count))};
}

std::byte* get_plane_bytes(RowBuffer& buffer, Plane plane, int index) {
  const std::array<void*, 3> planes = {buffer.depth, buffer.discharge_x, buffer.discharge_y};
  return static_cast<std::byte*>(planes[static_cast<int>(plane)]) + index * sizeof(Word);
}

/// The rows of west and east halos are too short for a call, so it copies whole blocks, and the last two may overlap.
[[gnu::always_inline]] inline void copy_words(void* destination, const void* source, int count) {
  if (count < kBlockWidth) {
    std::memcpy(destination, source, count * sizeof(Word));
    return;
  }
  for (int end = kBlockWidth; end < count + kBlockWidth; end += kBlockWidth) {
    const int offset = std::min(end, count) - kBlockWidth;
    std::memcpy(static_cast<Word*>(destination) + offset, static_cast<const Word*>(source) + offset,
                kBlockWidth * sizeof(Word));
  }
}

/// Returns the word at `index` of a buffer's `plane` as a state stores it.
Word read_rounded_word(const std::byte* words, int index, Plane plane) {
  const Word unit = 1 << get_zero_bit_count(plane);
  Word word = 0;
  std::memcpy(&word, words + index * sizeof(Word), sizeof(Word));
  return (word + unit / 2) & -unit;
}

/// Copies the part of `halo` within `columns` of `row` to the words that `get_destination(plane, column)` returns.
[[gnu::always_inline]] inline void copy_halo_row(const Halo& halo, Interval columns, int row,
                                                 const auto& get_destination) {
  if (const Interval part = intersect(columns, halo.box.columns); halo.box.rows.contains(row) && !part.is_empty()) {
    for (const Plane plane : kFlowPlanes) {
      copy_words(get_destination(plane, part.begin), &halo.words[get_halo_offset(halo.box, plane, part.begin, row)],
                 part.get_length());
    }
  }
}

}  // namespace

StripPass::StripPass(const PatchRound& round, const Strip& strip, const Halo& overwritten, SentHalo& next_overwritten,
                     RowRing& ring, RoundResult& result)
    : round_(round),
      strip_(strip),
      overwritten_(overwritten),
      next_overwritten_(next_overwritten),
      buffers_(ring.get_buffers(round.plan.window.step_count)),
      result_(result),
      step_count_(round.plan.window.step_count),
      bed_box_(round.input.bed_box),
      first_column_(align_to_blocks(strip.window.columns).begin - kBlockWidth) {
  const TimeWindow window = round.plan.window;
  for (int step = 0; step <= step_count_; ++step) {
    time_fractions_[step] =
        static_cast<float>((round.plan.get_step_time_s(step) - window.start_s) / window.get_length_s());
  }
  for (int step = 0; step < step_count_; ++step) {
    coefficients_[step] =
        step == 0 || round.plan.whole_window ? compute_coefficients(round.plan, step) : coefficients_[0];
    step_columns_[step] = align_to_blocks(dilate(strip.output.columns, step_count_ - step));
  }
}

void StripPass::load_flow(int row, Interval columns, RowBuffer& buffer) {
  const auto get_destination = [&](Plane plane, int column) {
    return get_plane_bytes(buffer, plane, get_index(column));
  };
  const auto clear_flow = [&](Interval part) {
    for (int column = part.begin; column < part.end; column += kBlockWidth) {
      for (const Plane plane : kFlowPlanes) {
        std::memset(get_destination(plane, column), 0, kBlockWidth * sizeof(Word));
      }
    }
  };
  if (const Interval stored = intersect(columns, round_.old_state.get_stored_columns(row)); stored.is_empty()) {
    clear_flow(columns);
  } else {
    clear_flow({columns.begin, stored.begin});
    round_.kernels.load_flow(buffer, get_indexes(stored), round_.old_state.get_cells(stored.begin, row));
    clear_flow({stored.end, columns.end});
  }
  copy_halo_row(overwritten_, columns, row, get_destination);
  for (const Halo& halo : round_.halos) {
    copy_halo_row(halo, columns, row, get_destination);
  }
}

void StripPass::load_row(int row, RowBuffer& buffer) {
  const Interval active_columns = get_active_columns(row);
  const Interval changed_columns = strip_.get_changed_columns(row);
  get_row(row) = {&buffer, active_columns, get_range_rows().contains(row) ? changed_columns : Interval{},
                  changed_columns};
  const Interval read_columns =
      enclose(active_columns, enclose(get_active_columns(row - 1), get_active_columns(row + 1)));
  if (read_columns.is_empty()) {
    return;
  }
  if (row < 0) {
    // The north edge's faces are wet, and read predictions of this row, which no step makes.
    std::memset(&buffer, 0, sizeof(buffer));
    std::ranges::fill(buffer.bank_factor, 1);
  }
  load_flow(row, dilate(read_columns, kBlockWidth), buffer);
  load_initial_water(row, intersect(dilate(read_columns, kBlockWidth), bed_box_.columns));
  if (!active_columns.is_empty()) {
    load_terrain(row);
  }
  if (get_range_rows().contains(row)) {
    sample_probes(0, get_row(row));
  }
}

StripPass::PrefetchRanges StripPass::list_prefetch_ranges(int loaded_row, int stored_row) const {
  // A round that is not in place also copies and hashes the cells that are not active.
  const auto get_used_columns = [&](int row) {
    const Interval active_columns = strip_.get_active_columns(row);
    return round_.is_in_place() || active_columns.is_empty() ? active_columns : strip_.window.columns;
  };
  PrefetchRanges ranges{};
  PrefetchRange* next_range = ranges.data();
  const auto add_array = [&]<typename Element>(const Element* elements, Interval columns) {
    const ptrdiff_t range_bytes = 2 * ptrdiff_t{columns.get_length()};
    const auto* begin = reinterpret_cast<const char*>(elements);
    for (size_t count = 0; count < sizeof(Element) / 2; ++count, begin += range_bytes) {
      *next_range++ = {begin, begin + range_bytes};
    }
  };
  const auto add_state = [&](const StateView& state, int row, bool has_peak_depths) {
    if (const Interval columns = intersect(get_used_columns(row), state.get_stored_columns(row)); !columns.is_empty()) {
      const StoredCells cells = state.get_cells(columns.begin, row);
      add_array(cells.discharges_y, columns);
      add_array(cells.depths, columns);
      add_array(cells.discharges_x, columns);
      add_array(cells.peak_depths, has_peak_depths ? columns : Interval{});
    }
  };
  add_state(round_.new_state, stored_row, true);
  // The old peak depths are hashed with the rest of their row, before they are needed.
  add_state(round_.old_state, loaded_row, !round_.is_in_place());
  if (const Interval columns = get_used_columns(loaded_row); !columns.is_empty()) {
    add_array(&round_.input.bed_m[bed_box_.get_offset(columns.begin, loaded_row)], columns);
  }
  return ranges;
}

void StripPass::exchange_cut_rows(int step, int row) {
  // The first step reads only the old state.
  if (step == 0 || get_active_columns(row).is_empty()) {
    return;
  }
  const auto find_input = [&](RowBound bound) -> std::optional<CutRows::StepInput> {
    const int row_offset = row - get_cut_row(bound, step);
    if (bound.cut == nullptr || row_offset < 0 || row_offset >= CutRows::kRowCountPerStep) {
      return std::nullopt;
    }
    return {{step, row_offset, *get_row(row).buffer, *get_row(row + 1).buffer, get_indexes(get_active_columns(row))}};
  };
  if (const auto input = find_input(end_); input && uses_end_cut_) {
    end_.cut->load_input(*input);
  }
  if (const auto input = find_input(begin_)) {
    begin_.cut->save_input(*input);
  }
}

template <bool kIsPlain>
[[gnu::always_inline]] inline void StripPass::advance_step(int step, int row, PrefetchRange prefetch_range) {
  const Row& north = get_row(row - 1);
  const Row& centre = get_row(row);
  const auto get_columns = [&](const Row& entry, int entry_row) {
    return kIsPlain || dilate(get_range_rows(), step_count_ - step).contains(entry_row)
               ? intersect(entry.active_columns, step_columns_[step])
               : Interval{};
  };
  const Interval north_columns = get_columns(north, row - 1);
  const Interval columns = get_columns(centre, row);
  if (north_columns.is_empty() && columns.is_empty()) {
    return;
  }
  const bool is_north_counted = kIsPlain || is_counted(step, row - 1);
  result_.update_counts.computed += kIsPlain || is_counted(step, row) ? columns.get_length() : 0;
  const bool has_boundary = !kIsPlain && !north.boundary_cells.empty() && !north_columns.is_empty();
  if (has_boundary) {
    save_boundary_peaks(north);
  }
  const RowKernels& kernels = round_.kernels;
  auto* advance = kernels.advance_rows;
  if (!kIsPlain && round_.plan.has_unequal_steps() && !north_columns.is_empty()) {
    set_step_rain(step, row - 1, north_columns);
  }
  if (!kIsPlain && step == 0 && round_.plan.whole_window && std::fmod(round_.plan.count_earlier_steps(), 1) > 0) {
    advance = kernels.resume_rows;
  }
  if (prefetch_range.begin == prefetch_range.end) {  // The kernel's loops prefetch even then.
    prefetch_range.begin = prefetch_range.end = reinterpret_cast<const char*>(centre.buffer);
  }
  advance(coefficients_[step], {north.buffer, centre.buffer, get_row(row + 1).buffer, get_indexes(north_columns),
                                get_indexes(columns), &centre.features, step, prefetch_range});
  if (!remaining_losses_.empty() && !north_columns.is_empty()) {
    subtract_losses_from_depths(step, row - 1, north_columns);
  }
  if (has_boundary) {
    apply_boundaries(step, north, is_north_counted);
  }
  if (!north.outlets.empty() && is_north_counted) {
    sum_outflow(step, north);
  }
  if (!north.probes.empty() && is_north_counted) {
    sample_probes(step + 1, north);
  }
}

[[gnu::noinline]] void StripPass::advance_plain_steps(int row, const PrefetchRanges& ranges) {
  for (int step = 0; step < step_count_; ++step) {
    advance_step<true>(step, row - step, step < std::ssize(ranges) ? ranges[step] : PrefetchRange{});
  }
}

void StripPass::advance_steps(int row, const PrefetchRanges& ranges) {
  const int stored_row = row - step_count_;
  if (stored_row >= begin_.row && row < get_cut_row(end_, 0) && !round_.plan.has_unequal_steps() &&
      round_.input.boundary_cells.empty()) {
    return advance_plain_steps(row, ranges);
  }
  const bool is_near_cut = uses_end_cut_ || (begin_.cut != nullptr && stored_row < begin_.row);
  for (int step = 0; step < step_count_; ++step) {
    const int centre_row = row - step;
    if (is_near_cut) {
      if (uses_end_cut_ && centre_row >= get_cut_row(end_, step) + CutRows::kRowCountPerStep) {
        continue;
      }
      exchange_cut_rows(step, centre_row);
    }
    advance_step<false>(step, centre_row, step < std::ssize(ranges) ? ranges[step] : PrefetchRange{});
  }
}

const StateView& StripPass::copy_unchanged_cells(int row) {
  StateWriter& state = round_.new_state;
  const Interval stored = intersect(state.get_stored_columns(row), strip_.owned.columns);
  const Interval changed = get_row(row).changed_columns;
  if (changed.is_empty() || intersect(changed, round_.old_state.get_stored_columns(row)) != changed) {
    state.copy_cells(round_.old_state, stored, row);
    return state;
  }
  state.copy_cells(round_.old_state, {stored.begin, changed.begin}, row);
  state.copy_cells(round_.old_state, {changed.end, stored.end}, row);
  return round_.old_state;
}

void StripPass::store_row(int row) {
  stop_closed_outlets(row);
  if (strip_.owned.rows.contains(row)) {
    store_own_cells(row);
  }
  if (round_.is_last_of_task) {
    subtract_sent_cells(row);
  }
  if (round_.next_halos != nullptr) {
    store_next_halos(row);
  }
}

void StripPass::store_own_cells(int row) {
  const StateView& earlier_state = round_.is_in_place() ? round_.old_state : copy_unchanged_cells(row);
  const Interval columns = get_row(row).changed_columns;
  if (columns.is_empty()) {
    return;
  }
  result_.update_counts.owned += columns.get_length() * step_count_;
  StateWriter& state = round_.new_state;
  RowBuffer& buffer = *get_row(row).buffer;
  const Interval indexes = get_indexes(columns);
  const PeakSummary peaks =
      round_.kernels.store_cells(buffer, *get_row(row + 1).buffer, indexes, state.get_cells(columns.begin, row),
                                 earlier_state.get_cells(columns.begin, row).peak_depths, round_.plan.arrival_depth);
  result_.report.max_depth = std::max(result_.report.max_depth, peaks.max_depth);
  for (uint64_t flags = peaks.arrival_block_flags; flags != 0; flags &= flags - 1) {
    const int first_column = first_column_ + std::countr_zero(flags) * kBlockWidth;
    for (int column = first_column; column < first_column + kBlockWidth; ++column) {
      if (buffer.peak_depth[get_index(column)] != 0) {
        arrivals_.push_back({static_cast<uint32_t>(round_.input.cells.get_offset(column, row)),
                             static_cast<uint32_t>(std::ceil(round_.plan.window.end_s))});
      }
    }
  }
  const Interval wet_indexes = round_.kernels.trim_dry_blocks(buffer, indexes);
  const Interval wet_columns{first_column_ + wet_indexes.begin, first_column_ + wet_indexes.end};
  state.set_wet_columns(row, strip_.index, wet_columns);
  result_.report.wet_box = enclose(result_.report.wet_box, {wet_columns, {row, row + 1}});
}

void StripPass::store_next_halos(int row) {
  const Row& entry = get_row(row);
  for (SentHalo& side : round_.next_halos->get_sides()) {
    const Interval columns = intersect(side.box.columns, strip_.output.columns);
    if (!side.box.rows.contains(row) || columns.is_empty()) {
      continue;
    }
    const auto get_destination = [&](Plane plane, int column) { return side.get_words(plane, column, row); };
    const Interval changed = intersect(columns, entry.active_columns);
    if (changed != columns) {
      for (const Plane plane : kFlowPlanes) {
        std::fill_n(get_destination(plane, columns.begin), columns.get_length(), 0);
      }
      for (const Halo& halo : round_.halos) {
        copy_halo_row(halo, columns, row, get_destination);
      }
    }
    if (changed.is_empty()) {
      continue;
    }
    for (const Plane plane : kFlowPlanes) {
      const std::byte* __restrict source = get_plane_bytes(*entry.buffer, plane, get_index(changed.begin));
      Word* __restrict words = get_destination(plane, changed.begin);
      for (int index = 0; index < changed.get_length(); ++index) {
        words[index] = read_rounded_word(source, index, plane);
      }
    }
  }
}

void StripPass::save_old_flow(int row, SentHalo& halo) {
  const Interval columns = intersect(halo.box.columns, strip_.owned.columns);
  if (!halo.box.rows.contains(row) || columns.is_empty()) {
    return;
  }
  const Row& entry = get_row(row);
  const bool is_loaded = intersect(columns, entry.changed_columns) == columns;
  for (const Plane plane : kFlowPlanes) {
    Word* words = halo.get_words(plane, columns.begin, row);
    if (is_loaded) {
      copy_words(words, get_plane_bytes(*entry.buffer, plane, get_index(columns.begin)), columns.get_length());
    } else {
      round_.old_state.copy_row(plane, columns, row, words);
    }
  }
}

void StripPass::subtract_sent_cells(int row) {
  const Row& entry = get_row(row);
  std::array<Word, kMaxStripWidth> stored_words;
  for (SentHalo& halo : round_.sent_halos) {
    // The cells that the new state does not store have always been 0.
    const Interval columns =
        intersect(intersect(halo.box.columns, strip_.owned.columns), round_.new_state.get_stored_columns(row));
    if (!halo.box.rows.contains(row) || columns.is_empty()) {
      continue;
    }
    const bool is_loaded = intersect(columns, entry.changed_columns) == columns;
    for (const Plane plane : kFlowPlanes) {
      if (!is_loaded) {
        round_.new_state.copy_row(plane, columns, row, stored_words.data());
      }
      const std::byte* __restrict source = is_loaded ? get_plane_bytes(*entry.buffer, plane, get_index(columns.begin))
                                                     : std::as_bytes(std::span(stored_words)).data();
      Word* __restrict words = halo.get_words(plane, columns.begin, row);
      for (int index = 0; index < columns.get_length(); ++index) {
        words[index] = read_rounded_word(source, index, plane) - words[index];
      }
    }
  }
}

// g++ removes a call to a function that only prefetches.
[[gnu::always_inline, gnu::flatten]] inline void StripPass::prefetch_halos(int loaded_row, int stored_row) const {
  const auto prefetch_row = [&](const Box& box, const Word* words, int row) {
    if (box.rows.contains(row)) {
      const int first_column = std::max(box.columns.begin, box.columns.end - 3 * kBlockWidth);
      for (const Plane plane : kFlowPlanes) {
        for (int column = box.columns.end - 1; column >= first_column; column -= kBlockWidth) {
          __builtin_prefetch(words + get_halo_offset(box, plane, column, row), 0, 2);
        }
      }
    }
  };
  for (const Halo& halo : round_.halos) {
    prefetch_row(halo.box, halo.words, loaded_row);
  }
  for (const SentHalo& halo : round_.sent_halos) {
    if (round_.is_first_of_task) {
      prefetch_row(halo.box, halo.words.data(), loaded_row);
    }
    if (round_.is_last_of_task) {
      prefetch_row(halo.box, halo.words.data(), stored_row);
    }
  }
  if (round_.next_halos != nullptr) {
    for (const SentHalo& side : round_.next_halos->get_sides()) {
      prefetch_row(side.box, side.words.data(), stored_row);
    }
  }
}

void StripPass::release_state_rows(const StateView& state, int row) const {
  if (strip_.owned.rows.contains(row)) {
    round_.executor.release_bytes(state.get_row_start(std::max(begin_.row, strip_.owned.rows.begin)),
                                  state.get_row_start(row));
  }
}

void StripPass::release_loaded_rows(int row) const {
  if (round_.is_first_of_task) {
    release_state_rows(round_.old_state, row);
  }
  const PatchInput& input = round_.input;
  for (const std::span<const float> raster :
       {input.bed_m, input.roughness, input.rain_cell_indexes, input.loss_rates}) {
    if (const int column = bed_box_.columns.begin; round_.is_last_of_task && !raster.empty()) {
      round_.executor.release_bytes(&raster[bed_box_.get_offset(column, begin_.row)],
                                    &raster[bed_box_.get_offset(column, row)]);
    }
  }
}

std::vector<Arrival> StripPass::advance_rows(RowBound begin, const std::function<RowBound()>& extend_rows) {
  const bool releases_rows = !round_.is_in_place() && strip_.index + 1 == get_strip_count(round_.input.cells);
  begin_ = begin;
  end_ = extend_rows();
  if (begin.cut != nullptr) {
    begin.cut->allocate_rows(step_count_, align_to_blocks(strip_.window.columns).get_length());
  }
  bool has_ended = false;
  const int first_row = std::max(strip_.window.rows.begin, begin.row - step_count_) - 1;
  for (int row = first_row; row <= end_.row + step_count_; ++row) {
    while (!has_ended && row >= get_cut_row(end_, 0)) {
      const int previous_end_row = std::exchange(end_, extend_rows()).row;
      has_ended = end_.row == previous_end_row;
    }
    uses_end_cut_ = has_ended && end_.cut != nullptr && end_.cut->is_complete();
    if (!uses_end_cut_ || row <= end_.row + 1) {
      load_row(row, buffers_[(row - first_row) % buffers_.size()]);
      set_bank_factors(row - 1);
    }
    const bool is_release_row = releases_rows && row % kReleaseRowCount == 0;
    if (get_range_rows().contains(row)) {
      for (SentHalo& halo : round_.is_first_of_task ? round_.sent_halos : std::span<SentHalo>()) {
        save_old_flow(row, halo);
      }
      save_old_flow(row, next_overwritten_);
      if (is_release_row) {
        release_loaded_rows(row);
      }
    }
    const int stored_row = row - step_count_ - 1;
    const PrefetchRanges ranges = list_prefetch_ranges(row + 1, stored_row);
    prefetch_halos(row + 1, stored_row);
    advance_steps(row - 1, ranges);
    if (begin.cut != nullptr && stored_row == begin.row - 1) {
      begin.cut->mark_complete();
    }
    if (get_range_rows().contains(stored_row)) {
      store_row(stored_row);
      if (is_release_row && round_.is_last_of_task) {
        release_state_rows(round_.new_state, stored_row);
      }
    }
  }
  return std::move(arrivals_);
}

}  // namespace flood
