#pragma once

#include <string>
#include <vector>

namespace neap::bench {

inline constexpr uint32_t kNightMemberCount = 8;

struct ForecastScenario {
  std::string name;
  double cell_count = 0;
  std::string settings;  ///< TOML lines. With `rainfall`, they determine the output.
  std::string rainfall;  ///< CSV.
  double task_ms = 10;   ///< It does not affect the output.
};

struct NightSize {
  double cell_count = 0;  ///< Of all catchments.
  int simulated_s = 0;
  double task_ms = 10;

  double get_state_bytes() const;
};

/// Sizes a night of about `work_s` CPU seconds in tasks of a mean of `task_ms`. It uses nominal speeds, not measured
/// ones, so that the same options give the same scenarios everywhere.
NightSize size_night(double work_s, double task_ms, double state_bytes);

/// Returns the largest state for which `work_s` still advances each cell by thousands of steps.
double get_max_state_bytes(double work_s);

/// Returns 60 forecasts, the largest first. Their areas follow Zipf's law, and three local storms cross each.
std::vector<ForecastScenario> generate_night(const NightSize& size, uint64_t seed);

/// Returns one member of a forecast of the night: of the largest whose members take under 40 s, or else of the
/// smallest.
ForecastScenario select_timed_member(const std::vector<ForecastScenario>& night, double work_s);

/// Returns a forecast of one member that takes under a second. An update costs about a tenth more than in a night.
ForecastScenario generate_sample_forecast();

}  // namespace neap::bench
