#include "model/results.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flood {
namespace {

constexpr size_t kPeakBlockLength = 64;
/// One member's peak depths of adjacent cells, in metres.
using PeakBlock = std::array<float, kPeakBlockLength>;

/// Sorts each cell's values across the blocks with Batcher's odd-even merge sort, which has no data-dependent branch
/// and so is vectorized.
void sort_blocks(std::span<PeakBlock> blocks) {
  const auto order_pair = [](PeakBlock& lower, PeakBlock& upper) {
    for (size_t cell = 0; cell < kPeakBlockLength; ++cell) {
      const float first = lower[cell];
      const float second = upper[cell];
      lower[cell] = first < second ? first : second;
      upper[cell] = first > second ? first : second;
    }
  };
  for (size_t run_length = 1; run_length < blocks.size(); run_length *= 2) {
    for (size_t distance = run_length; distance > 0; distance /= 2) {
      for (size_t index = 0; index + distance < blocks.size(); ++index) {
        if ((index & distance) == distance % run_length && (index ^ (index + distance)) < 2 * run_length) {
          order_pair(blocks[index], blocks[index + distance]);
        }
      }
    }
  }
}

float round_to_layer_resolution(double depth_m) {
  const int32_t multiple = (static_cast<int32_t>(depth_m * (2 / kLayerResolutionM)) + 1) / 2;
  return static_cast<float>(multiple) * kLayerResolutionM;
}

}  // namespace

void MemberTotals::add_final_state(const MemberTotals& patch) {
  max_depth = std::max(max_depth, patch.max_depth);
  max_flood_depth = std::max(max_flood_depth, patch.max_flood_depth);
  froude_limited_cell_count += patch.froude_limited_cell_count;
  stored_volume += patch.stored_volume;
}

MemberTotals summarize_final_state(const StateView& state, const Box& cells, std::span<const WaterRun> permanent_water,
                                   double flood_depth_m) {
  const Depth flagged_flood_depth = static_cast<Depth>(flood_depth_m * kQuantaPerMetre) | kFroudeLimitedFlag;
  MemberTotals totals;
  for (int row = cells.rows.begin; row < cells.rows.end; ++row) {
    Interval remaining = intersect(state.get_stored_columns(row), cells.columns);
    const auto add_cells_before = [&](int column, bool is_permanent) {
      const int count = intersect(remaining, {0, column}).get_length();
      const StoredCells stored = count > 0 ? state.get_cells(remaining.begin, row) : StoredCells{};
      MemberTotals part;
      for (int index = 0; index < count; ++index) {
        part.stored_volume += stored.depths[index];
        part.max_depth = std::max(part.max_depth, stored.peak_depths[index] & ~kFroudeLimitedFlag);
        part.froude_limited_cell_count += stored.peak_depths[index] > flagged_flood_depth ? 1 : 0;
      }
      part.max_flood_depth = is_permanent ? 0 : part.max_depth;
      totals.add_final_state(part);
      remaining.begin += count;
    };
    for (const WaterRun& run : select_runs(permanent_water, {row, row + 1})) {
      add_cells_before(run.columns.begin, false);
      add_cells_before(run.columns.end, true);
    }
    add_cells_before(remaining.end, false);
  }
  return totals;
}

double get_permanent_water_area_m2(const Forecast& forecast) {
  double cell_count = 0;
  for (const WaterRun& run : forecast.permanent_water) {
    cell_count += run.columns.get_length();
  }
  return cell_count * forecast.grid.cell_width_m * forecast.grid.cell_height_m;
}

size_t get_layer_count(const Forecast& forecast) {
  return 2 + forecast.percentiles.size() + forecast.warning_depths_m.size();
}

std::vector<Layer> compute_layers(const Forecast& forecast, std::span<const std::span<const Depth>> member_peaks,
                                  size_t cell_count) {
  std::vector<Layer> layers(get_layer_count(forecast), Layer(cell_count));
  std::vector<PeakBlock> blocks(member_peaks.size());
  const size_t last_index = blocks.size() - 1;
  for (size_t first_cell = 0; first_cell < cell_count; first_cell += kPeakBlockLength) {
    const size_t count = std::min(kPeakBlockLength, cell_count - first_cell);
    std::ranges::transform(member_peaks, blocks.begin(), [&](std::span<const Depth> peaks) {
      PeakBlock block{};
      if (!peaks.empty()) {
        std::ranges::transform(peaks.subspan(first_cell, count), block.begin(), round_peak_depth_m);
      }
      return block;
    });
    sort_blocks(blocks);
    auto layer = layers.begin();
    std::copy_n(blocks.back().begin(), count, &(*layer++)[first_cell]);
    for (const double percentile : forecast.percentiles) {
      const double rank = percentile * static_cast<double>(last_index) / 100;
      const auto index = static_cast<size_t>(rank);
      std::transform(blocks[index].begin(), blocks[index].begin() + count,
                     blocks[std::min(index + 1, last_index)].begin(), &(*layer++)[first_cell],
                     [fraction = rank - static_cast<double>(index)](double lower_m, double upper_m) {
                       return round_to_layer_resolution(lower_m + (upper_m - lower_m) * fraction);
                     });
    }
    for (const double warning_m : forecast.warning_depths_m) {
      const auto threshold_m = static_cast<float>(std::floor(warning_m / kLayerResolutionM)) * kLayerResolutionM;
      PeakBlock counts{};
      for (const PeakBlock& block : blocks) {
        std::ranges::transform(block, counts, counts.begin(),
                               [=](float depth_m, float sum) { return sum + (depth_m > threshold_m ? 1.0F : 0.0F); });
      }
      std::transform(counts.begin(), counts.begin() + count, &(*layer++)[first_cell],
                     [&](float sum) { return sum / static_cast<float>(blocks.size()); });
    }
  }
  return layers;
}

