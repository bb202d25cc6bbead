#include "driver/night_scenarios.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <random>

namespace neap::bench {
namespace {

constexpr int kRainIntervalCount = 6;
constexpr double kStateBytesPerCell = kFullStateBytes / kFullNightSize.cell_count;

// Updates for each cell grow faster than the simulated time, because deeper water needs shorter steps.
constexpr double kReferenceSimulatedS = 1800;
constexpr double kReferenceUpdatesPerCell = 1000;
constexpr double kUpdateGrowthExponent = 1.38;
/// For each cell, once the pits are full.
constexpr double kMaxUpdatesPerSimulatedS = 1.5;
constexpr double kMinUpdatesPerCell = 2000;
/// The item size limits the mean task of a member with several tiles to this, even with rounds of 32 steps.
constexpr double kMaxTileMs = 50;
/// A smaller catchment can be one tile, whose tasks have any number of rounds.
constexpr double kMaxTileCellCount = 1.75e6;
/// Rain on all cells makes this many times the updates of local storms.
constexpr double kUniformRainFactor = 2.5;
/// A timed member may take this share of the night's work, within the two limits. The larger one admits the smallest
/// forecasts of the full night, whose later rounds have more dry blocks and so cost less.
constexpr double kTimedWorkShare = 0.01;
constexpr double kMinTimeLimitS = 5;
constexpr double kMaxTimeLimitS = 42;
/// The members that are timed together have at least this share of the largest one's work, so that all cores stay busy.
constexpr double kMinTimedWorkRatio = 0.8;
constexpr double kMaxTimedCellCount = 1.1e6;

/// Returns the fraction of all cells that the catchment of `rank`, from 1, has.
double compute_zipf_share(int rank, int forecast_count = kNightForecastCount) {
  double harmonic_sum = 0;
  for (int other = 1; other <= forecast_count; ++other) {
    harmonic_sum += 1.0 / other;
  }
  return 1 / (rank * harmonic_sum);
}

double estimate_member_s(const NightSize& size) {
  const double updates_per_cell =
      std::min(kReferenceUpdatesPerCell * std::pow(size.simulated_s / kReferenceSimulatedS, kUpdateGrowthExponent),
               kMaxUpdatesPerSimulatedS * size.simulated_s);
  return size.cell_count * updates_per_cell * (size.has_storms ? 1 : kUniformRainFactor) / kNominalUpdatesPerS;
}

ForecastScenario generate_forecast(std::string name, const NightSize& size, std::mt19937_64& generator) {
  const auto draw_number = [&](double min, double max) { return std::lerp(min, max, generator() * 0x1p-64); };
  ForecastScenario scenario{.name = std::move(name),
                            .cell_count = size.cell_count,
                            .rainfall = "time_s,rain_mm_per_h\n",
                            .task_ms = size.task_ms,
                            .member_count = size.member_count,
                            .nominal_work_s = estimate_member_s(size) * size.member_count};
  for (int interval = 0; interval < kRainIntervalCount; ++interval) {
    scenario.rainfall += fmt::format("{},{:.1f}\n", interval * size.simulated_s / kRainIntervalCount,
                                     size.has_storms ? draw_number(60, 140) : 60);
  }
  const double side = std::sqrt(size.cell_count);
  const double aspect = size.has_storms ? draw_number(0.8, 1.25) : 1;
  scenario.catchment = {.column_count = static_cast<int>(std::ceil(side * aspect)),
                        .row_count = static_cast<int>(std::ceil(side / aspect)),
                        .seed = generator() >> 32,
                        .simulated_s = size.simulated_s,
                        .storm_count = size.has_storms ? 3 : 0,
                        .storm_radius_m = std::ceil(side * kCellSizeM / 4),
                        .storm_speed_m_per_s = std::min(100.0, side * kCellSizeM / size.simulated_s)};
  const Catchment& catchment = scenario.catchment;
  scenario.settings = fmt::format(
      "duration_s = {}\nmembers = {}\nseed = {}\nterrain.columns = {}\nterrain.rows = {}\nterrain.cell_size_m = {}\n",
      catchment.simulated_s, size.member_count, catchment.seed, catchment.column_count, catchment.row_count,
      kCellSizeM);
  if (catchment.storm_count > 0) {
    scenario.settings += fmt::format("storms.count = {}\nstorms.radius_m = {:.0f}\nstorms.speed_m_per_s = {:.4f}\n",
                                     catchment.storm_count, catchment.storm_radius_m, catchment.storm_speed_m_per_s);
  }
  if (size.task_ms > kMaxTileMs && size.cell_count > kMaxTileCellCount) {
    scenario.settings += "steps_per_round = 32\n";
  }
  return scenario;
}

}  // namespace

NightSize size_night(double work_s, double task_ms, double state_bytes) {
  NightSize size{.cell_count = std::ceil(state_bytes / kStateBytesPerCell), .task_ms = std::clamp(task_ms, 0.1, 1e4)};
  const double updates_per_cell = work_s * kNominalUpdatesPerS / kNightMemberCount / size.cell_count;
  const double time_ratio = std::pow(updates_per_cell / kReferenceUpdatesPerCell, 1 / kUpdateGrowthExponent);
  size.simulated_s =
      std::clamp(std::max(kReferenceSimulatedS * time_ratio, updates_per_cell / kMaxUpdatesPerSimulatedS), 60.0, 1e6);
  double large_share = 0;
  for (int rank = 1; rank < kNightForecastCount && size.cell_count * compute_zipf_share(rank) > kMaxTileCellCount;
       ++rank) {
    large_share += compute_zipf_share(rank);
  }
  if (size.task_ms > kMaxTileMs) {
    // The catchments of one tile make up the mean.
    size.task_ms *= (1 - large_share) / std::max(1 - large_share * size.task_ms / kMaxTileMs, (1 - large_share) / 2);
  }
  return size;
}

double get_max_state_bytes(double work_s) {
  return work_s * kNominalUpdatesPerS / kNightMemberCount / kMinUpdatesPerCell * kStateBytesPerCell;
}

std::vector<ForecastScenario> generate_night(const NightSize& size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::vector<ForecastScenario> scenarios;
  for (int rank = 1; rank <= size.forecast_count; ++rank) {
    NightSize share = size;
    share.cell_count *= compute_zipf_share(rank, size.forecast_count);
    scenarios.push_back(generate_forecast(fmt::format("forecast-{:02}", rank), share, generator));
  }
  return scenarios;
}

double sum_nominal_work_s(const std::vector<ForecastScenario>& scenarios) {
  return std::transform_reduce(scenarios.begin(), scenarios.end(), 0.0, std::plus(),
                               std::mem_fn(&ForecastScenario::nominal_work_s));
}

std::vector<ForecastScenario> generate_timed_members(NightSize size, uint64_t seed) {
  const double limit_s =
      std::clamp(kTimedWorkShare * sum_nominal_work_s(generate_night(size, seed)), kMinTimeLimitS, kMaxTimeLimitS);
  size.member_count = 1;
  std::vector<ForecastScenario> members;
  for (const ForecastScenario& scenario : generate_night(size, seed)) {
    if (scenario.nominal_work_s <= limit_s &&
        (members.empty() || scenario.nominal_work_s >= kMinTimedWorkRatio * members.front().nominal_work_s)) {
      members.push_back(scenario);
    }
  }
  if (!members.empty()) {
    return members;
  }
  size.cell_count *= std::min(1.0, kMaxTimedCellCount / generate_night(size, seed).back().cell_count);
  while (generate_night(size, seed).back().nominal_work_s > limit_s) {
    size.simulated_s -= size.simulated_s / 10;
  }
  return {generate_night(size, seed).back()};
}

ForecastScenario generate_sample_forecast() {
  return generate_night({.cell_count = 200'000, .simulated_s = 2400, .member_count = 1, .forecast_count = 1}, 1).at(0);
}

}  // namespace neap::bench
