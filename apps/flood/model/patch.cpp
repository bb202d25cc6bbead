#include "model/patch.h"

#include <algorithm>
#include <climits>

#include "model/strip_division.h"

namespace flood {
namespace {

/// Returns, for each row of `window`, the columns that are wet or receive water.
std::vector<Interval> find_source_columns(const PatchRound& round, int strip, const Box& window) {
  std::vector<Interval> sources(window.rows.get_length());
  const auto add_columns = [&](int row, Interval columns) {
    Interval& source = sources[row - window.rows.begin];
    source = enclose(source, intersect(columns, window.columns));
  };
  const auto add_box = [&](const Box& box) {
    const Interval rows = intersect(box.rows, window.rows);
    for (int row = rows.begin; row < rows.end; ++row) {
      add_columns(row, box.columns);
    }
  };
  const RoundPlan& plan = round.plan;
  const Interval strips = intersect({strip - 1, strip + 2}, Interval{0, get_strip_count(round.input.cells)});
  for (int row = window.rows.begin; row < window.rows.end; ++row) {
    for (int neighbour = strips.begin; neighbour < strips.end; ++neighbour) {
      add_columns(row, round.old_state.get_wet_columns(row, neighbour));
    }
    for (const Position& storm : plan.storms) {
      add_columns(row, bound_storm_columns(plan, storm, row));
    }
  }
  if (plan.peak_rain > 0 && plan.storms.empty()) {
    add_box(plan.grid.get_raster_box());
  }
  for (const Halo& halo : round.halos) {
    add_box(halo.wet_box);
  }
  for (const BoundaryCell& boundary : round.input.boundary_cells) {
    add_box(boundary.cell.get_box());
  }
  for (const WaterRun& run : round.select_initial_water(window.rows)) {
    add_columns(run.row, run.columns);
  }
  return sources;
}

Strip plan_strip(const PatchRound& round, int index, UpdateCounts& counts) {
  const int step_count = round.plan.window.step_count;
  const Box& cells = round.input.cells;
  Strip strip{.index = index, .owned = {get_strip_columns(cells, index), cells.rows}};
  strip.output = strip.owned;
  if (round.next_halos != nullptr) {
    const auto [columns, rows] = round.next_halos->get_outer_box();
    const bool is_last = index + 1 == get_strip_count(cells);
    strip.output = {{index == 0 ? columns.begin : strip.owned.columns.begin,
                     std::max(is_last ? columns.end : 0, strip.owned.columns.end)},
                    rows};
  }
  strip.window = intersect(dilate(strip.output, step_count), round.plan.grid.get_model_box());
  const std::vector<Interval> sources = find_source_columns(round, index, strip.window);
  const auto row_count = static_cast<int>(sources.size());
  std::vector<int> begins(row_count, INT_MAX);
  std::vector<int> ends(row_count, 0);
  for (int offset = 0; offset < row_count; ++offset) {
    const Interval columns = sources[offset];
    if (columns.is_empty()) {
      continue;
    }
    if (cells.rows.contains(strip.window.rows.begin + offset)) {
      counts.wet += intersect(columns, intersect(strip.owned.columns, cells.columns)).get_length() * step_count;
    }
    // Water advances by at most one cell in a step.
    const Interval reached = intersect({offset - step_count, offset + step_count + 1}, Interval{0, row_count});
    for (int other = reached.begin; other < reached.end; ++other) {
      begins[other] = std::min(begins[other], columns.begin - step_count);
      ends[other] = std::max(ends[other], columns.end + step_count);
    }
  }
  strip.active_columns.resize(row_count);
  std::ranges::transform(begins, ends, strip.active_columns.begin(), [&](int begin, int end) {
    return align_to_blocks(intersect({begin, end}, strip.window.columns));
  });
  return strip;
}

void assign_new_layout(const PatchRound& round, std::span<const Strip> strips) {
  const Interval rows = round.input.cells.rows;
  std::vector<Interval> stored_columns(rows.get_length());
  for (int row = rows.begin; row < rows.end; ++row) {
    Interval columns = round.old_state.get_stored_columns(row);
    for (const Strip& strip : strips) {
      columns = enclose(columns, strip.get_changed_columns(row));
    }
    stored_columns[row - rows.begin] = columns;
  }
  round.new_state.assign_layout(stored_columns, round.old_state.get_arrivals().size());
}

}  // namespace

void RoundResult::add_result(const RoundResult& other) {
  const auto add_terms = [](std::vector<int64_t>& sums, const std::vector<int64_t>& terms) {
    sums.resize(terms.size());
    std::ranges::transform(sums, terms, sums.begin(), std::plus());
  };
  report.add_report(other.report);
  update_counts.add_counts(other.update_counts);
  add_terms(step_outflows, other.step_outflows);
  std::ranges::transform(edge_outflows, other.edge_outflows, edge_outflows.begin(), std::plus());
  for (const auto& [series_index, terms] : other.probe_sums) {
    add_terms(probe_sums[series_index], terms);
  }
}

RoundResult advance_patch(const PatchRound& round, RowRing& ring) {
  const int step_count = round.plan.window.step_count;
  RoundResult result{.step_outflows = std::vector<int64_t>(step_count)};
  std::vector<Strip> strips(get_strip_count(round.input.cells));
  for (int index = 0; index < std::ssize(strips); ++index) {
    strips[index] = plan_strip(round, index, result.update_counts);
  }
  if (!round.is_in_place()) {
    assign_new_layout(round, strips);
  }
  // In place, a strip overwrites columns whose old flow the next one needs.
  SentHalo overwritten;
  SentHalo next_overwritten;
  for (const Strip& strip : strips) {
    const auto [columns, rows] = strip.owned;
    const bool is_needed = round.is_in_place() && &strip != &strips.back();
    next_overwritten.assign_box(is_needed ? Box{{columns.end - get_halo_width(step_count), columns.end}, rows} : Box{});
    advance_strip(round, strip, {overwritten.box, {}, overwritten.words.data()}, next_overwritten, ring, result);
    std::swap(overwritten, next_overwritten);
  }
  // Which dry cells are skipped depends on the tiling, and the time step must not.
  if (result.report.max_depth <= kDryDepth) {
    result.report.max_depth = 0;
  }
  // The bounds of an empty box depend on the division among threads.
  if (result.report.wet_box.is_empty()) {
    result.report.wet_box = {};
  }
  return result;
}

SavedFlow compute_saved_flow(const PatchRound& round, const RoundPlan& part, RowRing& ring) {
  const Box& cells = round.input.cells;
  ScratchVector<Word> words(get_state_capacity(cells));
  StateWriter state(cells, words);
  Flow bank_factors{cells};
  advance_patch({round.kernels,
                 round.input,
                 part,
                 round.old_state,
                 round.halos,
                 state,
                 {},
                 kSequentialExecutor,
                 round.initial_bank_factors,
                 &bank_factors},
                ring);
  SavedFlow saved;
  pack_flow<StateView>(state, cells, saved.flow);
  pack_flow(bank_factors, cells, saved.bank_factors);
  return saved;
}

}  // namespace flood
