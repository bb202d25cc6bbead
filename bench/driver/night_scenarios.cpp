#include "driver/night_scenarios.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>

namespace neap::bench {
namespace {

constexpr int kForecastCount = 60;
constexpr int kCellSizeM = 5;
constexpr int kRainIntervalCount = 6;
/// The bed, and four float32 planes for each member. neap-flood stores those in 14 bytes.
constexpr double kStateBytesPerCell = 4 + 16 * kNightMemberCount;

// Measured with `neap-flood run --local` on these scenarios. Dry cells are not counted.
constexpr double kUpdatesPerCpuS = 550e6;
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
constexpr double kMaxTimedMemberS = 40;

/// Returns the fraction of all cells that the catchment of `rank`, from 1, has.
double compute_zipf_share(int rank) {
  double harmonic_sum = 0;
  for (int other = 1; other <= kForecastCount; ++other) {
    harmonic_sum += 1.0 / other;
  }
  return 1 / (rank * harmonic_sum);
}

ForecastScenario generate_forecast(std::string name, const NightSize& size, uint32_t member_count,
                                   std::mt19937_64& generator) {
  const auto draw_number = [&](double min, double max) { return std::lerp(min, max, generator() * 0x1p-64); };
  ForecastScenario scenario{std::move(name), size.cell_count, "", "time_s,rain_mm_per_h\n", size.task_ms};
  for (int interval = 0; interval < kRainIntervalCount; ++interval) {
    scenario.rainfall +=
        fmt::format("{},{:.1f}\n", interval * size.simulated_s / kRainIntervalCount, draw_number(60, 140));
  }
  const double side = std::sqrt(size.cell_count);
  const double aspect = draw_number(0.8, 1.25);
  scenario.settings = fmt::format(
      "duration_s = {}\nmembers = {}\nseed = {}\n"
      "terrain.columns = {:.0f}\nterrain.rows = {:.0f}\nterrain.cell_size_m = {}\n"
      "storms.count = 3\nstorms.radius_m = {:.0f}\nstorms.speed_m_per_s = {:.4f}\n",
      size.simulated_s, member_count, generator() >> 32, std::ceil(side * aspect), std::ceil(side / aspect), kCellSizeM,
      std::ceil(side * kCellSizeM / 4), std::min(100.0, side * kCellSizeM / size.simulated_s));
  if (size.task_ms > kMaxTileMs && size.cell_count > kMaxTileCellCount) {
    scenario.settings += "steps_per_round = 32\n";
  }
  return scenario;
}

}  // namespace

double NightSize::get_state_bytes() const { return cell_count * kStateBytesPerCell; }

NightSize size_night(double work_s, double task_ms, double state_bytes) {
  NightSize size{.cell_count = std::ceil(state_bytes / kStateBytesPerCell), .task_ms = std::clamp(task_ms, 0.1, 1e4)};
  const double updates_per_cell = work_s * kUpdatesPerCpuS / kNightMemberCount / size.cell_count;
  const double time_ratio = std::pow(updates_per_cell / kReferenceUpdatesPerCell, 1 / kUpdateGrowthExponent);
  size.simulated_s =
      std::clamp(std::max(kReferenceSimulatedS * time_ratio, updates_per_cell / kMaxUpdatesPerSimulatedS), 60.0, 1e6);
  double large_share = 0;
  for (int rank = 1; rank < kForecastCount && size.cell_count * compute_zipf_share(rank) > kMaxTileCellCount; ++rank) {
    large_share += compute_zipf_share(rank);
  }
  if (size.task_ms > kMaxTileMs) {
    // The catchments of one tile make up the mean.
    size.task_ms *= (1 - large_share) / std::max(1 - large_share * size.task_ms / kMaxTileMs, (1 - large_share) / 2);
  }
  return size;
}

double get_max_state_bytes(double work_s) {
  return work_s * kUpdatesPerCpuS / kNightMemberCount / kMinUpdatesPerCell * kStateBytesPerCell;
}

std::vector<ForecastScenario> generate_night(const NightSize& size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::vector<ForecastScenario> scenarios;
  for (int rank = 1; rank <= kForecastCount; ++rank) {
    NightSize share = size;
    share.cell_count *= compute_zipf_share(rank);
    scenarios.push_back(generate_forecast(fmt::format("forecast-{:02}", rank), share, kNightMemberCount, generator));
  }
  return scenarios;
}

ForecastScenario select_timed_member(const std::vector<ForecastScenario>& night, double work_s) {
  int rank = 1;
  while (rank < kForecastCount && work_s * compute_zipf_share(rank) / kNightMemberCount > kMaxTimedMemberS) {
    ++rank;
  }
  ForecastScenario scenario = night.at(rank - 1);
  const std::string member_line = fmt::format("members = {}", kNightMemberCount);
  scenario.settings.replace(scenario.settings.find(member_line), member_line.size(), "members = 1");
  return scenario;
}

ForecastScenario generate_sample_forecast() {
  return {.name = "sample",
          .settings = "duration_s = 1200\nterrain = {columns = 1000, rows = 300, cell_size_m = 5}\n",
          .rainfall = "time_s,rain_mm_per_h\n0,100\n"};
}

}  // namespace neap::bench
