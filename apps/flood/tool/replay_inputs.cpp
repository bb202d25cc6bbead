#include "tool/replay_inputs.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <numeric>

#include "tool/scenario.h"

namespace flood {
namespace {

uint64_t compute_rain_grid_checksum(const Scenario& scenario) {
  const std::span indexes(scenario.features.rain_cell_indexes);
  return XXH3_64bits_withSeed(indexes.data(), indexes.size_bytes(), scenario.forecast.rain_cell_count);
}

/// Returns the number of the domain's cells in each cell of the rainfall grid.
std::vector<double> count_terrain_cells(const Scenario& scenario) {
  const std::vector<float>& indexes = scenario.features.rain_cell_indexes;
  std::vector<double> counts(std::max(scenario.forecast.rain_cell_count, 1));
  for (size_t offset = 0; offset < scenario.terrain.bed_m.size(); ++offset) {
    if (is_domain_bed(scenario.terrain.bed_m[offset])) {
      ++counts[indexes.empty() ? 0 : static_cast<size_t>(indexes[offset])];
    }
  }
  return counts;
}

ReplayRain extract_rain(RainSeries rain, std::span<const double> cell_weights, TimeWindow window) {
  const size_t length = rain.size() / cell_weights.size();
  ReplayRain replay{{-window.get_length_s()}};
  for (const RainSample& sample : rain.first(length)) {
    if (window.start_s < sample.time_s && sample.time_s < window.end_s) {
      replay.times_s.push_back(sample.time_s - window.end_s);
    }
  }
  replay.mean_totals_m.resize(replay.times_s.size());
  const double total_weight = std::reduce(cell_weights.begin(), cell_weights.end());
  for (size_t cell = 0; cell < cell_weights.size(); ++cell) {
    const RainSeries series = rain.subspan(cell * length, length);
    for (size_t index = 0; index < replay.times_s.size(); ++index) {
      replay.cell_totals_m.push_back(get_cumulative_rain_m(series, window.end_s + replay.times_s[index]) -
                                     get_cumulative_rain_m(series, window.end_s));
      replay.mean_totals_m[index] += replay.cell_totals_m.back() * cell_weights[cell] / total_weight;
    }
  }
  return replay;
}

void prepend_rain(const ReplayInputs& inputs, Scenario& scenario) {
  const bool has_same_grid = inputs.rain_grid_checksum == compute_rain_grid_checksum(scenario);
  const size_t cell_count = std::max(scenario.forecast.rain_cell_count, 1);
  std::vector<std::vector<RainSample>> members(std::lcm(inputs.rain.size(), scenario.rain.size()));
  for (size_t member = 0; member < members.size(); ++member) {
    const auto& [times_s, cell_totals_m, mean_totals_m] = inputs.rain[member % inputs.rain.size()];
    const RainSeries rain = scenario.rain[member % scenario.rain.size()];
    const size_t length = rain.size() / cell_count;
    for (size_t cell = 0; cell < cell_count; ++cell) {
      for (size_t index = 0; index < times_s.size(); ++index) {
        members[member].push_back(
            {times_s[index], has_same_grid ? cell_totals_m[cell * times_s.size() + index] : mean_totals_m[index]});
      }
      members[member].emplace_back();
      std::ranges::copy_if(rain.subspan(cell * length, length), std::back_inserter(members[member]),
                           [](const RainSample& sample) { return sample.time_s > 0; });
    }
  }
  scenario.forecast.rain_member_count = static_cast<int>(members.size());
  scenario.rain = std::move(members);
}

/// Without an `earlier` boundary, an inflow starts at time 0, and a stage has had its first level.
void prepend_boundary(const Boundary* earlier, Boundary& boundary) {
  std::vector<std::vector<BoundarySample>> members(
      std::lcm(earlier == nullptr ? 1 : earlier->series.size(), boundary.series.size()));
  for (size_t member = 0; member < members.size(); ++member) {
    const std::span<const BoundarySample> series = boundary.get_series(member);
    const std::vector<BoundarySample> samples = clip_series(series, 0, series.back().time_s);
    if (earlier == nullptr) {
      const double value = boundary.is_stage ? samples.front().value : 0;
      members[member] = {{-kAlignmentS, value}, {0, value}};
    } else {
      std::ranges::copy(earlier->get_series(member), std::back_inserter(members[member]));
    }
    std::ranges::copy(samples, std::back_inserter(members[member]));
  }
  boundary.series = std::move(members);
}

}  // namespace

ReplayInputs extract_replay_inputs(const Scenario& scenario) {
  const Forecast& forecast = scenario.forecast;
  const Member member = MemberProgress::start_attempt({}, {}, scenario.get_initial_history(0)).member;
  const double save_time_s = forecast.cycle.save_time_s;
  const TimeWindow window{find_saved_flow_time_s(forecast, member).value_or(save_time_s), save_time_s};
  if (window.get_length_s() == 0) {
    return {};
  }
  ReplayInputs inputs{.rain_grid_checksum = compute_rain_grid_checksum(scenario), .boundaries = forecast.boundaries};
  for (const std::vector<double> weights = count_terrain_cells(scenario); const RainSeries rain : scenario.rain) {
    inputs.rain.push_back(extract_rain(rain, weights, window));
  }
  for (Boundary& boundary : inputs.boundaries) {
    for (std::vector<BoundarySample>& series : boundary.series) {
      series = clip_series(series, window.start_s, window.end_s);
      std::ranges::for_each(series, [&](BoundarySample& sample) { sample.time_s -= save_time_s; });
      // The first round starts at a rounded time, which the series must cover.
      series.insert(series.begin(), {series.front().time_s - kTimeResolutionS, series.front().value});
    }
  }
  return inputs;
}

void prepend_replay_inputs(const ReplayInputs& inputs, Scenario& scenario) {
  if (inputs.rain.empty()) {
    return;
  }
  prepend_rain(inputs, scenario);
  std::vector<Boundary> unmatched = inputs.boundaries;
  for (Boundary& boundary : scenario.forecast.boundaries) {
    const auto earlier = std::ranges::find_if(unmatched, [&](const Boundary& other) {
      return other.is_stage == boundary.is_stage && other.min_bed_m == boundary.min_bed_m &&
             !intersect(other.box, boundary.box).is_empty();
    });
    prepend_boundary(earlier == unmatched.end() ? nullptr : &*earlier, boundary);
    if (earlier != unmatched.end()) {
      unmatched.erase(earlier);
    }
  }
}

}  // namespace flood
