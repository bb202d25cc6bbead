#include "model/strip_division.h"

#include <optional>

namespace flood {
namespace {

/// What a row costs even if it is dry, in active cells.
constexpr int kRowCost = 48;
/// With 16 steps, a part takes about 0.2 ms. A core that becomes idle waits that long for a range.
constexpr int kPartCost = 8 * kMaxStripWidth;
/// A cut costs about as much as a part, so a range has at least this many.
constexpr size_t kMinRangeLength = 6;

struct RangeResult {
  RoundResult result;
  std::vector<Arrival> arrivals;
};

/// Returns the first row of each part, and then the end of the last.
std::vector<int> divide_rows(const Strip& strip, int step_count) {
  std::vector<int> bounds;
  int cost = kPartCost;
  for (int row = strip.output.rows.begin; row < strip.output.rows.end; ++row) {
    if (cost >= kPartCost) {
      bounds.push_back(row);
      cost = 0;
    }
    // Since cuts are slanted, the last range also has the work of both halos.
    const int weight = row + step_count >= strip.output.rows.end ? 2 : 1;
    cost += kRowCost + weight * strip.get_active_columns(row).get_length();
  }
  bounds.push_back(strip.output.rows.end);
  return bounds;
}

/// Copies the share of `part` of the old state's arrivals to the new state.
void copy_arrivals(const PatchRound& round, size_t first_part, size_t part, size_t part_count) {
  const std::span<const Arrival> arrivals = round.old_state.get_arrivals();
  const auto get_index = [&](size_t bound) { return arrivals.size() * bound / part_count; };
  round.new_state.set_arrivals(get_index(part), arrivals.first(get_index(part + 1)).subspan(get_index(part)));
  const auto release_arrivals = [&](const StateView& state) {
    const Arrival* start = state.get_arrivals().data();
    round.executor.release_bytes(start + get_index(first_part), start + get_index(part + 1));
  };
  if (round.is_first_of_task) {
    release_arrivals(round.old_state);
  }
  if (round.is_last_of_task) {
    release_arrivals(round.new_state);
  }
}

}  // namespace

void advance_strip(const PatchRound& round, const Strip& strip, const Halo& overwritten, SentHalo& next_overwritten,
                   RowRing& ring, RoundResult& result) {
  const int step_count = round.plan.window.step_count;
  const std::vector<int> bounds = divide_rows(strip, step_count);
  const size_t part_count = bounds.size() - 1;
  std::vector<std::optional<RangeResult>> range_results(part_count);
  std::vector<CutRows> cuts(part_count);
  const auto get_bound = [&](size_t part) {
    return RowBound{bounds[part], part > 0 && part < part_count ? &cuts[part] : nullptr};
  };
  const auto advance_range = [&](size_t first_part, const std::function<bool()>& claim_next_part) {
    size_t end_part = first_part;
    const auto extend_rows = [&] {
      if (end_part == first_part || claim_next_part()) {
        if (strip.index == 0 && !round.is_in_place()) {
          copy_arrivals(round, first_part, end_part, part_count);
        }
        ++end_part;
      }
      return get_bound(end_part);
    };
    RangeResult& range = range_results[first_part].emplace();
    range.result.step_outflows.resize(step_count);
    std::optional<RowRing> own_ring;
    range.arrivals = StripPass(round, strip, overwritten, next_overwritten, first_part == 0 ? ring : own_ring.emplace(),
                               range.result)
                         .advance_rows(get_bound(first_part), extend_rows);
  };
  round.executor.run_ranges_in_parallel(part_count, kMinRangeLength, advance_range);
  for (const std::optional<RangeResult>& range : range_results) {
    if (range) {
      result.add_result(range->result);
      for (const Arrival arrival : range->arrivals) {
        round.new_state.add_arrival(arrival);
      }
    }
  }
}

}  // namespace flood