void merge_arrivals(std::span<const Arrival> arrivals, Layer& earliest_s) {
  for (const Arrival& arrival : arrivals) {
    float& time_s = earliest_s[arrival.cell_offset];
    time_s = select_earlier_arrival_s(time_s, static_cast<float>(arrival.time_s));
  }
}

OutflowSlice distribute_outflow(const RoundPlan& plan, std::span<const int64_t> step_outflows) {
  if (std::ranges::max(step_outflows) == 0) {
    return {};
  }
  // Times are in intervals here.
  const double start = plan.window.start_s / plan.outflow_interval_s;
  const double end = plan.window.end_s / plan.outflow_interval_s;
  OutflowSlice slice{.first_interval = static_cast<size_t>(start)};
  slice.volumes.resize(static_cast<size_t>(std::ceil(end)) - slice.first_interval);
  size_t index = 0;
  for (int step = 0; step < plan.window.step_count; ++step) {
    int64_t used_shares = 0;
    for (; index + 1 < slice.volumes.size(); ++index) {
      const auto interval_end = static_cast<double>(slice.first_interval + index + 1);
      const double start_s = plan.get_step_time_s(step);
      const double fraction =
          (interval_end * plan.outflow_interval_s - start_s) / (plan.get_step_time_s(step + 1) - start_s);
      if (fraction >= 1) {
        break;
      }
      const auto shares_by_end = static_cast<int64_t>(std::round(fraction * kOutflowShareCount));
      slice.volumes[index] += (shares_by_end - used_shares) * step_outflows[step];
      used_shares = shares_by_end;
    }
    slice.volumes[index] += (kOutflowShareCount - used_shares) * step_outflows[step];
  }
  return slice;
}

size_t get_series_size(const Forecast& forecast) {
  return (1 + forecast.gauge_count * kGaugeQuantityCount) * forecast.get_outflow_interval_count() + kEdgeCount;
}

void accumulate_series(const RoundPlan& plan, size_t interval_count, const RoundResult& result,
                       const SeriesAccumulator& accumulate) {
  const OutflowSlice outflow = distribute_outflow(plan, result.step_outflows);
  accumulate(outflow.first_interval, outflow.volumes);
  if (!outflow.volumes.empty()) {
    accumulate(interval_count, result.edge_outflows);
  }

  // Times are in intervals here.
  const double start = plan.window.start_s / plan.outflow_interval_s;
  const double end = plan.window.end_s / plan.outflow_interval_s;
  const auto first_interval = static_cast<size_t>(start);
  std::vector<int64_t> terms(static_cast<size_t>(std::ceil(end)) - first_interval);
  for (const auto& [series_index, sums] : result.probe_sums) {
    const bool is_rise = static_cast<GaugeQuantity>(series_index % kGaugeQuantityCount) == GaugeQuantity::kPeakRise;
    int64_t previous_sum = sums.front();
    for (size_t index = 0; index < terms.size(); ++index) {
      const auto interval_end = static_cast<double>(first_interval + index + 1);
      const int64_t sum = sums[plan.find_nearest_step(interval_end * plan.outflow_interval_s)];
      const bool has_sample = interval_end <= end || plan.is_last;
      terms[index] = is_rise ? sum - std::exchange(previous_sum, sum) : has_sample ? sum : 0;
    }
    accumulate(kEdgeCount + (1 + series_index) * interval_count + first_interval, terms);
  }
}

void assign_series(std::span<const int64_t> series, size_t interval_count, MemberTotals& totals) {
  totals.outflow_volumes.assign(series.begin(), series.begin() + interval_count);
  series = series.subspan(interval_count);
  totals.edge_outflow_volumes.assign(series.begin(), series.begin() + kEdgeCount);
  totals.gauge_samples.assign(series.begin() + kEdgeCount, series.end());
}

}  // namespace flood
