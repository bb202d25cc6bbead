#include "model/cost_profile.h"

#include "model/round_plan.h"

namespace flood {

double CostProfile::get_work_fraction(double time_fraction) const {
  double completed = 0;
  double total = 0;
  for (double position = time_fraction * static_cast<double>(weights.size()); const int weight : weights) {
    completed += (weight + 1) * std::clamp(position--, 0.0, 1.0);
    total += weight + 1;
  }
  return completed / total;
}

CostProfile predict_cost_profile(const Forecast& forecast, std::span<const std::vector<RainSample>> rain) {
  // Rain raises the cost, because deeper water needs shorter steps, until the hollows are full. The constants are
  // fitted (journal/finish-estimates.md).
  constexpr double kSaturatingRainM = 0.12;
  constexpr double kFirstRainCost = 0.4;
  constexpr double kOtherWaterCost = 0.7;
  const bool has_other_water = !forecast.boundaries.empty() || !forecast.cycle.initial_states.empty();
  CostProfile profile;
  for (size_t index = 0; index < profile.weights.size(); ++index) {
    const double time_s = forecast.duration_s * (static_cast<double>(index) + 0.5) / profile.weights.size();
    double cost_sum = 0;
    double series_count = 0;
    for (const RainSeries member_rain : rain) {
      const size_t length = member_rain.size() / std::max(forecast.rain_cell_count, 1);
      for (size_t offset = 0; offset < member_rain.size(); offset += length, ++series_count) {
        const double rain_m = get_cumulative_rain_m(member_rain.subspan(offset, length), time_s);
        cost_sum +=
            rain_m > 0 ? std::lerp(kFirstRainCost, 1.0, std::sqrt(std::min(rain_m / kSaturatingRainM, 1.0))) : 0;
      }
    }
    const double cost = std::lerp(has_other_water ? kOtherWaterCost : 0.0, 1.0, cost_sum / std::max(series_count, 1.0));
    profile.weights[index] = static_cast<uint8_t>(UINT8_MAX * cost);
  }
  return profile;
}

}  // namespace flood
