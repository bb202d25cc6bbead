#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace neap::bench {

inline constexpr uint32_t kNightMemberCount = 8;
inline constexpr int kNightForecastCount = 60;
inline constexpr int kNightSimulatedS = 14'700;
inline constexpr int kLongNightSimulatedS = 40'000;
inline constexpr double kFullStateBytes = 40e9;
inline constexpr double kTerrainBytesPerCell = 4;
/// Four float32 planes. neap-flood stores those in 14 bytes, and only for cells that water has approached.
inline constexpr double kMemberBytesPerCell = 16;
/// Measured with `neap-flood run --local` on these scenarios. Dry cells are not counted.
inline constexpr double kNominalUpdatesPerS = 550e6;

inline constexpr int kCellSizeM = 5;

/// A generated terrain and its weather.
struct Catchment {
  int column_count = 0;
  int row_count = 0;
  uint64_t seed = 0;
  int simulated_s = 0;
  int storm_count = 0;
  double storm_radius_m = 0;
  double storm_speed_m_per_s = 0;
};

struct ForecastScenario {
  std::string name;
  double cell_count = 0;
  std::string settings;  ///< TOML lines. With `rainfall`, they determine the output.
  std::string rainfall;  ///< CSV.
  double task_ms = 10;   ///< It does not affect the output.
  uint32_t member_count = 1;
  double nominal_work_s = 0;  ///< An estimate of the sequential time of all members that is the same on every machine.
  Catchment catchment;        ///< What `settings` state.
};

struct NightSize {
  double cell_count = 0;  ///< Of all catchments.
  int simulated_s = 0;
  double task_ms = 10;
  uint32_t member_count = kNightMemberCount;
  int forecast_count = kNightForecastCount;
  bool has_storms = true;  ///< Otherwise, 60 mm/h fall on all cells of a square.

  double get_state_bytes() const { return cell_count * (kTerrainBytesPerCell + kMemberBytesPerCell * member_count); }
};

inline constexpr NightSize kFullNightSize{
    .cell_count = kFullStateBytes / (kTerrainBytesPerCell + kMemberBytesPerCell * kNightMemberCount),
    .simulated_s = kNightSimulatedS};
inline constexpr NightSize kLoneMemberSize{
    .cell_count = 4800 * 4800, .simulated_s = 9000, .member_count = 1, .forecast_count = 1, .has_storms = false};

/// Sizes a night of about `work_s` CPU seconds in tasks of a mean of `task_ms`. It uses nominal speeds, not measured
/// ones, so that the same options give the same scenarios everywhere.
NightSize size_night(double work_s, double task_ms, double state_bytes);

/// Returns the largest state for which `work_s` still advances each cell by thousands of steps.
double get_max_state_bytes(double work_s);

/// Returns the forecasts, the largest first. Their areas follow Zipf's law, and three local storms cross each.
std::vector<ForecastScenario> generate_night(const NightSize& size, uint64_t seed);

double sum_nominal_work_s(const std::vector<ForecastScenario>& scenarios);

/// Returns one member of each of the night's largest forecasts that are short enough to be timed. If there is none, it
/// returns one of the smallest forecast, with fewer cells and a shorter duration (journal/night-benchmark.md).
std::vector<ForecastScenario> generate_timed_members(NightSize size, uint64_t seed);

/// Returns a forecast of one member that takes under a second.
ForecastScenario generate_sample_forecast();

}  // namespace neap::bench
