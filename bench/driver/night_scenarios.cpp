#include "driver/night_scenarios.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <random>

namespace neap::bench {
namespace {

constexpr int kForecastCount = 60;
constexpr int kCellSizeM = 5;
constexpr int kMaxStepsPerRound = 64;
constexpr int kRainIntervalCount = 6;
/// The bed, and four planes for each member.
constexpr double kStateBytesPerCell = 4 + 16 * kNightMemberCount;

// Measured with `neap-flood run --sequential` on these scenarios. Dry cells are not updated.
constexpr double kUpdatesPerCpuS = 300e6;
// Updates for each cell grow faster than the simulated time, because deeper water needs shorter steps.
constexpr double kReferenceSimulatedS = 1800;
constexpr double kReferenceUpdatesPerCell = 1000;
constexpr double kUpdateGrowthExponent = 1.41;
/// The mean task's share of the updates of a whole tile.
constexpr double kWetFraction = 0.45;
constexpr double kMinUpdatesPerCell = 2000;
/// The members of a catchment this large span sites. Short rounds would replicate more than a link carries, so it
/// always has the default settings, and the smaller catchments get shorter tasks to make up the mean.
constexpr double kLargeCellCount = 5e6;
constexpr double kLargeCatchmentTaskMs = 250;
/// Of the other catchments, with the default settings.
constexpr double kDefaultTaskMs = 140;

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
  ForecastScenario scenario{std::move(name), size.cell_count, "", "time_s,rain_mm_per_h\n", size.tile_size};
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
  if (size.steps_per_round != 0) {
    scenario.settings += fmt::format("steps_per_round = {}\n", size.steps_per_round);
  }
  return scenario;
}

}  // namespace

double NightSize::get_state_bytes() const { return cell_count * kStateBytesPerCell; }

NightSize size_night(double work_s, double task_ms, double state_bytes) {
  NightSize size{.cell_count = std::ceil(state_bytes / kStateBytesPerCell)};
  const double updates_per_cell = work_s * kUpdatesPerCpuS / kNightMemberCount / size.cell_count;
  const double time_ratio = std::pow(updates_per_cell / kReferenceUpdatesPerCell, 1 / kUpdateGrowthExponent);
  size.simulated_s = std::clamp(kReferenceSimulatedS * time_ratio, 60.0, 1e6);
  double large_share = 0;
  for (int rank = 1; rank < kForecastCount && size.cell_count * compute_zipf_share(rank) >= kLargeCellCount; ++rank) {
    large_share += compute_zipf_share(rank);
  }
  const double small_task_share = 1 - large_share * task_ms / kLargeCatchmentTaskMs;
  if (task_ms * (1 - large_share) >= kDefaultTaskMs * small_task_share) {
    return size;
  }
  const double small_task_ms = task_ms * (1 - large_share) / small_task_share;
  size.steps_per_round =
      std::bit_floor(static_cast<unsigned>(std::clamp<double>(12 * std::sqrt(small_task_ms), 16, kMaxStepsPerRound)));
  size.tile_size =
      std::clamp(std::sqrt(small_task_ms / 1e3 * kUpdatesPerCpuS / size.steps_per_round / kWetFraction), 128.0, 1920.0);
  // The catchments of a small night are smaller than a tile, so only longer rounds bring its tasks nearer to `task_ms`.
  for (double cell_count = 2 * size.cell_count / kForecastCount;
       cell_count < size.tile_size * size.tile_size && size.steps_per_round < kMaxStepsPerRound; cell_count *= 2) {
    size.steps_per_round *= 2;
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
    if (share.cell_count >= kLargeCellCount) {
      share.steps_per_round = 0;
      share.tile_size = 0;
    }
    scenarios.push_back(generate_forecast(fmt::format("forecast-{:02}", rank), share, kNightMemberCount, generator));
  }
  return scenarios;
}

ForecastScenario generate_sample_forecast() {
  std::mt19937_64 generator(1);
  return generate_forecast(
      "sample", {.cell_count = 160'000, .simulated_s = 1200, .steps_per_round = 16, .tile_size = 400}, 1, generator);
}

}  // namespace neap::bench
