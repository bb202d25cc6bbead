#include "model/results.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace flood {
namespace {

float round_to_layer_resolution(double depth_m) {
  const int32_t multiple = (static_cast<int32_t>(depth_m * (2 / kLayerResolutionM)) + 1) / 2;
  return static_cast<float>(multiple) * kLayerResolutionM;
}

}  // namespace

size_t get_layer_count(const Forecast& forecast) {
  return 2 + forecast.percentiles.size() + forecast.warning_depths_m.size();
}

std::vector<Layer> compute_layers(const Forecast& forecast, std::span<const std::span<const Depth>> member_peaks,
                                  size_t cell_count) {
  std::vector<Layer> layers(get_layer_count(forecast), Layer(cell_count));
  std::vector<double> depths_m(member_peaks.size());
  const size_t last_index = depths_m.size() - 1;
  for (size_t cell = 0; cell < cell_count; ++cell) {
    std::ranges::transform(member_peaks, depths_m.begin(), [&](auto peaks) {
      return peaks.empty() ? 0 : convert_to_metres(round_peak_depth(peaks[cell]));
    });
    std::ranges::sort(depths_m);
    auto layer = layers.begin();
    (*layer++)[cell] = round_to_layer_resolution(depths_m.back());
    for (const double percentile : forecast.percentiles) {
      const double rank = percentile * static_cast<double>(last_index) / 100;
      const auto index = static_cast<size_t>(rank);
      const double increment_m = depths_m[std::min(index + 1, last_index)] - depths_m[index];
      (*layer++)[cell] = round_to_layer_resolution(depths_m[index] + increment_m * (rank - static_cast<double>(index)));
    }
    for (const double warning_m : forecast.warning_depths_m) {
      const auto count = std::ranges::count_if(depths_m, [&](double depth_m) { return depth_m > warning_m; });
      (*layer++)[cell] = static_cast<float>(count) / static_cast<float>(depths_m.size());
    }
  }
  return layers;
}

void merge_arrivals(std::span<const Arrival> arrivals, Layer& earliest_s) {
  for (const Arrival& arrival : arrivals) {
    float& time_s = earliest_s[arrival.cell_offset];
    if (time_s == 0 || static_cast<float>(arrival.time_s) < time_s) {
      time_s = static_cast<float>(arrival.time_s);
    }
  }
}

OutflowSlice distribute_outflow(const RoundPlan& plan, std::span<const int64_t> step_outflows) {
  if (std::ranges::max(step_outflows) == 0) {
    return {};
  }
  // Times are in intervals here.
  const double start = plan.window.start_s / plan.outflow_interval_s;
  const double end = plan.window.end_s / plan.outflow_interval_s;
  const double step_length = (end - start) / static_cast<double>(step_outflows.size());
  OutflowSlice slice{.first_interval = static_cast<size_t>(start)};
  slice.volumes.resize(static_cast<size_t>(std::ceil(end)) - slice.first_interval);
  size_t index = 0;
  for (size_t step = 0; step < step_outflows.size(); ++step) {
    int64_t used_shares = 0;
    for (; index + 1 < slice.volumes.size(); ++index) {
      const auto interval_end = static_cast<double>(slice.first_interval + index + 1);
      const double fraction = (interval_end - start) / step_length - static_cast<double>(step);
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
  return (1 + forecast.gauge_count * kGaugeQuantityCount) * forecast.get_outflow_interval_count();
}

void accumulate_series(const RoundPlan& plan, size_t interval_count, const RoundResult& result,
                       const SeriesAccumulator& accumulate) {
  const OutflowSlice outflow = distribute_outflow(plan, result.step_outflows);
  accumulate(outflow.first_interval, outflow.volumes);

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
      const double fraction = std::min((interval_end - start) / (end - start), 1.0);
      const int64_t sum = sums[static_cast<size_t>(std::round(fraction * plan.window.step_count))];
      const bool has_sample = interval_end <= end || plan.is_last;
      terms[index] = is_rise ? sum - std::exchange(previous_sum, sum) : has_sample ? sum : 0;
    }
    accumulate((1 + series_index) * interval_count + first_interval, terms);
  }
}

void assign_series(std::span<const int64_t> series, size_t interval_count, MemberTotals& totals) {
  totals.outflow_volumes.assign(series.begin(), series.begin() + interval_count);
  totals.gauge_samples.assign(series.begin() + interval_count, series.end());
}

}  // namespace flood
